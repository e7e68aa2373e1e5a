package main

import (
	"os/exec"
	"strings"
	"testing"
)

// The linter checks direct imports. This test checks everything that is linked.
func TestWhatShipsLinksOnlyWhatItNeeds(t *testing.T) {
	const module = "github.com/ledgerlog/ledgerlog"
	for shipped, forbidden := range map[string][]string{
		module + "/cmd/ledgerlog": {module + "/internal/testing", "github.com/anishathalye/porcupine"},
		module + "/client":        {module + "/internal/testing", module + "/internal/consensus/vsr"},
	} {
		out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", shipped).CombinedOutput()
		if err != nil {
			t.Fatalf("go list -deps %s: %v\n%s", shipped, err, out)
		}
		for dependency := range strings.FieldsSeq(string(out)) {
			for _, tree := range forbidden {
				if dependency == tree || strings.HasPrefix(dependency, tree+"/") {
					t.Errorf("%s links %s", shipped, dependency)
				}
			}
		}
	}
}
