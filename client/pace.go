package client

import "time"

// A busy link has about as many requests of one verb under way as it has lanes. One
// that is far from the quorum has more, and so sends as often as a near one does.
const (
	leastLanes, mostLanes = 8, 32
	laneTime              = 600 * time.Microsecond
)

func lanesFor(quickest time.Duration) int {
	return min(max(int(quickest/laneTime), leastLanes), mostLanes)
}

// worthSending is the size of a batch that costs more to execute than to deliver.
const worthSending = 32

// plenty is a batch that gains nothing by growing. Under overload it doesn't wait for its share
// of a long queue: a refusal would come that much later, and strike that many more calls.
const plenty = 256

// wants reports whether a batch should leave now, rather than gather more calls.
//
// It needs no timer. While few requests are under way, a call leaves at once.
// Beyond that, a batch leaves when it holds its share of all that is under way, which
// comes about as calls arrive or as answers do. So whatever the rate, requests
// leave evenly, one for each lane in a round trip, and a call waits on average for
// half of that gap. A plain window would let them bunch up
// behind the answers, and then hold calls for most of a round trip.
//
// Behind a backlog, a small batch waits for the answer to the last. The later the
// answers, the fewer the requests, so a crowd of quiet clients settles at the number
// that the cluster can take, and all their calls still go.
func (c *Client) wants(l *link, b *batch, now instant) bool {
	owed, sealed := &l.owed[b.verb], c.open[b.verb] != b
	if !sealed && owed.batches > 0 && b.count < worthSending && l.replica.byVerb[b.verb].delay(now) > 0 {
		return false
	}
	return sealed || owed.batches < l.lanes || b.count*l.lanes >= owed.items ||
		b.count >= plenty && c.throttles[b.verb].overloaded(now)
}
