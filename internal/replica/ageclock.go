package replica

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// ageClock is a clock that runs with the cluster's running time, but stops while execution or
// answers are stalled. The log's age, which decides when history expires, is measured by this clock.
//
// A primary that cannot execute, or whose receipts no peer confirms, keeps leading if no other replica
// can do better. It answers no write, so no client can retry one successfully. If history aged
// meanwhile, a write could expire before anybody had been told of it, and its retry would run again.
type ageClock struct {
	maxWait time.Duration // a longer wait for execution, or for an answer, is a stall
	elapsed time.Duration // never goes back, and only its differences have meaning

	running time.Duration // the running time at the last call of advance
	applied vsr.Index     // the last entry that had been executed then
	waited  time.Duration // how long the next entry has waited to be executed

	// Only an answer in time ends a stall of answers. A peer that confirms every entry too late makes progress, but helps no client.
	owesAnswers bool          // writes wait for an answer from this primary
	unanswered  time.Duration // how long writes have waited since the last answer that was in time
}

// advance takes in the running time, the last entry executed, and the last entry in the log.
func (s *ageClock) advance(running time.Duration, applied, head vsr.Index) {
	step := running - s.running
	if s.owesAnswers {
		allowed := max(s.maxWait-s.unanswered, 0)
		s.unanswered += step
		step = min(step, allowed)
	}
	if applied != s.applied || applied >= head {
		s.waited = 0
	}
	if applied < head {
		step = min(step, s.maxWait-s.waited)
		s.waited += step
	}
	s.running, s.applied = running, applied
	s.elapsed += step
}

// onAnswered notes that the primary has answered a write, and whether its gateway could still be waiting.
func (s *ageClock) onAnswered(inTime bool) {
	if inTime {
		s.unanswered = 0
	} else {
		s.unanswered = max(s.unanswered, s.maxWait)
	}
}

// answersStalled reports whether no write has been answered in time since writes last waited for too long.
func (s *ageClock) answersStalled() bool { return s.unanswered >= s.maxWait }

// A logAge extrapolates the log's age between entries. The log goes on ageing while it has a
// primary, even if nothing is written.
type logAge struct {
	head      vsr.Point     // the log's last entry, as of the last update
	headAge   time.Duration // the age in the log's last entry, as of the last update
	idleSince time.Duration // the age clock's reading from which the time since headAge is counted
	latest    atomic.Int64  // the result of the last update, in nanoseconds
}

// maxCarriedIdle bounds the idle time that a logAge still counts after an entry that did not count it, such as
// the first of a view. It must be well within the 10 s by which the hold on expiry lets a horizon lead the log.
const maxCarriedIdle = 5 * time.Second

// update returns the log's age, given its last entry, the age in that entry, and the age clock's reading.
func (a *logAge) update(head vsr.Point, headAge, reading time.Duration, hasPrimary bool) time.Duration {
	if headAge != a.headAge || !hasPrimary {
		a.headAge = headAge
		a.idleSince = reading
	}
	if head != a.head {
		a.head = head
		a.idleSince = max(a.idleSince, reading-maxCarriedIdle)
	}
	age := headAge + reading - a.idleSince
	a.latest.Store(int64(age))
	return age
}

// load returns the result of the last update. It may be called from any goroutine.
func (a *logAge) load() time.Duration { return time.Duration(a.latest.Load()) }
