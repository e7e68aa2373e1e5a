package storage

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

func TestCheckpointsWaitBehindALargeFrozenTableWithoutAStall(t *testing.T) {
	s := &Store{options: Options{}.WithDefaults()}
	stage := func(frozenRows int) {
		c := new(pendingCheckpoint)
		c.State.Tables = []checkpoint.TableSnapshot{{Frozen: true, Rows: frozenRows}}
		s.backlog.push(task{checkpoint: c})
	}
	untilStall := func() (count int) {
		for ; !s.Stalled(); count++ {
			stage(0)
		}
		return count
	}
	stage(5 * frozenRowsPerCheckpoint)
	if got := untilStall(); got != 5+maxPendingCheckpoints {
		t.Errorf("%d checkpoints behind the table stall execution", got)
	}
	for s.backlog.checkpoints > 0 {
		s.backlog.popHistory()
	}
	if got := untilStall(); got != maxPendingCheckpoints {
		t.Errorf("afterwards %d checkpoints stall execution", got)
	}
}
