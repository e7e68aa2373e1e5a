package client

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A crowd is all the open clients of one process. Usually that is one. But there
// may be thousands, and whatever each does to help itself when the machine is short
// of time, all do at once, and make it shorter. So they take turns, and share what
// they learn of each replica.
type crowd struct {
	epoch   time.Time // the zero instant, which is long ago
	writers turnstile
	spares  *semaphore.Weighted // one for each client that is busy

	// These are guarded by present's lock.
	members int
	hosts   map[string]*host
}

// maxSpares bounds the busy clients' second connections, since a process may be short of files.
const maxSpares = 256

// A host is what a crowd has in common about one address.
type host struct {
	dials   [troubles]*dialQueue
	backlog backlog
	byVerb  [verbs]backlog // so that slow look-ups hold back no writes
}

var present struct {
	sync.Mutex
	crowd *crowd
}

// joinCrowd returns the process's crowd, and a replica for each address.
func joinCrowd(addresses []string) (*crowd, []*replica) {
	present.Lock()
	defer present.Unlock()
	if present.crowd == nil {
		present.crowd = &crowd{epoch: time.Now().Add(-time.Hour), spares: semaphore.NewWeighted(maxSpares), hosts: map[string]*host{}}
		present.crowd.writers.free = max(runtime.GOMAXPROCS(0)/4, 1)
	}
	all := present.crowd
	all.members++
	replicas := make([]*replica, len(addresses))
	for i, address := range addresses {
		if all.hosts[address] == nil {
			all.hosts[address] = &host{dials: newDialQueues()}
		}
		replicas[i] = &replica{address: address, host: all.hosts[address], distance: unmeasured}
	}
	return all, replicas
}

// leave forgets everything when the last client goes.
func (all *crowd) leave() {
	present.Lock()
	defer present.Unlock()
	all.members--
	if all.members == 0 {
		present.crowd = nil
	}
}

// A turnstile starts goroutines no faster than the scheduler runs them.
//
// If each call started its client's writer at once, a process that was short of time
// would fill its run queue with them, and the callers would wait behind them all. The
// backlog would then be the callers', where nothing can be done about it. Here it is
// the clients', and the calls of one that awaits its turn gather in one request.
type turnstile struct {
	mu      sync.Mutex
	free    int // how many more may be started and not yet running
	waiting []func()
}

// start never blocks, and nor does a goroutine that has started hold up any other.
func (t *turnstile) start(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free == 0 {
		t.waiting = append(t.waiting, f)
		return
	}
	t.free--
	go t.pass(f)
}

func (t *turnstile) pass(f func()) {
	t.mu.Lock()
	if len(t.waiting) == 0 {
		t.free++
	} else {
		go t.pass(t.waiting[0])
		t.waiting[0], t.waiting = nil, t.waiting[1:]
	}
	t.mu.Unlock()
	f()
}
