package load

import (
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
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
	rota    rota

	mutex    sync.Mutex
	schedule *schedule
	queues   [][]scheduledCall // by pacer
	resolves []scheduledCall   // that are not due yet, in order of time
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
		connection = d.rota.sender(connection, due, s.number)
		for ; len(d.resolves) > 0 && d.resolves[0].due <= due; d.resolves = d.resolves[1:] {
			to := d.pacerOf[d.resolves[0].connection]
			d.queues[to] = append(d.queues[to], d.resolves[0])
		}
		if to := d.pacerOf[connection]; to >= 0 {
			call := s.call()
			d.queues[to] = append(d.queues[to], scheduledCall{due, call.Subject, int32(connection), call.Kind, call.Body, call.Retry, s.waits() && connection < int(s.connections)})
			fullest = max(fullest, len(d.queues[to]))
			if call.Kind == recording.Write && s.script.Kind(call.Subject) == recording.Hold {
				d.resolveLater(&call, due, connection)
			}
		}
	}
	queue, d.queues[pacer] = d.queues[pacer], spent[:0]
	return queue
}

// resolveLater schedules the adjustment and the resolves of a hold, on the hold's connection. A retry of the hold is followed by retries of those.
func (d *dispatcher) resolveLater(hold *recording.Call, due time.Duration, connection int) {
	script := d.schedule.script
	due += time.Duration(script.Shape.Payments.ResolveSeconds * float64(time.Second))
	add := func(sent bool, kind recording.Kind) {
		if sent {
			d.resolves = append(d.resolves, scheduledCall{due: due, subject: recording.Sequel(hold.Subject, kind), connection: int32(connection), retry: hold.Retry})
		}
	}
	post, void := script.Resolves(hold.Subject)
	add(script.IsAdjusted(hold.Subject), recording.Adjust)
	add(post, recording.Post)
	add(void, recording.Void)
}

func (d *dispatcher) change(step Step) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.schedule.change(step)
}

func (d *dispatcher) err() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.schedule.tooLate {
		return errLateChange
	}
	return nil
}
