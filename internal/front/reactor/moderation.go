package reactor

import "time"

// A thread that watches thousands of sockets would be woken for nearly every packet, and a wake-up costs both
// ends more than a small call does. So such a thread uses interrupt moderation, as network cards do: while
// packets keep coming, it looks for work at fixed intervals, and nothing wakes it in between.
const (
	napPerSocket = 200 * time.Nanosecond
	minNap       = 100 * time.Microsecond // so a thread with under 500 sockets delays nothing
	maxNap       = 500 * time.Microsecond
)

// forever is the timeout of a sleep that has none.
const forever time.Duration = -1

// A moderator decides how an idle thread waits.
type moderator struct {
	napping  bool      // work has been arriving more often than once in a nap
	wokeAt   time.Time // when the last wait ended
	calledAt time.Time // when a socket or a task last ended a sleep
}

// wait returns when there may be work, or else soon after a timeout, unless the thread has long had no work.
func (m *moderator) wait(t *Thread, began time.Time, timeout time.Duration) {
	nap := min(time.Duration(t.kernel.watched())*napPerSocket, maxNap)
	if m.napping {
		t.setAsleep(false)
		t.kernel.nap(nap - began.Sub(m.wokeAt))
		t.kernel.poll()
		m.wokeAt, m.napping = time.Now(), t.hasTasks() && nap >= minNap
		return
	}
	if began.Sub(m.calledAt) > dormantAfter {
		timeout = forever
	}
	called := t.kernel.sleep(timeout, func() { t.setAsleep(false) }) // the tasks that the sockets add need no wake-up
	m.wokeAt = time.Now()
	if called {
		m.calledAt = m.wokeAt
	}
	m.napping = called && nap >= minNap && m.wokeAt.Sub(began) < nap/2
}

func (t *Thread) setAsleep(asleep bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asleep = asleep
}

func (t *Thread) hasTasks() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.tasks) > 0
}
