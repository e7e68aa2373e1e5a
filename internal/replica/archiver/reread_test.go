package archiver

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
)

// A watchedObject is a bucket that counts the reads of one object, apart from those that only check its existence.
type watchedObject struct {
	bucket.Bucket
	name  string
	reads atomic.Int64
}

func (b *watchedObject) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if name == b.name && length != 1 {
		b.reads.Add(1)
	}
	return b.Bucket.Read(ctx, name, offset, length)
}

func TestAnIdleClusterDoesNotRereadTheSegmentsAfterAnUnreadableOne(t *testing.T) {
	f := newFixture(t, 4096)
	f.pay(4)
	f.backUp()
	f.pay(4)
	f.backUp()
	found := f.inventory()
	oldest, err := found.SegmentAt(t.Context(), 1)
	f.must(err)
	later, err := found.SegmentAt(t.Context(), found.End())
	f.must(err)
	refusing := unreadableObject{f.bucket, found.SegmentName(oldest.Range), func(context.Context) error { return errRefused }}
	f.pay(50)
	if err := f.catchUpTo(refusing); !errors.Is(err, errRefused) {
		t.Fatalf("archiving says %v", err)
	}

	const tasks = 10
	watched := &watchedObject{Bucket: refusing, name: found.BlobName(later.Blob)}
	for range tasks {
		if _, err := f.task(watched, uploading, Batch{}); !errors.Is(err, errRefused) {
			t.Fatalf("a task says %v", err)
		}
	}
	if reads := watched.reads.Load(); reads > 1 {
		t.Errorf("%d tasks of an idle cluster read the sound segment %v %d times", tasks, later.Range, reads)
	}
}
