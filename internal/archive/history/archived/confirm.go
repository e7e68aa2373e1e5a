package archived

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// Confirm implements [history.Archive]. Another bucket may take the archive's place, or leave it, at any time. If the log has
// the hash of every segment, each object is judged as it is read, and that is enough. Otherwise the bucket too is checked before
// a step's first request and after its last, and only then do other steps see what the step has cached.
// A step that the cache answers makes no request.
func (r Reader) Confirm(hashes *checkpoint.Index, step func(Reader)) error {
	r.hashes = hashes
	if hashes.IsComplete() {
		step(r)
		return nil
	}
	guard := &guardedBucket{Bucket: r.Archive.Bucket, check: r.checkOwn}
	tentative := r
	tentative.Archive.Bucket, tentative.Cache = guard, r.Cache.overlay()
	step(tentative)
	if refusal := guard.refusal.Load(); refusal != nil {
		return *refusal
	}
	if guard.passed.Load() {
		if err := r.checkOwn(); err != nil {
			return err
		}
	}
	tentative.Cache.commit()
	return nil
}

// confirmAbsence runs a check that concludes something from what the bucket lacks. No hash shows that a copy lacks what the log's own bucket has.
func (r Reader) confirmAbsence(check func() error) error {
	if r.hashes == nil || !r.hashes.IsComplete() {
		return check() // the whole step is confirmed
	}
	if err := r.checkOwn(); err != nil {
		return err
	}
	err := check()
	return cmp.Or(r.checkOwn(), err)
}

func (r Reader) checkOwn() error {
	if r.Mark == 0 {
		return nil // nothing of this log is read yet, and its origin is written only once its predecessors have been judged
	}
	if err := r.checkMark(); err != nil && !archive.IsLost(err) {
		return err
	}
	return r.Archive.CheckOwn(r.Context, r.Log, r.Mark)
}

// A guardedBucket reads nothing until a check has passed.
type guardedBucket struct {
	bucket.Bucket
	check   func() error
	passed  atomic.Bool
	refusal atomic.Pointer[error]
}

// admit takes no lock, which a simulated scheduler could not see. So first requests that run side by side may each check.
func (b *guardedBucket) admit() error {
	if refusal := b.refusal.Load(); refusal != nil {
		return *refusal
	}
	if b.passed.Load() {
		return nil
	}
	if err := b.check(); err != nil {
		b.refusal.Store(&err)
		return err
	}
	b.passed.Store(true)
	return nil
}

func (b *guardedBucket) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := b.admit(); err != nil {
		return nil, err
	}
	return b.Bucket.Read(ctx, name, offset, length)
}

func (b *guardedBucket) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	if err := b.admit(); err != nil {
		return nil, err
	}
	return b.Bucket.List(ctx, dir, after, limit)
}
