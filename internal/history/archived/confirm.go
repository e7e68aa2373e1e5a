package archived

import (
	"context"
	"io"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
)

// Reads are optimistic. Another bucket may take the archive's place at any time, so a step reads first, and then confirms that
// the bucket is the log's own. Steps share the cache, so each must confirm all that any step has read and not yet confirmed.

// Confirm implements [history.Archive]. It makes no request if the bucket has given no answer since the last confirmation.
func (r Reader) Confirm() error {
	answers := r.Cache.answers.Load()
	if answers == r.Cache.confirmed.Load() {
		return nil
	}
	if err := r.checkOwn(); err != nil {
		r.Cache.clear()
		return err
	}
	r.Cache.confirmed.Store(answers)
	return nil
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

// uncached returns the archive, with each answer counted as one to confirm.
func (r Reader) uncached() archive.Archive {
	return archive.Archive{Bucket: countingBucket{r.Archive.Bucket, r.Cache}, Log: r.Archive.Log}
}

// A countingBucket counts each answer before the cache can hold it.
type countingBucket struct {
	bucket.Bucket
	cache *Cache
}

func (b countingBucket) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := b.Bucket.Read(ctx, name, offset, length)
	b.count(err)
	return body, err
}

func (b countingBucket) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	names, err := b.Bucket.List(ctx, dir, after, limit)
	b.count(err)
	return names, err
}

func (b countingBucket) count(err error) {
	if err == nil || archive.IsLost(err) {
		b.cache.answers.Add(1)
	}
}
