package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"connectrpc.com/grpchealth"

	"github.com/ledgerlog/ledgerlog/internal/server/node"
)

// A hookedLogger calls a function for each record. The event loop logs every change of
// role or roster, so a test can run code inside the loop.
type hookedLogger struct {
	slog.Handler
	hook func(message string)
}

func (h hookedLogger) Handle(_ context.Context, record slog.Record) error {
	h.hook(record.Message)
	return nil
}

func TestAStuckLoopIsNeitherLiveNorReadyAndCanBeStopped(t *testing.T) {
	t.Parallel()
	c := found(t)
	c.stops[0]()
	var stick atomic.Bool
	logger := slog.New(hookedLogger{slog.Default().Handler(), func(message string) {
		if message == "new roster" && stick.CompareAndSwap(true, false) {
			select {}
		}
	}})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	stopped := make(chan error, 1)
	dir := t.TempDir()
	go func() { stopped <- Run(ctx, Options{Config: c.config, Dir: dir, Logger: logger}) }()
	c.awaitReady()

	stick.Store(true)
	c.stops[1]()
	c.start(1)
	anyone := c.watcher(&tls.Config{InsecureSkipVerify: true})
	anyone.await("/livez", "^503")
	anyone.await("/readyz", "^503")
	anyone.expectHealth("liveness", grpchealth.StatusNotServing)
	c.watcher(c.holding(c.config.Certs, "read")).await("/metrics", `ledgerlog_ready\{.*\} 0`)

	stop()
	if err := <-stopped; !errors.Is(err, node.ErrStuck) {
		t.Errorf("stopping returned %v", err)
	}
}
