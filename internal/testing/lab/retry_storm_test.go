package lab

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestABacklogDrainsAfterGoClientsHaveOverloadedTheCluster(t *testing.T) {
	knownbug.Open(t, "stall-go-clients-turn-overload-into-a-dial-storm")
	options := Options{WorkDir: t.TempDir(), OutDir: t.TempDir(), Progress: t.Output()}
	var errs [2]error
	options.Binary, errs[0] = Build(t.Context(), "ledgerlog", options.WorkDir)
	options.Self, errs[1] = Build(t.Context(), "ledgerlab", options.WorkDir)
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), mustRead(t, "retry-storm-half"), options)
	if err != nil {
		t.Fatal(err)
	}
	if !report.Passed {
		t.Error(report.verdict())
	}
}
