package node

import "sync"

// A loop is an event loop without a goroutine of its own, in the style of flat combining. It runs
// events one at a time, in the order in which they were added. A goroutine that adds an event to
// an idle loop runs the loop itself. A goroutine that finds the loop busy leaves its event to the
// one that is running it. A turn is one batch of events, followed by endTurn.
//
// The purpose is to avoid waking threads. A commit passes through the loop about six times, and
// each pass takes a few microseconds. Waking a thread takes ten times as long, and sometimes far
// longer on a virtual machine.
type loop struct {
	endTurn   func() bool // runs after each batch of events; returns false to stop the loop
	afterTurn func()      // runs after the loop is released, so it may overlap the next turn
	closed    chan struct{}

	mu       sync.Mutex
	events   []func() // waiting for the next turn
	spare    []func() // an empty slice to reuse for events
	running  bool     // some goroutine is responsible for running the loop
	isClosed bool     // close has been called
}

// newLoop returns a loop that only queues events until run is first called.
func newLoop(endTurn func() bool, afterTurn func()) *loop {
	return &loop{endTurn: endTurn, afterTurn: afterTurn, closed: make(chan struct{}), running: true}
}

// put adds an event, and runs one turn on the caller's goroutine if the loop was idle. It returns
// false if the loop is closed, in which case the event never runs.
func (l *loop) put(event func()) bool {
	taken, idle := l.add(event)
	// The caller has its own work to return to, so a new goroutine runs any further turns.
	if idle && l.turn() {
		go l.run()
	}
	return taken
}

// putAsync is like put, but never runs the loop on the caller's goroutine.
func (l *loop) putAsync(event func()) {
	if _, idle := l.add(event); idle {
		go l.run()
	}
}

// add queues an event. If the loop was idle, the caller must now run it.
func (l *loop) add(event func()) (taken, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed {
		return false, false
	}
	idle = !l.running
	l.events = append(l.events, event)
	l.running = true
	return true, idle
}

func (l *loop) run() {
	for l.turn() {
	}
}

// turn runs the queued events. If more have arrived meanwhile it returns true, and the caller
// must arrange for another turn.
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
		return false // running stays true, so that no other goroutine runs the loop
	}

	l.mu.Lock()
	more = len(l.events) > 0
	l.spare = events[:0]
	l.running = more
	l.mu.Unlock()
	l.afterTurn()
	return more
}

// close must be called after the last turn. It returns the events that were added too late to
// run.
func (l *loop) close() []func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = true
	close(l.closed)
	return l.events
}
