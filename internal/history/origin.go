package history

import (
	"cmp"
	"slices"
)

// Every execution needs a call of its own to account for it, one that was sent
// before anyone had seen that position.
//
//   - A call that got a receipt accounts for the position in it, and no other. The
//     receipt may say "duplicate" even so, if the client sent the call twice.
//   - A call that ended unknown accounts for any one position.
//   - A call that was refused, or told of a conflict, accounts for none.
//
// Expiry changes nothing here. It lets a new call run an old id again. It doesn't
// let a stray copy of an old call do so, whose caller has been told what happened.

// A doubt is a call of unknown outcome, for an operation that ran more than once.
type doubt struct {
	operation uint64
	body      Body
	seen      uint64 // before it was sent
}

// account explains the positions that a call which was not refused could have filled.
func (c *checker) account(w *worker, call *Call, seen uint64) {
	ambiguous := call.Status == Unknown && c.reruns[call.Subject] != nil
	if ambiguous {
		w.doubts = append(w.doubts, doubt{call.Subject, call.Body, seen})
	}
	c.eachPosition(call.Subject, func(position uint64) {
		held := cell(c.cells.load(position))
		if held == 0 || held.body() != call.Body {
			return
		}
		told := call.Status == Answered && call.Outcome != IDConflict && call.Position == position
		switch {
		case position <= seen:
			c.explain(position, sent)
		case told || call.Status == Unknown && !ambiguous:
			if c.explain(position, accounted) == accounted {
				c.contest(position)
			}
		case ambiguous:
			c.explain(position, sentInTime)
			c.contest(position)
		default:
			c.explain(position, sentInTime)
		}
	})
}

// explain keeps the better of two origins, and returns the one that the position had.
func (c *checker) explain(position uint64, by origin) origin {
	for word := c.cells.at(position); ; {
		was := cell(word.Load())
		if was.origin() >= by || word.CompareAndSwap(uint64(was), uint64(was)&(1<<originShift-1)|uint64(by)<<originShift) {
			return was.origin()
		}
	}
}

func (c *checker) contest(position uint64) { c.contested.at(position / 64).Or(1 << (position % 64)) }

// filledBy returns the position that a call is sure to have filled itself, or zero.
func (c *checker) filledBy(call *Call, seen uint64) uint64 {
	position := call.Position
	switch {
	case call.Status == Refused || call.Outcome == IDConflict:
		return 0
	case call.Status == Answered && !call.Duplicate:
		return position
	case call.Status == Unknown:
		position = c.somePosition(call.Subject)
	}
	held := cell(c.cells.load(position))
	if position <= seen || held == 0 || held.body() != call.Body || c.contested.load(position/64)>>(position%64)&1 == 1 {
		return 0
	}
	return position
}

// accountForReruns gives each doubt the first position that it could have filled and
// that no other call has. No other choice would account for more.
func (c *checker) accountForReruns() {
	var doubts []doubt
	for _, w := range c.workers {
		doubts, w.doubts = append(doubts, w.doubts...), nil
	}
	slices.SortFunc(doubts, func(a, b doubt) int { return cmp.Compare(a.seen, b.seen) })
	for _, d := range doubts {
		for _, position := range c.reruns[d.operation] {
			if held := cell(c.cells.load(position)); position > d.seen && held != 0 && held.body() == d.body && held.origin() < accounted {
				c.explain(position, accounted)
				break
			}
		}
	}
}

// judgeOrigin checks that some call accounts for a position.
func (c *checker) judgeOrigin(w *worker, position uint64, held cell) {
	if position <= max(c.meta.Preloaded, c.meta.Before) || held.body() == Foreign && c.meta.Shared {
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
		c.fail(noStrayCopyRuns, "position %d, first seen at %s, holds %s, but every call for it was told otherwise, or had run already; its positions are %v",
			position, c.when(c.firstSeen(position)), c.describe(held), c.reruns[held.operation()])
	}
}

// firstSeen returns about when a position, or a later one, was first seen.
func (c *checker) firstSeen(position uint64) int64 {
	first := c.latest
	for _, f := range c.frontiers {
		first = min(first, f.reaches(position))
	}
	return first
}
