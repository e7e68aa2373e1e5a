package gateway

import "time"

// OldestWait returns how long ago the oldest unanswered batch was sent, or arrived if it has not
// been sent. It returns zero only if there is no such batch.
//
// The wait runs at most from the sending of the latest batch that has committed. Once the primary finds a
// stream congested, its results overtake those that are still in that stream, and the route is no longer late.
func (g *Gateway) OldestWait(now time.Duration) time.Duration {
	if len(g.batches) == 0 {
		return 0
	}
	b := g.batches[0]
	return max(now-max(b.SentAt, b.arrivedAt, g.committedSentAt), time.Nanosecond)
}
