// Package flowcontrol is the client's flow control. It decides how much the client asks of a
// cluster, and when:
//
//   - [Batching] decides when a batch stops gathering calls and is sent.
//   - [ConcurrencyLimit] refuses, in the client, calls that an overloaded cluster would refuse.
//   - [RetryBudget] bounds how much is sent a second time.
//   - [Backlog] measures queueing delay, and refuses calls that would miss their deadlines.
//
// Each type is given samples and the time, and returns a decision. None reads a clock, draws
// a random number, starts a goroutine or does I/O. Only Backlog is safe for concurrent use.
//
// An "item" is one operation in a write, or one id in a read.
package flowcontrol

import (
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

const (
	// limitLifetime is how long a limit applies after the refusal that set it.
	limitLifetime = 250 * time.Millisecond
	// overloadMemory is how long an overload is assumed to last after the limit has expired.
	// The limit expires in order to test the cluster, so the overload is over only when
	// that test has brought no refusal for a while.
	overloadMemory = time.Second
)

// A ConcurrencyLimit is an adaptive limit on the items that await a response, in the style of
// AIMD. A refusal by the cluster cuts the limit to what the cluster had accepted, and each
// response raises the limit a little. Soon after the last refusal, the limit expires.
//
// The zero value sets no limit.
type ConcurrencyLimit struct {
	items   int            // the limit
	expires timing.Instant // zero if there has never been a refusal
}

// Decrease records a refusal that came while the cluster had accepted this many other items.
func (l *ConcurrencyLimit) Decrease(accepted int, now timing.Instant) {
	*l = ConcurrencyLimit{items: accepted, expires: now.Add(limitLifetime)}
}

// Increase raises the limit by an eighth of the items in a response, rounded up.
func (l *ConcurrencyLimit) Increase(answered int) { l.items += (answered + 7) / 8 }

// Allows reports whether this many items may await a response.
func (l *ConcurrencyLimit) Allows(items int, now timing.Instant) bool {
	return items <= l.items || now >= l.expires
}

// FullUntil returns when the limit expires, if the pending items leave no room for even one
// more. Otherwise it returns zero.
func (l *ConcurrencyLimit) FullUntil(pending int) timing.Instant {
	if pending >= l.items {
		return l.expires
	}
	return 0
}

// Overloaded reports whether there was a refusal so recently that the cluster is probably
// still overloaded.
func (l *ConcurrencyLimit) Overloaded(now timing.Instant) bool {
	return l.expires != 0 && now < l.expires.Add(overloadMemory)
}
