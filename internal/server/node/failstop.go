package node

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

// crashOnPanic makes a panic end the process, even if a caller would recover from it.
//
// A panic leaves the replica's state unknown, and leaves the loop marked as running with no
// goroutine to run it. An HTTP server recovers from its handlers' panics, so every function that
// touches the replica on a caller's goroutine must defer crashOnPanic. On the node's own
// goroutines, a panic ends the process anyway.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		report := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go panic(report) // nothing can recover from a panic on a new goroutine
		select {}
	}
}

// ErrStuck reports that a node could not stop in an orderly way.
var ErrStuck = errors.New("stopped without handing over, because the replica's event loop is stuck: this is a bug, so please report it with the log")

// watchLoop runs a [health.Watchdog]. It replaces the status of a loop that finishes no turn, which
// would otherwise say "ready" for ever. If the loop runs again, its next status replaces the watchdog's.
func (n *Node) watchLoop(logger *slog.Logger) {
	ticker := time.NewTicker(health.WatchdogInterval)
	defer ticker.Stop()
	var watchdog health.Watchdog
	for {
		select {
		case <-n.loop.closed:
			return
		case <-ticker.C:
		}
		last := n.published.Load()
		switch state := watchdog.Check(time.Since(n.began), n.ticks.Load()); {
		case state == health.LoopStarved && last.status.Ready:
			n.reportStarved(last, logger)
		case state == health.LoopStuck && last.status.Role != status.Stuck:
			n.reportStuck(last, logger)
		}
	}
}

func (n *Node) reportStarved(last *snapshot, logger *slog.Logger) {
	starved := *last
	starved.status.Ready = false
	starved.status.Notice = "its event loop is not keeping up: check whether its process is being paused, or is short of processors"
	if n.published.CompareAndSwap(last, &starved) {
		n.advanced.notify()
		logger.Warn("the event loop is not keeping up; this replica now reports that it is not ready")
	}
}

func (n *Node) reportStuck(last *snapshot, logger *slog.Logger) {
	stuck := *last
	stuck.status.Role = status.Stuck
	stuck.status.Ready = false
	stuck.status.Primary = -1
	stuck.status.Notice = "its event loop has stopped running: keep its log, and restart it"
	if !n.published.CompareAndSwap(last, &stuck) {
		return
	}
	n.advanced.notify()
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a Builder never fails
	logger.Error("the event loop is stuck; this replica now reports that it is neither live nor ready", "goroutines", stacks.String())
}
