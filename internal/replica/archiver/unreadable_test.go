package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// An unreadableObject is a bucket in which each read of one object fails.
type unreadableObject struct {
	bucket.Bucket
	name string
	fail func(context.Context) error
}

func (b unreadableObject) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if name == b.name {
		return nil, b.fail(ctx)
	}
	return b.Bucket.Read(ctx, name, offset, length)
}

// A restore to a new snapshot needs the old segment's blob, and not its descriptor.
func TestAnUnreadableOldObjectStopsNoNewHistoryAndOnlyABackupThatNeedsIt(t *testing.T) {
	for _, c := range []struct{ blob, hangs bool }{{true, false}, {false, true}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 4096)
			f.sleep = time.Sleep
			defer time.Sleep(time.Minute) // on the fake clock, so that the timeouts' goroutines end
			f.pay(4)
			f.backUp()
			found := f.inventory()
			oldest, err := found.SegmentAt(t.Context(), 1)
			f.must(err)
			b := unreadableObject{f.bucket, found.SegmentName(oldest.Range), refusal(t, c.hangs, c)}
			if c.blob {
				b.name = found.BlobName(oldest.Blob)
			}
			f.pay(50)
			f.configure(func(*statemachine.Archive) {})
			err = f.catchUpTo(b)
			f.pay(0)
			state := f.machine.State()
			p := state.Settings.Archive.Progress
			if backedUp := p.Snapshot.Position == state.Position; err == nil || p.Through != state.Position || backedUp == c.blob || state.Oldest != 1 {
				t.Errorf("%+v: history is %d to %d, the progress is %+v, and archiving says %v", c, state.Oldest, state.Position, p, err)
			}
			if c.blob && !strings.Contains(fmt.Sprint(err), b.name) {
				t.Errorf("%+v: archiving does not name the object: %v", c, err)
			}
			f.must(f.bucket.Delete(t.Context(), b.name)) // as the manual advises
			f.must(f.catchUp())
			p = f.machine.State().Settings.Archive.Progress
			if restored, problems := f.tryRestore(f.bucket), f.problems(); p.Snapshot.Position != state.Position || restored != nil || len(problems) > 0 {
				t.Errorf("%+v: once the object is deleted, the progress is %+v, a restore says %v, and the archive has %v", c, p, restored, problems)
			}
		})
	}
}

func TestNoUnreadableSnapshotPartOrSignatureStopsABackup(t *testing.T) {
	for kind, hangs := range map[string]bool{"/blobs/state-": false, "/signatures/": false, "/snapshots/": true} {
		t.Run(strings.Trim(kind, "/"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 4096)
				f.sleep = time.Sleep
				defer time.Sleep(time.Minute) // on the fake clock, so that the timeouts' goroutines end
				for i := range 1000 {         // idle accounts, whose pages the snapshots share
					opening := ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{3, byte(i >> 8), byte(i)}, Currency: ledger.Currency{'E', 'U', 'R'}}
					f.execute(vsr.Entry{Kind: vsr.KindOperations}, opening.Append(nil))
				}
				f.pay(1)
				f.backUp()
				var b bucket.Bucket = f.bucket
				for _, name := range f.bucket.Names() {
					if strings.Contains(name, kind) {
						b = unreadableObject{b, name, refusal(t, hangs, kind)}
					}
				}
				f.pay(1)
				f.configure(func(*statemachine.Archive) {})
				err := f.catchUpTo(b)
				if kind == "/blobs/state-" { // no snapshot is possible, so the primary's next attempt must archive the segments, and report that
					if err = f.catchUpTo(b); !errors.Is(err, errRefused) {
						t.Errorf("without a snapshot, archiving says %v", err)
					}
				}
				if state := f.machine.State(); state.Settings.Archive.Progress.Through != state.Position {
					t.Errorf("%s: %d of %d positions are archived, and archiving says %v", kind, state.Settings.Archive.Progress.Through, state.Position, err)
				}
				f.must(f.catchUp())
				if state, problems := f.machine.State(), f.problems(); state.Settings.Archive.Progress.Snapshot.Position != state.Position || len(problems) > 0 {
					t.Errorf("%s: once the bucket is mended, the progress is %+v, with %v", kind, state.Settings.Archive.Progress, problems)
				}
			})
		})
	}
}

func TestARepairBesideAnUnreadableObjectStopsNoBackup(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.pay(4)
	f.backUp()
	found := f.inventory()
	oldest, err := found.SegmentAt(t.Context(), 1)
	f.must(err)
	b := unreadableObject{f.bucket, found.BlobName(oldest.Blob), refusal(t, false, nil)}
	f.pay(4)
	f.configure(func(a *statemachine.Archive) { a.Restarts++ })
	for range 3 {
		err = f.catchUpTo(b)
	}
	if end, last := f.inventory().End(), f.machine.State().Position; end != last {
		t.Errorf("%d of %d positions are in the archive, and archiving says %v", end, last, err)
	}
}

// refusal returns how a read fails: at once, or when its context ends, which must be before the primary gives the task up.
func refusal(t *testing.T, hangs bool, label any) func(context.Context) error {
	return func(ctx context.Context) error {
		if hangs {
			select {
			case <-ctx.Done():
			case <-time.After(stallIntervals * time.Second):
				t.Errorf("%+v: the primary has given the task up", label)
			}
		}
		return errRefused
	}
}
