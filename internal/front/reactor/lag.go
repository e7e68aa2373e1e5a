package reactor

import (
	"sync/atomic"
	"time"
)

var origin = time.Now()

// A probe times one ring of a thread's bell, which waits in the kernel's queue behind the sockets that are ready.
type probe struct {
	sentAt  atomic.Int64 // in nanoseconds after origin; zero unless a ring is on its way
	lastLag atomic.Int64
}

func (p *probe) arrive() {
	if p.sentAt.Load() != 0 {
		p.lastLag.Store(int64(time.Since(origin)) - p.sentAt.Swap(0))
	}
}

// Lag returns about how long a packet waits until the thread reads it. Each call begins the next measurement,
// so Lag must be called regularly, from one goroutine.
func (t *Thread) Lag() time.Duration {
	now, last := int64(time.Since(origin)), t.probe.lastLag.Load()
	if sentAt := t.probe.sentAt.Load(); sentAt != 0 {
		return time.Duration(max(last, now-sentAt))
	}
	t.probe.sentAt.Store(now)
	t.kernel.wake()
	return time.Duration(last)
}
