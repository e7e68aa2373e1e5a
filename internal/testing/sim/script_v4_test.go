package sim

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// Every script runs again at cluster version 4, unless it has a form of its own for that version.
// Its expectations and every check apply. Its output is not compared, because eras give other views.
func TestEveryScriptInVersion4(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		if _, err := os.Stat(strings.TrimSuffix(path, "_v4") + "_v4"); err == nil {
			return
		}
		t.Parallel()
		(&script{t: t, options: []string{"v4"}}).playFile(path)
	})
}
