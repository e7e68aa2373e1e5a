package archiver

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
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

func TestNoUnreadableOldObjectStopsABackup(t *testing.T) {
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
			b := unreadableObject{f.bucket, found.SegmentName(oldest.Range), func(ctx context.Context) error {
				if c.hangs {
					select {
					case <-ctx.Done():
					case <-time.After(stallIntervals * time.Second):
						t.Errorf("%+v: the primary has given the task up", c)
					}
				}
				return errRefused
			}}
			if c.blob {
				b.name = found.BlobName(oldest.Blob)
			}
			f.pay(50)
			f.configure(func(*statemachine.Archive) {})
			err = f.catchUpTo(b)
			f.pay(0)
			state := f.machine.State()
			if p := state.Settings.Archive.Progress; err == nil || p.Snapshot.Position != state.Position || state.Oldest != 1 {
				t.Errorf("%+v: history is %d to %d, the progress is %+v, and archiving says %v", c, state.Oldest, state.Position, p, err)
			}
		})
	}
}
