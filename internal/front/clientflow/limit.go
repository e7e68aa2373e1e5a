// Package clientflow is the Go client's flow control. It decides how much the client asks of a
// cluster, and when:
//
//   - [ShouldSend] decides when a batch stops gathering calls and is sent.
//   - [ConcurrencyLimit] refuses, in the client, calls that an overloaded cluster would refuse.
//   - [Backlog] makes calls wait instead, while the cluster catches up after a pause or a slowdown.
//   - [HedgeTimer] decides when a request is sent to a second replica too.
//   - [RetryBudget] bounds how much is sent a second time.
//   - [Latency] tells a busy replica from a distant one.
//
// Each type is given samples and the time, and returns a decision. None reads a clock, draws
// a random number, starts a goroutine or does I/O, so the simulator runs them too. A time named
// "now" is a positive reading of a monotonic clock.
//
// An "item" is one operation in a write, or one id in a read.
package clientflow

import (
	"time"
)

const (
	// limitLifetime is how long a limit applies after the refusal that set it.
	limitLifetime = 250 * time.Millisecond
	// overloadMemory is how long an overload is assumed to last after the limit has expired.
	// The limit expires in order to test the cluster, so the overload is over only when
	// that test has brought no refusal for a while.
	overloadMemory = time.Second
)

// RefusalPause is the longest that a blocking call waits before it returns the client's own
// refusal. Such a refusal costs no round trip. Callers that try again at once would otherwise
// spin, and leave no processor for the goroutine that reads the responses.
const RefusalPause = 100 * time.Millisecond

// A ConcurrencyLimit is an adaptive limit on the items that await a response, in the style of
// AIMD. A refusal by the cluster cuts the limit to what the cluster had accepted, and each
// response raises the limit a little. Soon after the last refusal, the limit expires.
//
// The zero value sets no limit.
type ConcurrencyLimit struct {
	items   int           // the limit
	expires time.Duration // zero if there has never been a refusal
}

// Decrease records a refusal that came while the cluster had accepted this many other items.
func (l *ConcurrencyLimit) Decrease(accepted int, now time.Duration) {
	*l = ConcurrencyLimit{items: accepted, expires: now + limitLifetime}
}

// Increase raises the limit by an eighth of the items in a response, rounded up.
func (l *ConcurrencyLimit) Increase(answered int) { l.items += (answered + 7) / 8 }

// Allows reports whether this many items may await a response.
func (l *ConcurrencyLimit) Allows(items int, now time.Duration) bool {
	return items <= l.items || now >= l.expires
}

// FullUntil returns when the limit expires, if the pending items leave no room for even one
// more. Otherwise it returns zero.
func (l *ConcurrencyLimit) FullUntil(pending int) time.Duration {
	if pending >= l.items {
		return l.expires
	}
	return 0
}

// Overloaded reports whether there was a refusal so recently that the cluster is probably
// still overloaded.
func (l *ConcurrencyLimit) Overloaded(now time.Duration) bool {
	return l.expires != 0 && now < l.expires+overloadMemory
}

// A HurriedLimit is a concurrency limit for calls with short timeouts. A replica refuses what it could
// not answer in time, however idle it is. So the refusal of such a call says nothing about calls
// that have much longer, and must not hold them back.
type HurriedLimit struct {
	ConcurrencyLimit
	upTo time.Duration // the longest timeout to which the limit applies
}

// ApplyTo makes the limit cover calls with about this timeout, and returns the limit.
func (h *HurriedLimit) ApplyTo(timeout time.Duration) *ConcurrencyLimit {
	if timeout > h.upTo {
		h.ConcurrencyLimit = ConcurrencyLimit{}
	}
	h.upTo = timeout * 5 / 4
	return &h.ConcurrencyLimit
}

// Covers reports whether the limit applies to a call with this timeout.
func (h *HurriedLimit) Covers(timeout time.Duration) bool { return timeout <= h.upTo }

// Admits is [ConcurrencyLimit.Allows] for a call with this timeout.
func (h *HurriedLimit) Admits(items int, timeout, now time.Duration) bool {
	return !h.Covers(timeout) || h.Allows(items, now)
}
