package server

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// The bounds of the exponential backoff before a replica opens a full disk again.
const (
	firstSpaceWait = 100 * time.Millisecond
	lastSpaceWait  = 5 * time.Second
)

// Run serves until ctx ends, and then stops gracefully and returns nil. Any other
// return is a failure to start, or a fault after which the replica must not go on.
//
// A full disk is not such a fault. Another program can fill the disk at any moment, and a failed
// write leaves the replica's files in an unknown state. So the replica closes them and starts
// again, as after a crash. It can then use the space that its ballast file holds.
func Run(ctx context.Context, o Options) error {
	if o.Logger == nil {
		o.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: o.Config.Debug.LogLevel}))
	}
	for wait := firstSpaceWait; ; wait = min(2*wait, lastSpaceWait) {
		began := time.Now()
		life, end := context.WithCancel(ctx)
		err := serve(life, o)
		end()
		if !vfs.IsNoSpace(err) {
			return err
		}
		if time.Since(began) > lastSpaceWait {
			wait = firstSpaceWait
		}
		o.Logger.Error("the disk is full: free some space on it, and keep this directory; the replica will start again by itself",
			"dir", o.Dir, "retry_in", wait, "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
		}
		if cluster, err := o.rereadReplicas(); err == nil {
			o.Config = cluster // or the restart would undo a reload
		}
	}
}
