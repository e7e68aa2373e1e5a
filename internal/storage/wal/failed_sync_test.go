package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// After a failed sync, the page cache holds a hard state that the disk lacks. A renewal would store that
// state, but a replica opens its log without one.
func TestAViewThatOpenReportsAfterFailedSyncsSurvivesAPowerCut(t *testing.T) {
	for calls, written := 0, false; !written; calls++ {
		disk := memfs.New()
		l, _ := open(t, disk, vsr.Base{}, 0)
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1}}))
		disk.FailAfter(calls, errCrash)
		written = l.Write(vsr.Write{HardState: vsr.HardState{View: 2}}) == nil

		disk = disk.CloneAfterFailedSync()
		_, reported, err := Open(disk, vsr.Base{}, Options{RenewsLater: true})
		check(t, err)
		_, durable := open(t, disk.Crash(rand.New(rand.NewPCG(1, 0))), vsr.Base{}, 0)
		if durable.View < reported.View {
			t.Errorf("with a failure after %d calls, Open reported view %d, and a power cut left view %d", calls, reported.View, durable.View)
		}
	}
}
