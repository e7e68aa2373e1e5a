package load

import (
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/recording"
)

const (
	// lookahead is how far ahead a pacer takes its calls. It is much shorter than leadTime, so a
	// change of the load comes before the calls that it affects are taken.
	lookahead = 2 * time.Millisecond
	// maxQueuedCalls is a few seconds of one pacer's calls. A pacer that falls so far behind stops
	// the dispatcher, and so delays the other pacers.
	maxQueuedCalls = 1 << 19
)

// A dispatcher walks the schedule once for all the pacers of a process, and queues each call for
// the pacer that owns the call's connection. It has no goroutine: a pacer that has sent all its
// calls advances the schedule for all the pacers.
type dispatcher struct {
	pacerOf []int // by connection; -1 where another process sends

	mutex    sync.Mutex
	schedule *schedule
	queues   [][]scheduledCall // by pacer
}

// A scheduledCall is a call that has not been sent yet.
type scheduledCall struct {
	due        time.Duration
	subject    uint64
	connection int32
	kind       recording.CallKind
	body       recording.Body
	retry      bool
	waits      bool // the call is batched with its connection's next write
}

// take returns a pacer's next calls, and reuses the memory of the calls that the pacer has already
// sent. The result includes all the pacer's calls that are due by until, unless some queue is full.
func (d *dispatcher) take(pacer int, spent []scheduledCall, until time.Duration) (queue []scheduledCall) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s, fullest := d.schedule, 0
	for _, queue := range d.queues {
		fullest = max(fullest, len(queue))
	}
	for s.due <= float64(until) && fullest < maxQueuedCalls {
		due, connection := s.advance()
		if to := d.pacerOf[connection]; to >= 0 {
			call := s.call()
			d.queues[to] = append(d.queues[to], scheduledCall{due, call.Subject, int32(connection), call.Kind, call.Body, call.Retry, s.waits() && connection < int(s.connections)})
			fullest = max(fullest, len(d.queues[to]))
		}
	}
	queue, d.queues[pacer] = d.queues[pacer], spent[:0]
	return queue
}

func (d *dispatcher) change(step Step) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.schedule.change(step)
}
