package archiver

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A pausingBucket calls a function before each deletion, and lets no other deletion run meanwhile.
type pausingBucket struct {
	bucket.Bucket
	mu    sync.Mutex
	pause func()
}

func (b *pausingBucket) Delete(ctx context.Context, name string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pause()
	return b.Bucket.Delete(ctx, name)
}

// prune prunes before position 650. It calls meanwhile at one of its steps, and reports whether it had so many.
func (f *fixture) prune(turn int, meanwhile func()) bool {
	steps := 0
	paused := &pausingBucket{Bucket: f.bucket, pause: func() {
		if steps == turn {
			meanwhile()
		}
		steps++
	}}
	found := f.inventory()
	found.Bucket = paused
	plan, err := found.PlanPruning(f.Context(), archive.Point{Position: 650})
	f.must(err)
	paused.pause()
	f.must(plan.Run(f.Context()))
	return steps > turn
}

// The balances return to those of the first snapshot, so the next snapshot has a part whose bytes the pruning has planned to delete.
func TestAPruneThatRacesASnapshotDeletesNothingOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		interval  time.Duration // between snapshots
		overtaken bool          // a second pruning runs to its end while the first is paused
	}{"one day": {}, "three days": {24 * time.Hour, false}, "two prunings of one day": {0, true}, "two prunings of three days": {24 * time.Hour, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for turn, raced := 0, true; raced; turn++ {
				f := archivedEvery(t, c.interval)
				refund := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{9}, Debit: alice, Credit: bank, Amount: 500}
				f.execute(vsr.Entry{Kind: vsr.KindOperations}, refund.Append(nil))
				f.configure(func(*statemachine.Archive) {})
				var backupErr error
				raced = f.prune(turn, func() {
					if c.overtaken {
						f.prune(-1, nil)
					}
					backupErr = f.catchUp()
				})
				f.must(backupErr)
				if _, _, err := f.restore(archive.Target{}); err != nil || len(f.problems()) > 0 {
					t.Fatalf("after a backup at step %d of a pruning, a restore says %v, and the problems are %v", turn, err, f.problems())
				}
			}
		})
	}
}

func TestAPruningRecordsTheTimeOfItsLastRecord(t *testing.T) {
	f := archived(t)
	heir := f.restoresTo(655)
	heir.backUp()
	plan := f.pruning()
	last, err := f.inventory().SegmentAt(t.Context(), plan.Through)
	f.must(err)
	f.must(plan.Run(t.Context()))
	for _, each := range []*fixture{f, heir} {
		if got, err := each.inventory().TimeOfPruned(t.Context(), plan.Through); got != last.LastTime {
			t.Errorf("log %v has the time %d, with %v; want %d", each.id(), got, err, last.LastTime)
		}
	}
}
