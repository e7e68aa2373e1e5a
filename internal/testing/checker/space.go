package checker

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// spaceSlack is how long replicas may take to notice that a quorum has room again.
const spaceSlack = 2 * time.Second

// mustHaveRoom reports whether some quorum was healthy and had no disk of limited size.
func (c *checker) mustHaveRoom(e *epoch) bool {
	strict := *e
	strict.impaired |= e.limited
	return c.mustCommit(&strict)
}

// checkRefusalForSpace checks that a write was refused for lack of space only while no quorum
// certainly had room. In particular, one small disk must not stop the other replicas.
func (c *checker) checkRefusalForSpace(w *worker, call *recording.Call, skew int64) {
	w.checked[spaceWasShort]++
	roomy, ok := containing(c.outages.enoughSpace, call.Sent, skew+int64(spaceSlack))
	if ok && call.Done+skew < roomy.to {
		c.fail(spaceWasShort, "%s was refused for want of space at %s, though a quorum had had room since %s",
			c.name(call.Subject), c.formatTime(call.Done), c.formatTime(roomy.from))
	}
}
