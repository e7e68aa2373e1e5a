package bucket

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxAbandoned bounds the threads that one hung mount can take. Go ends a process that has 10,000.
	maxAbandoned = 1000
	// maxDetachedReadBytes bounds one read of a file, so that a slow mount shows progress.
	maxDetachedReadBytes = 256 << 10
)

var errHung = fmt.Errorf("%d calls to the archive's directory have never returned: revive its mount, or restart this process", maxAbandoned)

// abandonedCalls maps a directory's path to an [*atomic.Int64]. It belongs to the process, as the threads do, and so outlasts each [Open].
var abandonedCalls sync.Map

// A detached is a [Bucket] that obeys contexts, around one whose calls cannot be interrupted, as on a hung NFS mount.
// Each call runs on a goroutine of its own, and is abandoned if its context ends. An abandoned call touches none of its caller's memory.
type detached struct {
	inner     Bucket
	abandoned *atomic.Int64 // calls that are still running
}

func detach(d directory) detached {
	count, _ := abandonedCalls.LoadOrStore(d, new(atomic.Int64))
	return detached{d, count.(*atomic.Int64)}
}

func callDetached[T any](ctx context.Context, b detached, call func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	if b.abandoned.Load() >= maxAbandoned {
		return none, errHung
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		b.abandoned.Add(1)
		go func() {
			<-done
			b.abandoned.Add(-1)
		}()
		return none, fmt.Errorf("the archive's directory has not answered: %w", ctx.Err())
	}
}

func (b detached) call(ctx context.Context, call func() error) error {
	_, err := callDetached(ctx, b, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (b detached) Create(ctx context.Context, name string, body Body, size int64) error {
	var loan loan
	defer loan.end()
	return b.call(ctx, func() error { return b.inner.Create(ctx, name, loan.of(body), size) })
}

func (b detached) Replace(ctx context.Context, name string, body Body, size int64) error {
	var loan loan
	defer loan.end()
	return b.call(ctx, func() error { return b.inner.Replace(ctx, name, loan.of(body), size) })
}

func (b detached) Delete(ctx context.Context, name string) error {
	return b.call(ctx, func() error { return b.inner.Delete(ctx, name) })
}

func (b detached) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	return callDetached(ctx, b, func() ([]string, error) { return b.inner.List(ctx, dir, after, limit) })
}

func (b detached) Stamps(ctx context.Context, dir string, names []string) ([]Stamp, error) {
	names = slices.Clone(names[:min(len(names), maxPage)])
	return callDetached(ctx, b, func() ([]Stamp, error) { return b.inner.Stamps(ctx, dir, names) })
}

func (b detached) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	// If the file opens too late, the garbage collector closes it.
	file, err := callDetached(ctx, b, func() (io.ReadCloser, error) { return b.inner.Read(ctx, name, offset, length) })
	if err != nil {
		return nil, err
	}
	return &detachedFile{ctx: ctx, bucket: b, file: file}, nil
}

type detachedFile struct {
	ctx    context.Context
	bucket detached
	file   io.ReadCloser
	buffer []byte // which an abandoned read may still fill; no read follows that one
}

func (f *detachedFile) Read(p []byte) (int, error) {
	length := min(len(p), maxDetachedReadBytes)
	data, err := callDetached(f.ctx, f.bucket, func() ([]byte, error) {
		f.buffer = slices.Grow(f.buffer, length)
		n, err := f.file.Read(f.buffer[:length])
		return f.buffer[:n], err
	})
	return copy(p, data), err
}

// Close does not wait, since closing can hang too, and its error says nothing about a file that was only read.
func (f *detachedFile) Close() error {
	go f.file.Close()
	return nil
}
