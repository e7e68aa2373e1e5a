package server

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A lease makes any other open of a file block, as a device that has hung does. The kernel breaks it after 45 s.
func TestAReplicaStartsAlthoughItsWatermarkHangs(t *testing.T) {
	t.Parallel()
	c := found(t)
	for _, stop := range c.stops {
		stop()
	}
	path := filepath.Join(t.TempDir(), "watermark")
	leased, err := os.Create(path)
	c.must(err)
	if _, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("this file system has no leases: %v", err)
	}
	began := time.Now()

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		logger := slog.New(slog.NewTextHandler(c.Output(), nil))
		if err := Run(ctx, Options{Config: c.config, Dir: c.dirs[0], Watermark: path, WatermarkOnDataDevice: true, Logger: logger}); err != nil {
			t.Error(err)
		}
	})
	defer func() {
		leased.Close()
		cancel()
		running.Wait()
	}()
	c.start(1)
	c.start(2)
	c.awaitReady()
	if took := time.Since(began); took > 40*time.Second {
		t.Errorf("the cluster was ready only after %v", took)
	}
}

// A stuckHandler blocks the first warning about a watermark, until the test ends.
type stuckHandler struct {
	slog.Handler
	stuck    *atomic.Bool
	released <-chan struct{}
}

func (h stuckHandler) Handle(ctx context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "the watermark is on the same device") && h.stuck.CompareAndSwap(false, true) {
		<-h.released
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

// A test cannot make a directory hang. But the examination of the directory warns if it is on the
// data's device, and that warning can hang in its place.
func TestAReplicaStartsAlthoughItsWatermarksDirectoryHangs(t *testing.T) {
	t.Parallel()
	c := found(t)
	for _, stop := range c.stops {
		stop()
	}
	ctx, cancel := context.WithCancel(t.Context())
	handler := stuckHandler{slog.NewTextHandler(c.Output(), nil), new(atomic.Bool), ctx.Done()}
	options := Options{Config: c.config, Dir: c.dirs[0], Watermark: filepath.Join(t.TempDir(), "watermark"), Logger: slog.New(handler)}
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, options); err != nil {
			t.Error(err)
		}
	})
	defer running.Wait()
	defer cancel()
	c.start(1)
	c.start(2)
	c.awaitReady()
	if !handler.stuck.Load() {
		t.Error("nothing has hung")
	}
}
