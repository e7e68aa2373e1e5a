package node

import "sync"

// A loop runs events one at a time, but has no goroutine of its own. Whoever puts
// an event while the loop is idle runs it there and then; whoever finds it busy
// leaves the event to the goroutine that is running.
//
// A commit passes through the loop half a dozen times, and each pass takes a few
// microseconds. Waking a thread for it takes ten times as long, and on a virtual
// machine far longer now and then.
type loop struct {
	endTurn   func() bool // after each run of events; false stops the loop
	afterTurn func()      // may overlap the next turn
	closed    chan struct{}

	mu      sync.Mutex
	events  []func()
	spare   []func()
	running bool
	shut    bool
}

// newLoop returns a loop that holds its events until the first call of run.
func newLoop(endTurn func() bool, afterTurn func()) *loop {
	return &loop{endTurn: endTurn, afterTurn: afterTurn, closed: make(chan struct{}), running: true}
}

// put reports false if the loop is closed, and so will never run the event.
func (l *loop) put(event func()) bool {
	taken, idle := l.add(event)
	// The caller has work of its own to go back to, so it takes only one turn.
	if idle && l.turn() {
		go l.run()
	}
	return taken
}

// delegate is put for a caller that can't spare even that.
func (l *loop) delegate(event func()) {
	if _, idle := l.add(event); idle {
		go l.run()
	}
}

// add queues an event. If the loop was idle, the caller now holds it.
func (l *loop) add(event func()) (taken, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shut {
		return false, false
	}
	idle = !l.running
	l.events, l.running = append(l.events, event), true
	return true, idle
}

func (l *loop) run() {
	for l.turn() {
	}
}

// turn reports whether the caller still holds the loop, and must see to another.
func (l *loop) turn() (more bool) {
	defer crashOnPanic() // the turn may be running on the goroutine of an HTTP handler
	l.mu.Lock()
	events := l.events
	l.events = l.spare
	l.mu.Unlock()

	for _, event := range events {
		event()
	}
	clear(events)
	if !l.endTurn() {
		return false // and it stays marked as running, so that nobody else does
	}

	l.mu.Lock()
	more = len(l.events) > 0
	l.spare, l.running = events[:0], more
	l.mu.Unlock()
	l.afterTurn()
	return more
}

// close follows the last turn, and returns the events that came too late for it.
func (l *loop) close() []func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shut = true
	close(l.closed)
	return l.events
}
