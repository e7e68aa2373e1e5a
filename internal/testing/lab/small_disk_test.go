//go:build linux

package lab

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// These scenarios enlarge their small disk just before they lower retention. Here the disk keeps its first size.
func TestLowerRetentionAloneFreesASmallDisk(t *testing.T) {
	knownbug.Open(t, "storage-lower-retention-does-not-free-a-small-disk")
	options := buildPrograms(t)
	for _, name := range []string{"barely-enough-disk", "no-ballast"} {
		t.Run(name, func(t *testing.T) {
			s := mustRead(t, "hostile/"+name)
			enlarges := slices.IndexFunc(s.Steps, func(step Step) bool { return step.Do == "retention" }) - 1
			s.Steps[enlarges].Size = s.Steps[0].Size
			options.OutDir, options.Progress = t.TempDir(), t.Output()
			report, err := Run(t.Context(), s, options)
			if err != nil {
				t.Fatal(err)
			}
			report.Print(t.Output())
			if !report.Passed {
				t.Error(report.verdict())
			}
		})
	}
}
