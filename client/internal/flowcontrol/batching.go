package flowcontrol

import (
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

const (
	// A busy connection aims to have one request of each verb in flight for every
	// requestInterval of latency, within these bounds. So a client that is far from the
	// quorum sends as often as a near one. The steady scenario set these values: with four
	// requests in flight in place of eight, p99 rose by 1.7 ms (journal/paced-batching.md).
	minInFlight     = 8
	maxInFlight     = 32
	requestInterval = 600 * time.Microsecond

	// smallBatch is the size, in items, below which a batch costs more to deliver than to execute.
	smallBatch = 32
	// largeBatch is the size, in items, above which a batch gains nothing by growing.
	largeBatch = 256
)

// Batching is the adaptive batching policy of one connection. Like Nagle's algorithm it needs
// no timer: what is already in flight decides whether a batch is sent or gathers more calls.
//
// While few requests are in flight, a call is sent at once. Beyond the target number of
// requests, a batch is sent when it holds its share of all the items in flight, which comes
// about as calls arrive or as responses do. So at any rate of calls, requests leave at even
// intervals, and a call waits on average for half an interval. With a fixed window, requests
// would bunch up behind the responses, and calls would wait for most of a round trip.
type Batching struct {
	target int // requests of one verb that should be in flight
}

// A Batch describes a batch that is waiting to be sent.
type Batch struct {
	Items  int
	Sealed bool // it can take no more calls
}

// InFlight counts what one connection has sent of one verb, and not had a response to.
type InFlight struct {
	Batches int
	Items   int
}

// NewBatching returns the policy for a connection whose latency is not yet known.
func NewBatching() Batching { return Batching{target: minInFlight} }

// SetBaseLatency sets the target from the time that a request takes when there is no queue.
func (b *Batching) SetBaseLatency(latency time.Duration) {
	b.target = min(max(int(latency/requestInterval), minInFlight), maxInFlight)
}

// ShouldSend reports whether a batch should be sent now, rather than gather more calls.
// The other arguments are those of the batch's verb.
func (b *Batching) ShouldSend(batch Batch, inFlight InFlight, backlog *Backlog, limit *ConcurrencyLimit, now timing.Instant) bool {
	switch {
	case batch.Sealed:
		return true
	case inFlight.Batches > 0 && batch.Items < smallBatch && backlog.Delay(now) > 0:
		// Backpressure: while responses are late, a small batch waits for the response to the
		// last request. The later the responses, the fewer the requests. So many quiet clients
		// settle at the rate of requests that the cluster can take, and all their calls are sent.
		return false
	case inFlight.Batches < b.target || batch.Items*b.target >= inFlight.Items:
		return true
	}
	// Under overload, a large batch doesn't wait to reach its share of a long queue.
	// Its refusal would come that much later, and fail that many more calls.
	return batch.Items >= largeBatch && limit.Overloaded(now)
}
