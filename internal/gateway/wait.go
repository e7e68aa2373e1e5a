package gateway

import "time"

// OldestWait returns how long ago the oldest unanswered batch was sent, or arrived if it has not
// been sent. It returns zero only if there is no such batch.
func (g *Gateway) OldestWait(now time.Duration) time.Duration {
	if len(g.batches) == 0 {
		return 0
	}
	b := g.batches[0]
	return max(now-max(b.SentAt, b.arrivedAt), time.Nanosecond)
}

// WaitSinceOvertaken is [Gateway.OldestWait], but runs at most from the sending of the latest batch that has committed.
func (g *Gateway) WaitSinceOvertaken(now time.Duration) time.Duration {
	return min(g.OldestWait(now), max(now-g.committedSentAt, time.Nanosecond))
}
