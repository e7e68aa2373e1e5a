package archiver

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// An unsteadyBucket fails one read in 500, and every other listing.
type unsteadyBucket struct {
	bucket.Bucket
	reads, listings atomic.Int64
}

func (b *unsteadyBucket) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if b.reads.Add(1)%500 == 250 {
		return nil, io.ErrUnexpectedEOF
	}
	return b.Bucket.Read(ctx, name, offset, length)
}

func (b *unsteadyBucket) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	if b.listings.Add(1)%2 == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	return b.Bucket.List(ctx, dir, after, limit)
}

func TestAnAuditOfManySegmentsEndsInSpiteOfErrors(t *testing.T) {
	const segments = 2 * archive.ListingPage
	f := newFixture(t, 0)
	f.pay(3 * segments)
	f.backUp()
	found := f.inventory()
	if len(found.Segments) < segments {
		t.Fatalf("the log has only %d segments", len(found.Segments))
	}

	unsteady := &unsteadyBucket{Bucket: f.bucket}
	f.configure(func(*statemachine.Archive) {})
	f.must(f.catchUpTo(unsteady))
	if reads := unsteady.reads.Load(); reads >= segments {
		t.Errorf("a backup makes %d reads for %d segments", reads, len(found.Segments))
	}

	oldest, err := found.Segment(t.Context(), found.Segments[0])
	f.must(err)
	f.lose(found.BlobName(oldest.Blob))
	f.backUp()
	f.must(found.CheckBlob(t.Context(), oldest.Blob))
}
