package archiver

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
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

// The balances return to those of the first snapshot, so the next snapshot lists a blob that the pruning has planned to delete.
func TestAPruneThatRacesASnapshotDeletesNothingOfIt(t *testing.T) {
	gaveWay := 0
	for turn, raced := 0, true; raced; turn++ {
		f := archived(t)
		refund := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{9}, Debit: alice, Credit: bank, Amount: 500}
		f.execute(vsr.Entry{Kind: vsr.KindOperations}, refund.Append(nil))
		f.configure(func(*statemachine.Archive) {})

		var backupErr error
		steps := 0
		paused := &pausingBucket{Bucket: f.bucket, pause: func() {
			if steps == turn {
				backupErr = f.catchUp()
			}
			steps++
		}}
		found := f.inventory()
		found.Bucket = paused
		plan, err := found.PlanPruning(t.Context(), 650)
		f.must(err)
		paused.pause()
		f.must(plan.Run(t.Context()))
		raced = steps > turn

		if errors.Is(backupErr, archive.ErrPruning) {
			gaveWay++
			backupErr = f.catchUp()
		}
		f.must(backupErr)
		if _, _, err := f.restore(archive.Target{}); err != nil || len(f.problems()) > 0 {
			t.Fatalf("after a backup at step %d of a pruning, a restore says %v, and the problems are %v", turn, err, f.problems())
		}
	}
	if gaveWay == 0 {
		t.Error("no snapshot needed a blob that was being deleted")
	}
}
