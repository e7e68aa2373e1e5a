package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// One machine runs on. The other restarts all the time, from checkpoints and from bookmarks, before and after an upgrade.
func TestDeltasFollowFromTheLogAlone(t *testing.T) {
	options, fs, random := tiny, memfs.New(), rand.New(rand.NewPCG(1, 1))
	options.Thresholds.PartRows, options.Thresholds.ParallelRestoreRows = 8, 1
	steady, restarted, log := open(t, memfs.New(), options), open(t, fs, options), chain{version: 4}
	var entries []*vsr.Entry
	execute := func(e *vsr.Entry) {
		entries = append(entries, e)
		applyAll(t, steady, e)
		restarted.Bookmark()
		applyAll(t, restarted, entries...)
	}
	execute(log.next(vsr.KindFounding, DefaultSettings().Encode()))
	accounts, longest := uint64(0), 0
	for step := range uint64(400) {
		var ops []ledger.Op
		for ; accounts < 600+step/3; accounts++ {
			ops = append(ops, opening(accounts))
		}
		for i := range random.Uint64N(4) + 1 {
			ops = append(ops, transfer(10_000+10*step+i, random.Uint64N(accounts), random.Uint64N(3)))
		}
		execute(log.operations(ops...))
		if random.IntN(3) == 0 {
			check(t, restarted.Close())
			restarted = open(t, fs, options)
			check(t, restarted.SkipToBookmark(func(vsr.Point) bool { return step%4 != 0 }))
		}
		if step == 30 {
			log.version = 5
			execute(log.next(vsr.KindUpgrade, nil))
		} else if step == 0 || random.IntN(3) == 0 {
			execute(log.next(vsr.KindCheckpoint, nil))
		}
		deltas := len(steady.store.Newest().Contents.Table(checkpoint.BalancesTable).Deltas)
		longest = max(longest, deltas)
		if (deltas > 0) != (log.version == 5) || restarted.State().Checkpoint != steady.State().Checkpoint {
			t.Fatalf("step %d has %d deltas, and the checkpoints %+v and %+v", step, deltas, steady.State().Checkpoint, restarted.State().Checkpoint)
		}
	}
	if report := must(Verify(fs)); longest < 20 || len(report.Problems) > 0 || !report.Replayed {
		t.Errorf("after at most %d deltas, the directory has the problems %v", longest, report.Problems)
	}
}

func TestSegmentsDoNotWaitForACheckpointsParts(t *testing.T) {
	fs, settings := memfs.New(), DefaultSettings()
	settings.SegmentBytes = 512
	m, log := open(t, fs, tiny), chain{version: 5}
	applyAll(t, m, log.next(vsr.KindFounding, settings.Encode()), log.operations(opening(0), opening(1)))
	entries := []*vsr.Entry{log.operations(ledger.Op{Kind: ledger.Cut, ID: numbered(2)})}
	for n := range uint64(500) {
		entries = append(entries, log.operations(transfer(3+n, 0, 1)))
	}
	for _, e := range entries {
		if done, _, err := m.Apply([]*vsr.Entry{e}, false); done != 1 {
			t.Fatalf("entry %d waits: %v", e.Index, err)
		}
		for state := m.State(); state.HistoryDue || state.CompactDue; state = m.State() {
			check(t, m.WriteHistory())
			check(t, m.Compact())
		}
	}
	if !m.State().Checkpointing {
		t.Fatal("the checkpoint was written without its lane")
	}
	settle(t, m)
	applyAll(t, m, log.next(vsr.KindCheckpoint, nil))
	if report := must(Verify(fs)); len(report.Problems) > 0 || report.Records != 503 {
		t.Errorf("%d records have the problems %v", report.Records, report.Problems)
	}
}
