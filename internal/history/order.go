package history

import "slices"

// judgeCalls holds every call against what the whole history shows.
func (c *checker) judgeCalls() error {
	err := each(c, c.blocks(callsBlock), func(w *worker, b block) error {
		seenBefore := c.seenBefore(b.trace.Machine)
		skew := c.skew(b.trace.Machine, c.journal.machine)
		return w.calls(b, func(call *Call) {
			c.judgeDuringOutage(w, call, skew)
			if call.NoSpace {
				c.judgeRefusalForSpace(w, call, skew)
			}
			if call.Kind == Write {
				c.judgeWrite(w, call, seenBefore(call.Sent))
			} else if call.Status == Answered {
				c.judgeRead(w, call.Sent, call.ReadAt, seenBefore(call.Sent))
				if call.Kind == Lookup && !call.Found {
					c.judgeAbsence(call)
				}
			}
		})
	})
	if err != nil {
		return err
	}
	c.accountForReruns()
	return c.eachCell(c.judgeOrigin)
}

// judgeWrite checks a write's answer, and notes what the call can account for.
func (c *checker) judgeWrite(w *worker, call *Call, seen uint64) {
	switch {
	case call.Status == Refused:
		return
	case call.Status == Answered && call.Outcome == IDConflict:
		c.judgeConflict(w, call)
	case call.Status == Answered && !call.Duplicate && call.Position <= seen:
		c.fail(writesInRealTime, "%s was sent at %s, after position %d was seen, and took position %d", c.name(call.Subject), c.when(call.Sent), seen, call.Position)
	}
	c.account(w, call, seen)
}

// judgeConflict checks that the id really was first used with another body.
func (c *checker) judgeConflict(w *worker, call *Call) {
	w.checked[receiptsMatch]++
	first := call.record()
	first.Body = Original + Changed - call.Body
	held := cell(c.cells.load(call.Position))
	first.Outcome = max(held.outcome(), Applied)
	if held == 0 && c.possible(first) && call.Position <= c.meta.Preloaded {
		return
	}
	// If it expired unseen, the fault is the record's. The history fails all the same.
	if held == 0 && c.possible(first) && call.Position > c.meta.Before && call.Position < c.oldest.Load() {
		c.fail(recordIsComplete, "a conflict at %s names position %d, which expired before any witness saw it", c.when(call.Done), call.Position)
		return
	}
	// Likewise if the readers were behind, and no final log made up for that.
	if held == 0 && c.possible(first) && len(c.finals) == 0 {
		c.fail(recordIsComplete, "a conflict at %s names position %d, which no witness saw", c.when(call.Done), call.Position)
		return
	}
	if (held^cellOf(first))&(facts|known) != 0 {
		c.fail(receiptsMatch, "a conflict at %s implies that %v", c.when(call.Done), contradiction{c, call.Position, cellOf(first), held})
	}
}

// judgeBatches checks that what a batch itself executed, it executed in order.
//
// The guarantees make one exception. If a batch is sent twice, and an old id in it
// expires in between, that id runs after those which the first attempt committed.
// The second attempt then calls these duplicates, if it is answered.
func (c *checker) judgeBatches() error {
	if !slices.ContainsFunc(c.workers, func(w *worker) bool { return w.batched }) {
		return nil
	}
	return each(c, c.blocks(callsBlock), func(w *worker, b block) error {
		seenBefore := c.seenBefore(b.trace.Machine)
		var highest, highestNew uint64 // that the batch has filled so far; with an id that never ran before
		return w.calls(b, func(call *Call) {
			if !call.Follows {
				highest, highestNew = 0, 0
			}
			if call.Kind != Write {
				return
			}
			position, after := c.filledBy(call, seenBefore(call.Sent)), highest
			if call.Duplicate || call.Status == Unknown {
				after = highestNew
			}
			if position != 0 && after != 0 {
				w.checked[batchesKeepOrder]++
				if position <= after {
					c.fail(batchesKeepOrder, "a batch sent at %s ran %s at position %d, but an earlier operation at %d", c.when(call.Sent), c.name(call.Subject), position, after)
				}
			}
			highest = max(highest, position)
			if c.reruns[call.Subject] == nil || c.reruns[call.Subject][0] == position {
				highestNew = max(highestNew, position)
			}
		})
	})
}

func (c *checker) judgeRead(w *worker, sent int64, at, seen uint64) {
	w.checked[readsInRealTime]++
	if at < seen {
		c.fail(readsInRealTime, "a read sent at %s, after position %d was seen, was answered as of %d", c.when(sent), seen, at)
	}
}

func (c *checker) judgeAbsence(call *Call) {
	c.eachPosition(call.Subject, func(position uint64) {
		// Retention may have moved on while the answer was being prepared.
		if position <= call.ReadAt && !c.mayHaveExpired(position, c.momentOf(call.Done, call.ReadAt)) {
			c.fail(lookupsMatch, "a look-up as of position %d, at %s, missed %s at %d", call.ReadAt, c.when(call.Done), c.name(call.Subject), position)
		}
	})
}

// seenBy is the highest position that anyone may have seen by a time on any clock.
func (c *checker) seenBy(time int64) (highest uint64) {
	for _, f := range c.frontiers {
		highest = max(highest, f.before(time+int64(c.meta.Skew)))
	}
	return highest
}
