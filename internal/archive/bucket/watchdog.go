package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	// stallLimit is how long a request may move no data.
	stallLimit = 20 * time.Second
	// stallAttempts is how many times in a row a read or a listing may stall before it fails.
	stallAttempts = 3
)

var errStalled = fmt.Errorf("the bucket has moved no data for %v", stallLimit)

// A watched is a [Bucket] with an idle timeout. It ends each request that stalls, however long that request's
// context lasts. A request that is only slow goes on, and a read that stalls or breaks off resumes where it has stopped.
type watched struct{ inner Bucket }

// A watchdog cancels one request. Its timer runs only while the caller waits for the bucket.
type watchdog struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

type watchdogKey struct{}

func newWatchdog(ctx context.Context) *watchdog {
	w := new(watchdog)
	w.ctx, w.cancel = context.WithCancelCause(context.WithValue(ctx, watchdogKey{}, w))
	w.timer = time.AfterFunc(stallLimit, func() { w.cancel(errStalled) })
	return w
}

// noteProgress tells a request's watchdog that data has moved.
func noteProgress(ctx context.Context) {
	if w, ok := ctx.Value(watchdogKey{}).(*watchdog); ok {
		w.timer.Reset(stallLimit)
	}
}

type answerKey struct{}

// OnAnswer returns a context under which each read or listing that the bucket answers calls a function.
// With that, a caller can give a chain of requests an idle timeout.
func OnAnswer(ctx context.Context, answered func()) context.Context {
	return context.WithValue(ctx, answerKey{}, answered)
}

func noteAnswer(ctx context.Context, err error) {
	if answered, ok := ctx.Value(answerKey{}).(func()); ok && (err == nil || errors.Is(err, ErrMissing)) {
		answered()
	}
}

// await makes a call that waits for the bucket.
func (w *watchdog) await(call func(context.Context) error) error {
	w.timer.Reset(stallLimit)
	err := call(w.ctx)
	w.timer.Stop()
	if err != nil && errors.Is(context.Cause(w.ctx), errStalled) {
		return errStalled
	}
	return err
}

// watch makes a request that is over when the call returns.
func watch(ctx context.Context, call func(context.Context) error) error {
	w := newWatchdog(ctx)
	defer w.cancel(nil)
	return w.await(call)
}

func retryStalls(attempt func() error) error {
	err := attempt()
	for i := 1; i < stallAttempts && errors.Is(err, errStalled); i++ {
		err = attempt()
	}
	return err
}

func (b watched) Create(ctx context.Context, name string, body Body, size int64) error {
	return watch(ctx, func(ctx context.Context) error { return b.inner.Create(ctx, name, watchedBody{body, ctx}, size) })
}

func (b watched) Replace(ctx context.Context, name string, body Body, size int64) error {
	return watch(ctx, func(ctx context.Context) error { return b.inner.Replace(ctx, name, watchedBody{body, ctx}, size) })
}

func (b watched) Delete(ctx context.Context, name string) error {
	return watch(ctx, func(ctx context.Context) error { return b.inner.Delete(ctx, name) })
}

func (b watched) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	return watchListing(ctx, func(ctx context.Context) ([]string, error) { return b.inner.List(ctx, dir, after, limit) })
}

func (b watched) Stamps(ctx context.Context, dir string, names []string) ([]Stamp, error) {
	return watchListing(ctx, func(ctx context.Context) ([]Stamp, error) { return b.inner.Stamps(ctx, dir, names) })
}

func watchListing[T any](ctx context.Context, list func(context.Context) ([]T, error)) (listed []T, err error) {
	err = retryStalls(func() error {
		return watch(ctx, func(ctx context.Context) (err error) {
			listed, err = list(ctx)
			return err
		})
	})
	noteAnswer(ctx, err)
	return listed, err
}

func (b watched) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	d := &download{ctx: ctx, bucket: b.inner, name: name, offset: offset, end: offset + length}
	err := retryStalls(d.request)
	noteAnswer(ctx, err)
	if err != nil {
		return nil, err
	}
	return d, nil
}

type watchedBody struct {
	Body
	ctx context.Context
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer noteProgress(b.ctx)
	return b.Body.Read(p)
}

func (b watchedBody) ReadAt(p []byte, offset int64) (int, error) {
	defer noteProgress(b.ctx)
	return b.Body.ReadAt(p, offset)
}

// A download reads a range of an object, with a new request after each stall or broken connection.
type download struct {
	ctx         context.Context
	bucket      Bucket
	name        string
	offset, end int64 // of the bytes that are left

	watchdog *watchdog
	body     io.ReadCloser // nil between requests
}

func (d *download) request() error {
	d.watchdog = newWatchdog(d.ctx)
	err := d.watchdog.await(func(ctx context.Context) (err error) {
		d.body, err = d.bucket.Read(ctx, d.name, d.offset, d.end-d.offset)
		return err
	})
	if err != nil {
		d.body = nil
		d.watchdog.cancel(nil)
	}
	return err
}

func (d *download) Read(p []byte) (n int, err error) {
	if d.offset == d.end {
		return 0, io.EOF
	}
	for range requestAttempts {
		err = retryStalls(func() (err error) {
			n, err = d.readOnce(p)
			return err
		})
		if _, broken := errors.AsType[brokenDownload](err); !broken || d.ctx.Err() != nil || errors.Is(err, errStalled) {
			break
		}
	}
	return n, err
}

// A brokenDownload is the error of a response that had begun.
type brokenDownload struct{ error }

func (e brokenDownload) Unwrap() error { return e.error }

// readOnce returns an error only if it has read nothing, or has reached the end.
func (d *download) readOnce(p []byte) (n int, err error) {
	if d.body == nil {
		if err := d.request(); err != nil {
			return 0, err
		}
	}
	err = d.watchdog.await(func(context.Context) (err error) {
		n, err = d.body.Read(p)
		return err
	})
	d.offset += int64(n)
	if err == nil || err == io.EOF { //nolint:errorlint // a wrapped EOF is that of a broken connection
		return n, err
	}
	_ = d.Close() // the request has failed already
	if n > 0 {
		return n, nil
	}
	return 0, brokenDownload{err}
}

func (d *download) Close() error {
	defer d.watchdog.cancel(nil)
	if d.body == nil {
		return nil
	}
	body := d.body
	d.body = nil
	return body.Close()
}
