package checker

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// checkCalls checks every call against the gathered log, and then checks that every position has an
// origin.
func (c *checker) checkCalls() error {
	err := each(c, c.blocks(recording.CallsBlock), func(w *worker, b recording.Block) error {
		seenBefore := c.seenBefore(b.Trace.Machine)
		skew := c.skew(b.Trace.Machine, c.journal.Machine)
		return w.Calls(b, func(call *recording.Call) {
			c.checkDuringOutage(w, call, skew)
			if call.NoSpace {
				c.checkRefusalForSpace(w, call, skew)
			}
			if call.Expired {
				c.checkExpiredID(w, call)
			} else if call.InDoubt {
				c.checkIDInDoubt(w, call)
			}
			if call.Kind == recording.Write {
				c.checkWrite(w, call, seenBefore(call.Sent))
			} else if call.Status == recording.Answered && call.Kind != recording.ReadCut {
				c.checkRead(w, call.Sent, call.ReadAt, seenBefore(call.Sent))
				if call.Kind == recording.Lookup && !call.Found {
					c.checkAbsence(call)
				} else if call.Kept {
					c.checkKeptReceipt(call)
				}
			}
		})
	})
	if err != nil {
		return err
	}
	return c.eachCell(c.checkOrigin)
}

// checkWrite checks a write's answer, and attributes positions to the call. The argument seen is the
// highest position that was seen before the call was sent.
func (c *checker) checkWrite(w *worker, call *recording.Call, seen uint64) {
	switch {
	case call.Status == recording.Refused:
		return
	case call.Status == recording.Answered && call.Outcome == recording.IDConflict:
		c.checkConflict(w, call)
	case call.Status == recording.Answered && !call.Duplicate && call.Position <= seen:
		c.fail(writesInRealTime, "%s was sent at %s, after position %d was seen, and took position %d", c.name(call.Subject), c.formatTime(call.Sent), seen, call.Position)
	}
	c.attribute(call, seen)
}

// checkConflict checks that the id really was first used with another body.
func (c *checker) checkConflict(w *worker, call *recording.Call) {
	w.checked[receiptsMatch]++
	first := call.Record()
	first.Body = recording.Original + recording.Changed - call.Body
	held := cell(c.cells.load(call.Position))
	first.Outcome = max(held.outcome(), recording.Applied)
	unseen := held == 0 && c.possible(first)
	if unseen && call.Position <= c.meta.Preloaded {
		return
	}
	// If the position expired before any witness saw it, the recording is incomplete. The check still
	// fails, but under the rule that blames the recording.
	if unseen && call.Position > c.meta.Before && call.Position < c.oldest.Load() {
		c.fail(recordIsComplete, "a conflict at %s names position %d, which expired before any witness saw it", c.formatTime(call.Done), call.Position)
		return
	}
	// The recording is also incomplete if the readers lagged and there is no final log.
	if unseen && len(c.finals) == 0 {
		c.fail(recordIsComplete, "a conflict at %s names position %d, which no witness saw", c.formatTime(call.Done), call.Position)
		return
	}
	if (held^cellOf(first))&(facts|known) != 0 {
		c.fail(receiptsMatch, "a conflict at %s implies that %v", c.formatTime(call.Done), contradiction{c, call.Position, cellOf(first), held})
	}
}

// checkBatches checks that the operations which a batch itself executed ran in the batch's order.
func (c *checker) checkBatches() error {
	if !slices.ContainsFunc(c.workers, func(w *worker) bool { return w.batched }) {
		return nil
	}
	return each(c, c.blocks(recording.CallsBlock), func(w *worker, b recording.Block) error {
		seenBefore := c.seenBefore(b.Trace.Machine)
		var highest uint64 // the highest position that the batch has filled so far
		return w.Calls(b, func(call *recording.Call) {
			if !call.Follows {
				highest = 0
			}
			if call.Kind != recording.Write {
				return
			}
			position := c.filledBy(call, seenBefore(call.Sent))
			if position != 0 && highest != 0 {
				w.checked[batchesKeepOrder]++
				if position <= highest {
					c.fail(batchesKeepOrder, "a batch sent at %s ran %s at position %d, but an earlier operation at %d", c.formatTime(call.Sent), c.name(call.Subject), position, highest)
				}
			}
			highest = max(highest, position)
		})
	})
}

func (c *checker) checkRead(w *worker, sent int64, at, seen uint64) {
	w.checked[readsInRealTime]++
	if at < seen {
		c.fail(readsInRealTime, "a read sent at %s, after position %d was seen, was answered as of %d", c.formatTime(sent), seen, at)
	}
}

// checkAbsence checks a look-up that found nothing. Expiry is no excuse.
func (c *checker) checkAbsence(call *recording.Call) {
	c.eachPosition(call.Subject, func(position uint64) {
		if position <= call.ReadAt {
			c.fail(lookupsMatch, "a look-up as of position %d, at %s, missed %s at %d", call.ReadAt, c.formatTime(call.Done), c.name(call.Subject), position)
		}
	})
}

// seenBy returns the highest position that any witness may have seen by a time, allowing for clock
// skew.
func (c *checker) seenBy(time int64) (highest uint64) {
	for _, f := range c.frontiers {
		highest = max(highest, f.before(time+int64(c.meta.Skew)))
	}
	return highest
}
