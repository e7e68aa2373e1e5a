package rebuild

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
)

// A ReadGate limits how many of a donor's reads are in the disk at once, like Linux's I/O scheduler Kyber. The other reads
// wait at the gate in order, so the log's writes and the replica's own reads find a short queue. The kernel's priorities cannot
// do that, because the queue of a virtual disk is in its host (journal/a-donor-keeps-the-disks-queue-short.md).
//
// A ReadGate blocks goroutines, so the simulator has none: the nil ReadGate limits nothing.
type ReadGate struct {
	Now func() time.Time // is called from several goroutines

	mu      sync.Mutex
	limit   rate.DepthLimit
	running int             // reads that have passed the gate, and not ended
	waiting []chan struct{} // each is closed when its read may begin
}

// do calls read, which returns the number of bytes that it has read, when its turn has come.
func (g *ReadGate) do(read func() (bytes int)) {
	if g == nil {
		read()
		return
	}
	turn := make(chan struct{})
	g.mu.Lock()
	g.waiting = append(g.waiting, turn)
	g.admit()
	g.mu.Unlock()
	<-turn

	began := g.Now()
	bytes := read()
	latency := g.Now().Sub(began)

	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) > 0 {
		g.limit.Observe(latency, bytes)
	}
	g.running--
	g.admit()
}

func (g *ReadGate) admit() {
	for len(g.waiting) > 0 && g.running < g.limit.Depth() {
		close(g.waiting[0])
		g.waiting = slices.Delete(g.waiting, 0, 1)
		g.running++
	}
}
