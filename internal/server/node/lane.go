package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

const (
	// shortJob is about what it costs to hand a job to another thread and to get the result back.
	shortJob = 150 * time.Microsecond
	// Jobs of up to mediumJob are worth no hand-off either, while their lane is busy for less than one part in lightShare
	// of the time. The reference load has such jobs (journal/the-hops-of-a-commit.md).
	mediumJob  = 400 * time.Microsecond
	lightShare = 4
	// A job that takes longJob has probably waited for the disk. Preemption alone often costs one millisecond.
	longJob = 3 * time.Millisecond
	// maxSample bounds what one job adds to a mean. A gap between jobs may add twice as much.
	maxSample = time.Millisecond
)

// A lane is a bounded worker pool. It begins jobs in order, and passes each job's completion to the
// loop. Adding a job never blocks, so the loop and the lanes can feed each other without deadlock.
// The producers must bound how much they add.
//
// While a lane's recent jobs were short on average, and none was long, the node's thread runs them, because a hand-off
// would cost more than the job.
type lane struct {
	loop     *loop
	width    int // how many jobs may run at once
	slowJobs slowJobLog
	workers  *sync.WaitGroup // counts the running jobs of all lanes
	onThread func(func())    // runs short jobs; nil if the lane's jobs usually wait for the disk
	onPinned func(func())    // runs jobs while the lane is busy most of the time; nil unless the lane has width 1 and much data in its caches
	onWorker func(func())    // runs all other jobs
	idle     atomic.Bool     // the lane's priority is [work.Idle]

	mu      sync.Mutex
	waiting []work.Job
	running int
	mean    time.Duration // of the recent jobs, as a moving average
	meanGap time.Duration // between the recent jobs, likewise
	endedAt time.Time     // when the latest job ended
	longest time.Duration // of the recent jobs; it decays by a sixteenth with each job
	closed  bool
}

func (l *lane) put(job work.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed:
	case l.running == l.width:
		l.waiting = append(l.waiting, job)
	default:
		l.running++
		l.workers.Add(1)
		l.start(job)
	}
}

// suitsThread reports whether the node's thread should run the next job. The caller holds l.mu.
func (l *lane) suitsThread() bool {
	light := l.mean < mediumJob && lightShare*l.mean < l.mean+l.meanGap
	return l.onThread != nil && l.longest < longJob && (l.mean < shortJob || light)
}

// start hands a job to a goroutine. The caller holds l.mu.
func (l *lane) start(job work.Job) {
	if !l.suitsThread() {
		hand, pinned := l.onWorker, l.onPinned != nil && l.mean > l.meanGap
		if pinned {
			hand = l.onPinned
		}
		hand(func() {
			for job != nil {
				job = l.run(job, pinned)
			}
		})
		return
	}
	// The thread takes one job at a time, so that it reads its sockets in between.
	l.onThread(func() {
		if next := l.run(job, false); next != nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.start(next)
		}
	})
}

// run runs a job, and returns the job that takes its place, if any. It runs the loop itself only if no job is waiting.
// A pinned thread never does, since a turn may end a socket's coroutine, which Go forbids on such a thread.
func (l *lane) run(job work.Job, pinned bool) (next work.Job) {
	began := time.Now()
	idle := l.idle.Load()
	var then func()
	if idle {
		then = runIdle(job)
	} else {
		then = job()
	}
	took := time.Since(began)
	l.slowJobs.observe(began, took)

	l.mu.Lock()
	l.mean += (min(took, maxSample) - l.mean) / 16
	l.meanGap += (min(began.Sub(l.endedAt), 2*maxSample) - l.meanGap) / 16
	l.endedAt = began.Add(took)
	l.longest = max(min(took, 4*longJob), l.longest-l.longest/16)
	busy := len(l.waiting) > 0
	l.mu.Unlock()
	switch {
	case then == nil:
	case busy || pinned:
		l.loop.putAsync(then)
	default:
		l.loop.put(then)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.running--
		l.workers.Done()
		return nil
	}
	next, l.waiting[0] = l.waiting[0], nil
	l.waiting = l.waiting[1:]
	return next
}

// close drops the waiting jobs, and makes put drop later ones.
func (l *lane) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting, l.closed = nil, true
}
