package reactor

import "time"

// A helper is a second goroutine that steals a [Thread]'s tasks while the thread is behind, and sleeps otherwise.
//
// A second Thread would cost wake-ups at every load. A helper costs one for each backlog, so a front pays for its
// second processor only in a burst, or while its machine is slow. Journal: journal/the-tail-of-a-crowd.md.
//
// Tasks still begin in order. They have always had to bear running beside later ones: see [Thread.Leave].
// The thread's lock guards the fields.
type helper struct {
	allowed    bool
	working    bool      // a goroutine has been called, and has neither run out of tasks nor been dismissed
	dismissals int       // a goroutine that finds this changed after a task must end
	taskBegan  time.Time // zero unless a task is running
	goroutines Pool
}

// AllowHelper lets the thread use a second processor whenever it is behind.
func (t *Thread) AllowHelper() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.helper.allowed = true
}

// callHelperIfBehind begins each round. A thread is behind if it has as many tasks as a full poll brings, which take about a millisecond.
func (t *Thread) callHelperIfBehind() {
	if h := &t.helper; h.allowed && !h.working && len(t.tasks)-t.next >= eventsPerPoll {
		h.working = true
		h.goroutines.Go(t.help)
	}
}

// help runs tasks until there are none. It reads no sockets, so it need not stop at the end of a round.
func (t *Thread) help() {
	h := &t.helper
	t.mu.Lock()
	defer t.mu.Unlock()
	for dismissals := h.dismissals; t.next < len(t.tasks); {
		task := t.tasks[t.next]
		t.next++
		h.taskBegan = time.Now()
		t.mu.Unlock()
		task()
		t.mu.Lock()
		if h.dismissals != dismissals {
			return
		}
	}
	h.working, h.taskBegan = false, time.Time{}
}

// dismissAfter makes room for another goroutine, if the present one's task has run for some time.
func (h *helper) dismissAfter(limit time.Duration) {
	if !h.taskBegan.IsZero() && time.Since(h.taskBegan) >= limit {
		h.working, h.taskBegan = false, time.Time{}
		h.dismissals++
	}
}
