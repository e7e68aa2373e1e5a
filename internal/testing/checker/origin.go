package checker

import (
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// Every position in the log must be attributed to a call of its own, which was sent before
// any witness had seen that position.
//
//   - A call that got a receipt accounts for the position in it, and no other. The
//     receipt may say "duplicate" even so, if the client sent the call twice.
//   - A call that ended unknown accounts for any one position.
//   - A call that was refused, or told of a conflict, accounts for none.
//
// An id that has two positions has broken another rule already.

// attribute raises the origin of each position that the call could have filled. The call must not have
// been refused.
func (c *checker) attribute(call *recording.Call, seen uint64) {
	c.eachPosition(call.Subject, func(position uint64) {
		held := cell(c.cells.load(position))
		if held == 0 || held.body() != call.Body {
			return
		}
		told := call.Status == recording.Answered && call.Outcome != recording.IDConflict && call.Position == position
		switch {
		case position <= seen:
			c.raiseOrigin(position, sent)
		case told || call.Status == recording.Unknown:
			if c.raiseOrigin(position, accounted) == accounted {
				c.contest(position)
			}
		default:
			c.raiseOrigin(position, sentInTime)
		}
	})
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

// checkOrigin checks that some call accounts for a position.
func (c *checker) checkOrigin(w *worker, position uint64, held cell) {
	if position <= max(c.meta.Preloaded, c.meta.Before) || held.body() == recording.Foreign && c.meta.Shared {
		return
	}
	if held.body() != recording.Foreign && c.script.Kind(held.operation()) >= recording.Expiry {
		return // the cluster wrote it, and the replay judges it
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
		c.fail(noStrayCopyRuns, "position %d, first seen at %s, holds %s, but every call for it was told otherwise; its positions are %v",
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
