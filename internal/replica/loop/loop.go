// Package loop is the interface that every part of a replica has to the replica's event loop.
package loop

import (
	"log/slog"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// TickInterval is how often a replica's timers run.
const TickInterval = 10 * time.Millisecond

// A Loop is the event loop as one part of a replica sees it. It offers the time, read-only copies of
// the replica's state, jobs and reports. It gives no access to the protocol, the log or the state
// machine: each part names the methods of those that it needs.
//
// Only Then may be called from a job. The other methods belong on the loop.
type Loop interface {
	// Now returns the monotonic clock, as of the input being handled.
	Now() time.Duration
	// State returns the protocol's state, as of the latest step. The caller must not change it.
	State() *vsr.State
	// Stored returns the state machine's state, as of the latest job or tick. The caller must not change it.
	Stored() *statemachine.State
	// Applied returns the index of the last entry executed.
	Applied() vsr.Index

	// Go queues a job on a lane.
	Go(lane work.Lane, job work.Job)
	// Then returns a job's continuation, which calls next if err is nil, and otherwise stops the process.
	Then(what string, err error, next func()) func()
	// Fail stops the process.
	Fail(err error)

	// Probe tells the simulator that a rare branch was reached.
	Probe(name string)
	// LogEvent logs an event, given with slog's key-value pairs, and keeps it for status.
	LogEvent(what string, pairs ...any)
	Logger() *slog.Logger
}
