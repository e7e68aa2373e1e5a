package node

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/status"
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

// A healthy loop publishes its status every 50 ms. It counts as stuck once the watchdog has found
// the same status for [replica.StuckAfter]. The watchdog counts its own checks and not elapsed time, so
// that it does not mistake a pause of the whole process for a stuck loop.
const (
	watchdogInterval = 100 * time.Millisecond
	stuckAfterChecks = int(replica.StuckAfter / watchdogInterval)
)

// watchLoop is a watchdog. It replaces the status of a stuck loop, which would otherwise say
// "ready" for ever. If the loop runs again, its next status replaces the watchdog's.
func (n *Node) watchLoop(logger *slog.Logger) {
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	var last *snapshot
	unchangedChecks := 0
	for {
		select {
		case <-n.loop.closed:
			return
		case <-ticker.C:
		}
		unchangedChecks++
		if current := n.published.Load(); current != last {
			last, unchangedChecks = current, 0
		}
		if unchangedChecks == stuckAfterChecks && last.status.Role != status.Stuck {
			n.reportStuck(last, logger)
		}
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
