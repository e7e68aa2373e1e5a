package archiver

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
)

// A task is spread over batchTime, so that it takes no link or disk in one burst. A longer backlog makes
// a larger batch, and so a higher rate. journal/archive-in-batches.md has the measurements.
const (
	batchTime         = 4 * time.Second
	minBytesPerSecond = 32 << 20
	burstBytes        = 256 << 10
)

// A meter is a [bucket.Bucket] that counts and paces the bytes of one task.
type meter struct {
	bucket.Bucket
	sleep func(time.Duration)

	planned, done atomic.Int64 // bytes
	hurried       atomic.Bool
}

// plan says how much the task will move. A hurried task is not paced.
func (m *meter) plan(bytes int64, hurried bool) {
	m.planned.Store(m.done.Load() + bytes)
	m.hurried.Store(hurried)
}

// withIdleTimeout returns a context that ends once the task has moved no byte for some time.
func (m *meter) withIdleTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	const polls = 10
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for idle := 0; idle < polls && ctx.Err() == nil; {
			before := m.done.Load()
			m.sleep(limit / polls)
			idle++
			if m.done.Load() != before {
				idle = 0
			}
		}
		cancel(fmt.Errorf("the bucket has moved no data for %v", limit))
	}()
	return ctx, func() { cancel(nil) }
}

func (m *meter) count(bytes int64) {
	done, planned := m.done.Add(bytes), m.planned.Load()
	if bursts := done/burstBytes - (done-bytes)/burstBytes; bursts > 0 && m.sleep != nil && !m.hurried.Load() {
		rate := max(float64(planned)/batchTime.Seconds(), minBytesPerSecond)
		m.sleep(time.Duration(float64(bursts*burstBytes) / rate * float64(time.Second)))
	}
}

func (m *meter) Create(ctx context.Context, name string, body bucket.Body, size int64) error {
	return m.Bucket.Create(ctx, name, m.upload(ctx, body), size)
}

func (m *meter) Replace(ctx context.Context, name string, body bucket.Body, size int64) error {
	return m.Bucket.Replace(ctx, name, m.upload(ctx, body), size)
}

// upload meters the bytes that are sent.
func (m *meter) upload(ctx context.Context, body bucket.Body) bucket.Body {
	return struct {
		io.Reader
		io.Seeker
		io.ReaderAt
	}{meteredBody{io.NopCloser(body), ctx, m}, body, body}
}

func (m *meter) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := m.Bucket.Read(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	return meteredBody{body, ctx, m}, nil
}

func (m *meter) List(ctx context.Context, dir, after string, limit int) (names []string, err error) {
	err = retry(ctx, func() error {
		names, err = m.Bucket.List(ctx, dir, after, limit)
		return err
	})
	m.done.Add(int64(len(names))) // so that a long listing does not look like a stall
	return names, err
}

func (m *meter) Stamps(ctx context.Context, dir string, names []string) (stamps []bucket.Stamp, err error) {
	err = retry(ctx, func() error {
		stamps, err = m.Bucket.Stamps(ctx, dir, names)
		return err
	})
	m.done.Add(int64(len(stamps)))
	return stamps, err
}

type meteredBody struct {
	io.ReadCloser
	ctx   context.Context
	meter *meter
}

func (b meteredBody) Read(p []byte) (int, error) {
	if err := b.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := b.ReadCloser.Read(p)
	b.meter.count(int64(n))
	return n, err
}
