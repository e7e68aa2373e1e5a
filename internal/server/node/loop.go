package node

import (
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/stagetrace"
)

// A loop is an event loop without a goroutine of its own, in the style of flat combining. It runs
// events one at a time, in the order in which they were added. A goroutine that adds an event to
// an idle loop may run the loop itself. Whatever is left is scheduled on the node's thread. A turn
// is one batch of events, followed by endTurn.
//
// The purpose is to avoid waking threads. A commit passes through the loop about six times, and
// each pass takes a few microseconds. Waking a thread takes ten times as long, and sometimes far
// longer on a virtual machine.
type loop struct {
	endTurn   func() bool // runs after each batch of events; returns false to stop the loop
	afterTurn func()      // runs after the loop is released, so it may overlap the next turn
	schedule  func()      // makes another goroutine call scheduledTurn
	closed    chan struct{}

	// deferUntil is set by endTurn. Before that time a deferrable event needs no turn of its own, because another turn is sure to come.
	deferUntil time.Time

	mu        sync.Mutex
	released  sync.Cond // signalled when running is cleared, or the loop is closed
	events    []func()  // waiting for the next turn
	spare     []func()  // an empty slice to reuse for events
	running   bool      // a turn is running, or the loop has not begun, or it has stopped
	scheduled bool      // scheduledTurn will be called
	isClosed  bool      // close has been called
}

// newLoop returns a loop that only queues events until begin is called. later runs a function on another goroutine.
func newLoop(endTurn func() bool, afterTurn func(), later func(func())) *loop {
	l := &loop{endTurn: endTurn, afterTurn: afterTurn, closed: make(chan struct{}), running: true}
	turn := l.scheduledTurn
	l.schedule = func() { later(turn) }
	l.released.L = &l.mu
	return l
}

func (l *loop) begin() {
	l.mu.Lock()
	l.running = false
	l.events = append(l.events, func() {})
	l.released.Broadcast()
	l.unlockAndSchedule()
}

// put adds an event, and runs one turn on the caller's goroutine if the loop was idle. It returns
// false if the loop is closed, in which case the event never runs.
func (l *loop) put(event func()) bool {
	if !l.lockAndAdd(event) {
		return false
	}
	l.turnAndUnlock()
	return true
}

// putQuietly is like put, but leaves the event for the next turn. The caller must soon call flush.
func (l *loop) putQuietly(event func()) bool {
	added := l.lockAndAdd(event)
	if added {
		l.mu.Unlock()
	}
	return added
}

// flush runs the waiting events on the caller's goroutine, if the loop is idle.
func (l *loop) flush() {
	l.mu.Lock()
	l.turnAndUnlock()
}

// putDeferrable is like put, but leaves the event for the next turn if that comes soon enough.
func (l *loop) putDeferrable(event func()) bool {
	if !l.lockAndAdd(event) {
		return false
	}
	if !l.running && time.Until(l.deferUntil) > 0 {
		l.mu.Unlock()
	} else {
		l.turnAndUnlock()
	}
	return true
}

// putAsync is like put, but never runs the loop on the caller's goroutine.
func (l *loop) putAsync(event func()) {
	if l.lockAndAdd(event) {
		l.unlockAndSchedule()
	}
}

// putBounded is like putAsync while fewer than limit events are waiting. Otherwise it applies
// backpressure: it returns once a turn has taken them, and runs that turn if nobody else does.
func (l *loop) putBounded(event func(), limit int) {
	if !l.lockAndAdd(event) {
		return
	}
	for len(l.events) >= limit && l.running && !l.isClosed {
		l.released.Wait()
	}
	if len(l.events) >= limit {
		l.turnAndUnlock()
	} else {
		l.unlockAndSchedule()
	}
}

// lockAndAdd queues an event, and returns with the lock held. If the loop is closed it does neither.
func (l *loop) lockAndAdd(event func()) bool {
	l.mu.Lock()
	if l.isClosed {
		l.mu.Unlock()
		return false
	}
	l.events = append(l.events, event)
	return true
}

// unlockAndSchedule makes sure that the waiting events will be run.
func (l *loop) unlockAndSchedule() {
	needed := len(l.events) > 0 && !l.running && !l.scheduled
	l.scheduled = l.scheduled || needed
	l.mu.Unlock()
	if needed {
		l.schedule()
	}
}

func (l *loop) scheduledTurn() {
	l.mu.Lock()
	l.scheduled = false
	l.turnAndUnlock()
}

// turnAndUnlock runs the waiting events, unless another turn is running.
func (l *loop) turnAndUnlock() {
	if l.running || len(l.events) == 0 {
		l.mu.Unlock()
		return
	}
	defer crashOnPanic() // the turn may be running on the goroutine of an HTTP handler
	events := l.events
	l.events, l.running = l.spare, true
	l.mu.Unlock()

	if stagetrace.On {
		defer stagetrace.EndTurn(stagetrace.Now())
	}
	for _, event := range events {
		event()
	}
	clear(events)
	if !l.endTurn() {
		return // running stays true, so that no other goroutine runs the loop
	}

	l.mu.Lock()
	l.spare, l.running = events[:0], false
	l.released.Broadcast()
	l.unlockAndSchedule()
	l.afterTurn()
}

// close must be called after the last turn. It returns the events that were added too late to
// run.
func (l *loop) close() []func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = true
	close(l.closed)
	l.released.Broadcast()
	return l.events
}
