package server

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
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
