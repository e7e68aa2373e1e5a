package server

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A fullFS can make no file while full is set.
type fullFS struct {
	vfs.FS
	full     *atomic.Bool
	refusals chan struct{}
}

func (fs fullFS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	if !fs.full.Load() {
		return fs.FS.Create(name, mode)
	}
	select {
	case fs.refusals <- struct{}{}:
	default:
	}
	return nil, syscall.ENOSPC
}

func TestAReplicaOnAFullDiskWaitsForSpaceInsteadOfExiting(t *testing.T) {
	c := found(t)
	c.stops[2]()
	disk := fullFS{full: new(atomic.Bool), refusals: make(chan struct{})}
	disk.full.Store(true)
	ctx, stop := context.WithCancel(t.Context())
	options := Options{
		Config: c.config, Slot: 2, Dir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		WrapFS: func(inner vfs.FS) vfs.FS { return fullFS{inner, disk.full, disk.refusals} },
	}
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, options) }()
	for range 2 {
		select {
		case <-disk.refusals:
		case err := <-ended:
			t.Fatalf("it exited: %v", err)
		case <-time.After(time.Minute):
			t.Fatal("it did not try again")
		}
	}
	disk.full.Store(false)
	c.awaitReady()
	stop()
	c.must(<-ended)
}
