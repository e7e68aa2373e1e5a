package sim

import (
	"iter"
	"time"
)

// A queue is a discrete-event scheduler: it holds the simulated time and a heap of future events.
// Events at the same instant run in the order in which they were scheduled.
type queue struct {
	now    time.Duration
	events []event
	serial uint64
	stops  []func() // one for each task
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.serial < o.serial }

// after schedules do.
func (q *queue) after(delay time.Duration, do func()) {
	q.serial++
	q.events = append(q.events, event{q.now + delay, q.serial, do})
	heap := q.events
	for i := len(heap) - 1; i > 0 && heap[i].before(&heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i], heap[(i-1)/2] = heap[(i-1)/2], heap[i]
	}
}

// next runs the earliest event.
func (q *queue) next() {
	first, last := q.events[0], len(q.events)-1
	q.events[0], q.events[last] = q.events[last], event{}
	heap := q.events[:last]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < last && heap[child+1].before(&heap[child]) {
			child++
		}
		if child >= last || !heap[child].before(&heap[i]) {
			break
		}
		heap[i], heap[child], i = heap[child], heap[i], child
	}
	q.events, q.now = heap, first.at
	first.do()
}

// runUntil runs events until done holds, and reports false if that takes longer
// than limit.
func (q *queue) runUntil(limit time.Duration, done func() bool) bool {
	expired := false
	q.after(limit, func() { expired = true })
	for !done() {
		if expired {
			return false
		}
		q.next()
	}
	return true
}

func (q *queue) runFor(span time.Duration) { q.runUntil(span, func() bool { return false }) }

// A task is a sequence of steps written as straight-line code, such as "wipe a disk, wait until it
// is seated again, and wipe the next". A task runs as a coroutine of the queue, so only one thing
// runs at a time.
type task struct {
	q     *queue
	yield func(time.Duration) bool
}

// cancelled is the panic value that unwinds a task which was stopped while it slept.
type cancelled struct{}

func (q *queue) spawn(run func(*task)) {
	resume, stop := iter.Pull(func(yield func(time.Duration) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (cancelled{}) {
				panic(asViolation(cause))
			}
		}()
		run(&task{q, yield})
	})
	q.stops = append(q.stops, stop)
	var step func()
	step = func() {
		if delay, more := resume(); more {
			q.after(delay, step)
		}
	}
	q.after(0, step)
}

// stopTasks ends every task where it stands.
func (q *queue) stopTasks() {
	for _, stop := range q.stops {
		stop()
	}
	q.stops = nil
}

func (t *task) sleep(span time.Duration) {
	if !t.yield(span) {
		panic(cancelled{})
	}
}

// await sleeps until done holds, and reports false if limit passes first.
func (t *task) await(limit time.Duration, done func() bool) bool {
	for deadline := t.q.now + limit; !done(); t.sleep(tick / 2) {
		if t.q.now >= deadline {
			return false
		}
	}
	return true
}
