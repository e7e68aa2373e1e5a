package archiver

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// Builds before cluster version 6 wrote no gap with a snapshot that retained nothing, and left the progress where it was.
func TestAnEarlierBuildsUnwrittenGapIsNoLoss(t *testing.T) {
	for name, c := range map[string]struct{ hasSegments, repairs bool }{
		"new archive": {}, "new archive and repair": {repairs: true}, "skip": {hasSegments: true}, "skip and repair": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1024)
			if c.hasSegments {
				f.backUp()
			}
			before := f.machine.State().Settings.Archive.Progress
			f.pay(5)
			f.skipAll()
			f.backUp()
			f.lose("/gaps/")
			old := f.machine.State().Settings.Archive.Progress
			skipped := archive.Range{First: before.Through + 1, Last: old.Through}
			old.Serial, old.From, old.Through = old.Serial+1, before.From, before.Through
			f.execute(vsr.Entry{Kind: vsr.KindArchive}, old.Encode())

			check := func(when string) {
				if problems := f.problems(); len(problems) > 0 {
					t.Errorf("%s, the archive has %v", when, problems)
				}
				if err := f.inventory().CheckGivenUp(t.Context(), skipped, before.Through); err != nil {
					t.Errorf("%s, a read gets %v", when, err)
				}
			}
			check("untouched")
			if c.repairs {
				f.configure(func(a *statemachine.Archive) { a.Restarts++ })
			}
			f.pay(1)
			f.backUp()
			check("with new history")
		})
	}
}
