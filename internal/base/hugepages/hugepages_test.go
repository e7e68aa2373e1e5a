//go:build linux && !race

package hugepages

import (
	"os"
	"os/exec"
	"testing"
)

func TestAProcessSurvivesUnderALimitOnItsData(t *testing.T) {
	const inChild = "HUGEPAGES_TEST_CHILD"
	if os.Getenv(inChild) != "" {
		ForHeap(2)
		return
	}
	child := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -d 1048576 && exec "$0" -test.run="$1"`, os.Args[0], t.Name())
	child.Env = append(os.Environ(), inChild+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %.200s", err, output)
	}
}
