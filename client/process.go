package client

import (
	"runtime"
	"sync"

	"github.com/ledgerlog/ledgerlog/client/internal/balancer"
	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

// A process is the state that all the open clients of this process share.
//
// Usually there is one client, but there may be thousands. When the machine is short of CPU,
// they would all react at the same moment, and make the shortage worse. So they share limits on
// starting writers and on dialling, and they share what they learn of each replica.
type process struct {
	clock     timing.Clock
	writers   startLimiter
	balancers *balancer.Shared
	clients   int // how many are open; guarded by the lock of current
}

// current holds the process's state for as long as any client is open.
var current struct {
	sync.Mutex
	process *process
}

// joinProcess counts a new client, and returns the shared state.
func joinProcess() *process {
	current.Lock()
	defer current.Unlock()
	if current.process == nil {
		current.process = &process{
			clock:     timing.NewClock(),
			writers:   startLimiter{free: max(runtime.GOMAXPROCS(0)/4, 1)},
			balancers: balancer.NewShared(),
		}
	}
	current.process.clients++
	return current.process
}

// leave counts a closed client. When the last client leaves, the shared state is forgotten.
func (p *process) leave() {
	current.Lock()
	defer current.Unlock()
	p.clients--
	if p.clients == 0 {
		current.process = nil
	}
}

// A startLimiter bounds the goroutines that have been started and have not yet begun to run.
// So it starts goroutines no faster than the scheduler runs them. A goroutine that has begun
// no longer counts, even if it then blocks.
//
// If every call started its client's writer at once, a process that is short of CPU would fill
// its run queue with writers, and the callers would wait behind them all. With the limiter, the
// writers wait in its queue, and meanwhile each client's calls gather into one request.
type startLimiter struct {
	mu      sync.Mutex
	free    int      // how many more goroutines may be started now
	waiting []func() // oldest first
}

// start runs f in a new goroutine, now or later. It never blocks.
func (l *startLimiter) start(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free == 0 {
		l.waiting = append(l.waiting, f)
		return
	}
	l.free--
	go l.run(f)
}

// run hands this goroutine's turn to the next that waits, and then calls f.
func (l *startLimiter) run(f func()) {
	l.mu.Lock()
	if len(l.waiting) == 0 {
		l.free++
	} else {
		go l.run(l.waiting[0])
		l.waiting[0] = nil
		l.waiting = l.waiting[1:]
	}
	l.mu.Unlock()
	f()
}
