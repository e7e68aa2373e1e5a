// Package flow holds a replica's admission control and flow control.
//
// Every type here is a pure controller: samples and a time go in, and a limit comes out. The
// package does no I/O, reads no clock, and imports nothing else of ledgerlog. A time named
// "now" is a reading of the replica's monotonic clock.
//
// At each gateway:
//
//	admission.go    how many bytes of writes may be unanswered; start reading here
//	shares.go       how that limit is divided among tenants and gateways
//	fair.go         max-min fairness, for that limit and for every other
//	refusals.go     how soon a client hears of a refusal
//	spacing.go      how long to gather a batch (the primary uses this too)
//
// At the primary:
//
//	window.go       how much may be proposed and not yet confirmed
//	lag.go          how long each follower needs to catch up
//	credit.go       how fast the log may grow, given that lag
//	overload.go     how much the log must leave to a replica that has been away
package flow

import (
	"cmp"
	"time"
)

// Tuning holds the time scales of admission control and flow control.
type Tuning struct {
	// Tick is the interval at which the controllers' Tick methods are called.
	Tick time.Duration

	// QueueDelayTarget is the longest queueing delay that [Admission] aims to allow.
	QueueDelayTarget time.Duration
	// OverloadHold is how long a replica counts as overloaded after it has refused a write.
	// A refused client backs off for a while, so refusals come in bursts.
	OverloadHold time.Duration
	// UsagePeriod is the time between a gateway's reports for [Shares].
	UsagePeriod time.Duration

	// PrecheckWait is the longest expected wait for which a write joins the duplicate pre-check.
	PrecheckWait time.Duration
	// PrecheckStall is how long one pre-check may run before the disk counts as stalled.
	PrecheckStall time.Duration

	// BatchOverdue is how long a gateway waits for an answer before it suspects that a batch was lost.
	BatchOverdue time.Duration
	// BatchLifetime is how long a gateway waits for an answer before it fails a batch.
	// It is also the deadline of a write whose caller gave none, or gave a later one.
	BatchLifetime time.Duration
	// QueueLifetime is how long a batch may wait at the primary, whatever its deadline. It is shorter than
	// BatchLifetime, so that a refusal reaches the gateway while the gateway still waits.
	QueueLifetime time.Duration
	// ReadLifetime is how long a read may wait to be started.
	ReadLifetime time.Duration

	// ForwardSpacing and EntrySpacing are the steps of [Spacing] for a gateway's batches
	// and for the primary's entries. They were tuned with the lab scenario "steady".
	ForwardSpacing, EntrySpacing time.Duration

	// WindowSpan is how long a full [Window] takes to be confirmed, unless the cluster is slow without any queue.
	WindowSpan time.Duration
	// MaxFollowerLag is the time to catch up at which [Credit] holds the spare, or [NoLagBound].
	MaxFollowerLag time.Duration
	// LeastSparePace is the bytes a second below which writes wait for no spare. Zero means [MinSparePace].
	LeastSparePace float64

	// MaxTickGap is the longest gap between two ticks that counts as work, and not as a pause of the process.
	MaxTickGap time.Duration
}

// DefaultQueueDelayTarget leaves a caller with a deadline of one second time for a second attempt.
const DefaultQueueDelayTarget = 300 * time.Millisecond

// WithDefaults returns the tuning with a default for each field that is zero. The defaults are
// multiples of QueueDelayTarget. None depends on the election timeout, which is about failover only.
func (t Tuning) WithDefaults() Tuning {
	set := func(field *time.Duration, value time.Duration) { *field = cmp.Or(*field, value) }
	set(&t.Tick, 10*time.Millisecond)
	set(&t.QueueDelayTarget, DefaultQueueDelayTarget)
	target := t.QueueDelayTarget

	set(&t.OverloadHold, time.Second)
	set(&t.UsagePeriod, 2*t.Tick)
	set(&t.PrecheckWait, target/3)
	set(&t.PrecheckStall, target*2/3)
	set(&t.BatchOverdue, target*8/3)
	set(&t.BatchLifetime, target*20/3)
	set(&t.QueueLifetime, target*4)
	set(&t.ReadLifetime, target*4)
	set(&t.ForwardSpacing, 80*time.Microsecond)
	set(&t.EntrySpacing, 150*time.Microsecond)

	set(&t.WindowSpan, target*8/3)
	set(&t.MaxFollowerLag, DefaultMaxFollowerLag)

	set(&t.MaxTickGap, target*4/3)
	return t
}
