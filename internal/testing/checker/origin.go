package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/recording"
)

// Every position in the log must be attributed to a call of its own, which was sent before
// any witness had seen that position.
//
//   - A call that got a receipt accounts for the position in it, and no other. The
//     receipt may say "duplicate" even so, if the client sent the call twice.
//   - A call that ended unknown accounts for any one position.
//   - A call that was refused, or told of a conflict, accounts for none.
//
// Expiry does not change these rules. After an id expires, a new call may run the id again. A
// delayed copy of an old call may not, and neither may a retry that was sent within the duplicate
// window, whatever its caller was told.

// An inDoubtCall is a call of unknown outcome, for an operation that ran more than once.
type inDoubtCall struct {
	operation uint64
	body      recording.Body
	sent      int64
	seen      uint64 // the highest position that was seen before the call was sent
}

// attribute raises the origin of each position that the call could have filled. The call must not have
// been refused.
func (c *checker) attribute(w *worker, call *recording.Call, seen uint64) {
	ambiguous := call.Status == recording.Unknown && c.reruns[call.Subject] != nil
	if ambiguous {
		w.inDoubt = append(w.inDoubt, inDoubtCall{call.Subject, call.Body, call.Sent, seen})
	}
	c.eachPosition(call.Subject, func(position uint64) {
		held := cell(c.cells.load(position))
		if held == 0 || held.body() != call.Body {
			return
		}
		told := call.Status == recording.Answered && call.Outcome != recording.IDConflict && call.Position == position
		switch {
		case position <= seen:
			c.raiseOrigin(position, sent)
		case c.sentWithinWindow(call.Subject, call.Sent, position):
			c.raiseOrigin(position, sentInTime)
			c.contest(position)
		case told || call.Status == recording.Unknown && !ambiguous:
			if c.raiseOrigin(position, accounted) == accounted {
				c.contest(position)
			}
		case ambiguous:
			c.raiseOrigin(position, sentInTime)
			c.contest(position)
		default:
			c.raiseOrigin(position, sentInTime)
		}
	})
}

// startAllowance is how long a call may take to begin, after the time that is recorded for it.
const startAllowance = 250 * time.Millisecond

// sentWithinWindow reports whether an operation had run before a position, and was certainly still within
// the duplicate window when a call was sent.
func (c *checker) sentWithinWindow(operation uint64, sent int64, position uint64) bool {
	positions := c.reruns[operation]
	i := slices.Index(positions, position)
	return i > 0 && !c.retentionAllows(positions[i-1], c.momentOf(sent+int64(startAllowance), 0))
}

// raiseOrigin sets a position's origin unless the position has a better origin already. It returns the
// previous origin.
func (c *checker) raiseOrigin(position uint64, by origin) origin {
	for word := c.cells.at(position); ; {
		was := cell(word.Load())
		if was.origin() >= by || word.CompareAndSwap(uint64(was), uint64(was)&(1<<originShift-1)|uint64(by)<<originShift) {
			return was.origin()
		}
	}
}

func (c *checker) contest(position uint64) { c.contested.at(position / 64).Or(1 << (position % 64)) }

func (c *checker) isContested(position uint64) bool {
	return c.contested.load(position/64)>>(position%64)&1 == 1
}

// filledBy returns the position that this very call certainly filled, or zero.
func (c *checker) filledBy(call *recording.Call, seen uint64) uint64 {
	position := call.Position
	switch {
	case call.Status == recording.Refused || call.Outcome == recording.IDConflict:
		return 0
	case call.Status == recording.Answered && !call.Duplicate:
		return position
	case call.Status == recording.Unknown:
		position = c.somePosition(call.Subject)
	}
	held := cell(c.cells.load(position))
	if position <= seen || !held.hasBody(call.Body) || c.isContested(position) {
		return 0
	}
	return position
}

// attributeReruns matches in-doubt calls to positions greedily. Each call gets the first position that
// it could have filled and that no other call accounts for. No other matching accounts for more
// positions.
func (c *checker) attributeReruns() {
	var doubts []inDoubtCall
	for _, w := range c.workers {
		doubts, w.inDoubt = append(doubts, w.inDoubt...), nil
	}
	slices.SortFunc(doubts, func(a, b inDoubtCall) int { return cmp.Compare(a.seen, b.seen) })
	for _, d := range doubts {
		for _, position := range c.reruns[d.operation] {
			if c.sentWithinWindow(d.operation, d.sent, position) {
				continue
			}
			if held := cell(c.cells.load(position)); position > d.seen && held.hasBody(d.body) && held.origin() < accounted {
				c.raiseOrigin(position, accounted)
				break
			}
		}
	}
}

// checkOrigin checks that some call accounts for a position.
func (c *checker) checkOrigin(w *worker, position uint64, held cell) {
	if position <= max(c.meta.Preloaded, c.meta.Before) || held.body() == recording.Foreign && c.meta.Shared {
		return
	}
	w.checked[recordsWereSent]++
	w.checked[writesInRealTime]++
	w.checked[noStrayCopyRuns]++
	switch held.origin() {
	case unsent:
		c.fail(recordsWereSent, "position %d holds %s, which was refused or never sent", position, c.describe(held))
	case sent:
		c.fail(writesInRealTime, "position %d holds %s, which was sent only after that position or a later one was seen", position, c.describe(held))
	case sentInTime:
		c.fail(noStrayCopyRuns, "position %d, first seen at %s, holds %s, but every call for it was told otherwise, had run already, or was sent within the duplicate window; its positions are %v",
			position, c.formatTime(c.firstSeen(position)), c.describe(held), c.reruns[held.operation()])
	default:
	}
}

// firstSeen returns the approximate time at which a witness first saw this position or a later
// position.
func (c *checker) firstSeen(position uint64) int64 {
	first := c.latest
	for _, f := range c.frontiers {
		first = min(first, f.reaches(position))
	}
	return first
}
