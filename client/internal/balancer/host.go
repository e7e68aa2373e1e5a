package balancer

import (
	"errors"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	"github.com/ledgerlog/ledgerlog/internal/clientflow"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// trialInterval is the least time between a process's dials of an address that is down.
const trialInterval = 50 * time.Millisecond

// errHostDown stands for the failure of a dial that the circuit breaker has spared.
var errHostDown = errors.New("this process has just failed to reach it")

// A host is what all the clients of a process know of one address: how late its responses are, and
// whether it is down. A quiet client can't tell a long queue from a frozen replica, but the clients
// beside it can. And one client's failed dial spares the others theirs.
//
// Clients may reach one address in different ways. So this knowledge can only delay a client,
// by a bounded time. A host is safe for concurrent use.
type host struct {
	clock timing.Clock
	users int // guarded by the lock of hosts

	mu      sync.Mutex
	latency [Verbs]clientflow.Latency
	// A circuit breaker. While the address is down, a dial is made only once in each trialInterval.
	down      bool
	nextTrial timing.Instant
}

// hosts holds each address for as long as a client that knows it is open.
var hosts = struct {
	sync.Mutex
	byAddress map[string]*host
}{byAddress: map[string]*host{}}

func acquireHost(address string) *host {
	hosts.Lock()
	defer hosts.Unlock()
	h := hosts.byAddress[address]
	if h == nil {
		h = &host{clock: timing.NewClock()}
		hosts.byAddress[address] = h
	}
	h.users++
	return h
}

func releaseHost(address string) {
	hosts.Lock()
	defer hosts.Unlock()
	h := hosts.byAddress[address]
	h.users--
	if h.users == 0 {
		delete(hosts.byAddress, address)
	}
}

// observe records the latency of one request.
func (h *host) observe(verb pb.Verb, latency time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.latency[verb].Observe(latency, h.clock.Now().Reading())
}

// queueDelay returns the longest queueing delay of any verb.
func (h *host) queueDelay() (delay time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.clock.Now().Reading()
	for verb := range h.latency {
		delay = max(delay, h.latency[verb].QueueDelay(now))
	}
	return delay
}

// setDown records whether the address has just refused or closed a connection, or has taken one.
func (h *host) setDown(down bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.down = down
}

// mayDial reports whether the circuit breaker lets a dial through.
func (h *host) mayDial() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.down {
		return true
	}
	now := h.clock.Now()
	if now < h.nextTrial {
		return false
	}
	h.nextTrial = now.Add(trialInterval)
	return true
}
