// Package executor is a replica's apply loop. It decides when committed entries go to the state
// machine, and measures whether execution keeps up. What follows from a result is for its host to decide.
//
// Every method belongs on the replica's loop.
package executor

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
)

// A Host is the replica around an [Executor].
type Host interface {
	loop.Loop
	// ReadClock brings Now up to date. Clock reads the monotonic clock, and may be called from a job.
	ReadClock()
	Clock() time.Duration
	// SetStored replaces what Stored returns.
	SetStored(statemachine.State)

	// Paused reports whether no job may start, for a reason other than a repair.
	Paused() bool
	// WantsReceipts reports whether anybody waits for the receipts of the next entries.
	WantsReceipts() bool
	// OnExecuted takes in what a job has done. Stored already has the state after that job.
	OnExecuted(*Result)
	// ObserveExecution reports a job that has ended now, and that no queue has lengthened.
	ObserveExecution(queuedAt time.Duration)
}

// A Result is what one job did.
type Result struct {
	QueuedAt time.Duration      // when the job was queued
	Entries  []*vsr.Entry       // those that it executed
	Receipts [][]ledger.Receipt // by entry, if they were wanted
	Hashes   []uint64           // the state hash after each entry
	Samples  []health.HashSample

	short    bool // the store took less than it was offered
	deferred bool // that was only because an entry waits for a search
	skipped  bool // the job did nothing, because the job before it had left a gap
	err      error
}

// Protocol is the part of [vsr.Replica] that has the entries in memory.
type Protocol interface {
	Committed(after vsr.Index, maxBytes int64) []*vsr.Entry
	Upcoming(after, earlier vsr.Index, maxBytes int64) []*vsr.Entry
	EntriesOfKind(kind vsr.Kind, after vsr.Index) []*vsr.Entry
}

// A Log has the entries on disk.
type Log interface {
	Read(from vsr.Index, maxBytes int) ([]*vsr.Entry, error)
}

// A Store is the part of [statemachine.Machine] that executes.
type Store interface {
	State() statemachine.State
	QueuePrefetch(entries []*vsr.Entry) (start bool)
	Prefetch() error
	PrefetchInMemory() error
	FirstDeferred(after vsr.Index) vsr.Index
	Apply(entries []*vsr.Entry, receipts bool) (done int, out [][]ledger.Receipt, err error)
	AppliedHashes() []uint64
}

// A Repair is the part of [integrity.Divergence] that steers execution.
type Repair interface {
	MayExecute() bool
	MayCopyPastDamage() bool
	AwaitCopy()
}
