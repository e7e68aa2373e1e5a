package history

import "time"

// spaceSlack is how long replicas may take to notice that a quorum has room again.
const spaceSlack = 2 * time.Second

// mustHaveRoom reports whether some quorum had no excuse, not even disks of limited size.
func (c *checker) mustHaveRoom(e *era) bool {
	strict := *e
	strict.impaired |= e.limited
	return c.mustCommit(&strict)
}

// judgeRefusalForSpace checks that too few replicas may have had room for a write. So one
// small disk must not stop the others.
func (c *checker) judgeRefusalForSpace(w *worker, call *Call, skew int64) {
	w.checked[spaceWasShort]++
	roomy, ok := containing(c.outages.roomy, call.Sent, skew+int64(spaceSlack))
	if ok && call.Done+skew < roomy.to {
		c.fail(spaceWasShort, "%s was refused for want of space at %s, though a quorum had had room since %s",
			c.name(call.Subject), c.when(call.Done), c.when(roomy.from))
	}
}
