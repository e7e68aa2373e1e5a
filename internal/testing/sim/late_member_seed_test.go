package sim

import (
	"os/exec"
	"strconv"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestAColdStartEndsWithALateMemberThatMustCopy(t *testing.T) {
	knownbug.Open(t, "stall-cold-start-with-a-late-member-that-must-copy")
	command := exec.CommandContext(t.Context(), "go", "run", "../../../cmd/ledgerlab", "sim", "--seed", strconv.Itoa(lateMemberStallSeed))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
