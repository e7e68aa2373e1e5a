package gateway

import (
	"cmp"
	"time"
)

// OldestWait returns how long ago the oldest unanswered batch was sent, or arrived if it has not
// been sent. It returns zero only if there is no such batch. A copy that replaces a lost attempt does not
// restart the wait, or resending would hide a primary that loses batches or answers.
func (g *Gateway) OldestWait(now time.Duration) time.Duration {
	if len(g.batches) == 0 {
		return 0
	}
	b := g.batches[0]
	return max(now-max(cmp.Or(b.lostSentAt, b.SentAt), b.arrivedAt), time.Nanosecond)
}

// WaitSinceOvertaken is [Gateway.OldestWait], but runs at most from the sending of the latest batch that has committed.
func (g *Gateway) WaitSinceOvertaken(now time.Duration) time.Duration {
	return min(g.OldestWait(now), max(now-g.committedSentAt, time.Nanosecond))
}
