package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// ageClock measures the log's age, which decides when history expires. From cluster version 5 on, it simply runs with
// the cluster's running time. Before that version, expiry frees ids, so the clock stops while execution or answers are stalled.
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

// advanceAgeClock returns the age clock's reading as of now.
func (s *shared) advanceAgeClock() time.Duration {
	if c, running := &s.ageClock, s.clock.Running(); s.keepsIDs() {
		*c = ageClock{elapsed: c.elapsed + running - c.running, running: running}
	} else {
		c.maxWait = s.config.StallAfter
		c.advance(running, s.applied(), s.state.Head.Index)
	}
	return s.ageClock.elapsed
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

// noteStall ends each step. It tells the [ageClock] whether this replica is a primary that cannot yet answer
// some write, and resets the [stallProbe] once a stall is over.
func (s *sequencer) noteStall(diverged bool) {
	if !s.state.Leading || !s.historyAtRisk() {
		s.stall = stallProbe{}
	}
	stillStalled := s.ageClock.answersStalled() && (s.applied() < s.state.Head.Index || s.now < s.stall.activeTill)
	s.ageClock.owesAnswers = s.state.Leading && (diverged || s.crossCheck.WritesUnconfirmed() || stillStalled)
}
