package reactor

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// longTask is how long a task may run before [Thread.Rescue] leaves it behind.
	longTask = time.Millisecond
	// yieldInterval keeps Go's monitor thread asleep. That thread takes a goroutine that has not been rescheduled
	// for 10 ms to be hogging, even if it sleeps in the kernel, and then polls every 20 µs for a while.
	yieldInterval = 7 * time.Millisecond
	// dormantAfter is how long a thread without work goes on waking up to yield. That costs less than stirring the monitor ten times a second.
	dormantAfter = 100 * time.Millisecond
)

// A Thread is a run-to-completion scheduler. One goroutine reads the thread's sockets, and runs
// short tasks in the order in which they were added.
//
// The purpose is to save context switches. Handing work to a sleeping goroutine wakes two or three
// threads, because Go's scheduler wakes one more to look for further work. A Thread sleeps in the
// kernel instead, so a packet or a task wakes exactly one, and a task that adds a task wakes none.
// journal/one-thread-for-the-commit-path.md has the measurements.
type Thread struct {
	kernel *waiter

	mu        sync.Mutex
	tasks     []func()
	next      int       // the first of tasks that has not begun
	roundEnd  int       // the first of tasks that waits for the sockets to be read; zero between rounds
	asleep    bool      // a new task must wake the goroutine
	taskBegan time.Time // zero unless a task is running
	runner    int       // counts the goroutines that have run the thread; all but the last must end
	closed    bool
	helper    helper

	probe probe // see [Thread.Lag]
}

// sleepers counts the open Threads. A goroutine that sleeps in the kernel keeps its processor
// from other goroutines, so GOMAXPROCS is raised by one for each.
var sleepers struct {
	sync.Mutex
	count int
}

func countSleepers(change int) {
	sleepers.Lock()
	defer sleepers.Unlock()
	sleepers.count += change
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + change)
}

// AddProcessors changes GOMAXPROCS for background work that will end. [Processors] does not count the change.
func AddProcessors(change int) { countSleepers(change) }

// Processors returns GOMAXPROCS, without the processors that were added for Threads.
func Processors() int {
	sleepers.Lock()
	defer sleepers.Unlock()
	return max(runtime.GOMAXPROCS(0)-sleepers.count, 1)
}

// NewThread starts a thread, which runs until it is closed.
func NewThread() (*Thread, error) {
	kernel, err := newWaiter()
	if err != nil {
		return nil, err
	}
	countSleepers(+1)
	t := &Thread{kernel: kernel}
	kernel.onBell = t.probe.arrive
	go t.run(0)
	return t, nil
}

// Go adds a task, and never blocks. The task should be short, and should seldom block.
// After Close, each task gets a goroutine.
func (t *Thread) Go(task func()) {
	t.mu.Lock()
	if t.closed {
		t.mu.Unlock()
		go task()
		return
	}
	t.tasks = append(t.tasks, task)
	wake := t.asleep
	t.asleep = false
	t.mu.Unlock()
	if wake {
		t.kernel.wake()
	}
}

// Rescue moves the thread to a new goroutine if a task has run for long. That task continues
// beside the later ones. If tasks can block, Rescue must be called regularly.
func (t *Thread) Rescue() { t.leaveAfter(longTask) }

// Leave moves the thread to a new goroutine now. A task calls it before it waits, or does much
// work. A call from any other goroutine does no harm.
func (t *Thread) Leave() { t.leaveAfter(0) }

func (t *Thread) leaveAfter(limit time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.taskBegan.IsZero() && time.Since(t.taskBegan) >= limit {
		t.taskBegan = time.Time{}
		t.runner++
		go t.run(t.runner)
	}
	t.helper.dismissAfter(limit)
}

// Close ends the thread once its tasks have run. Its sockets must have been closed.
func (t *Thread) Close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.kernel.wake()
	t.helper.goroutines.Close()
	countSleepers(-1)
}

func (t *Thread) run(runner int) {
	var waits moderator
	for yielded := time.Now(); ; {
		replaced, idle, closed := t.runTasks(runner)
		switch {
		case replaced:
			return
		case !idle:
			t.kernel.poll()
			continue
		case closed:
			t.kernel.close()
			return
		}
		now := time.Now()
		if now.Sub(yielded) >= yieldInterval {
			runtime.Gosched()
			yielded = now
		}
		waits.wait(t, now, yieldInterval-now.Sub(yielded))
	}
}

// runTasks runs the tasks that are waiting now. Later tasks wait until the sockets have been read.
func (t *Thread) runTasks(runner int) (replaced, idle, closed bool) {
	t.mu.Lock()
	t.asleep = false
	if t.roundEnd == 0 { // otherwise this goroutine takes over a round, which must not grow, or the sockets might never be read
		t.roundEnd = len(t.tasks)
		t.callHelperIfBehind()
	}
	for t.next < t.roundEnd {
		task := t.tasks[t.next]
		t.next++
		t.taskBegan = time.Now()
		t.mu.Unlock()
		task()
		t.mu.Lock()
		if t.runner != runner {
			t.mu.Unlock()
			return true, false, false
		}
	}
	defer t.mu.Unlock()
	t.tasks, t.next, t.roundEnd = slices.Delete(t.tasks, 0, t.next), 0, 0
	t.taskBegan = time.Time{}
	t.asleep = len(t.tasks) == 0
	return false, t.asleep, t.closed
}
