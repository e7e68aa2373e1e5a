package balancer

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	"github.com/ledgerlog/ledgerlog/internal/front/clientflow"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// trialInterval is the least time between a process's dials of an address that is down.
const trialInterval = 50 * time.Millisecond

// maxMeasurements bounds a process's concurrent measurements of one address. Each costs a handshake, and
// thousands at once would crowd out the handshakes that calls are waiting for.
const maxMeasurements = 16

// When the whole cluster pauses, each of a process's thousands of quiet clients suspects its own replica, and their
// handshakes would turn the pause into an overload. So they take turns to dial, as in TCP's slow start. A replica
// that is at fault loses 10,000 clients in four rounds of dials.
const (
	turnPeriod        = 500 * time.Millisecond
	turnsPerPeriod    = 16
	turnsPerDeparture = 8
)

// These errors stand for a dial that the circuit breaker has held back.
var (
	errHostDown    = errors.New("this process has just failed to reach it")
	errHostInDoubt = errors.New("this process has lost a connection to it, and another dial is under way")
)

// A host is what all the clients of a process know of one address: how late its responses are, and
// whether it is down. A quiet client can't tell a long queue from a frozen replica, but the clients
// beside it can. And one client's failed dial spares the others theirs.
//
// Clients may reach one address in different ways. So this knowledge can only delay a client,
// by a bounded time. A host is safe for concurrent use.
type host struct {
	clock      timing.Clock
	handshakes atomic.Int64                // that the replica has begun to answer
	arriving   atomic.Int64                // clients that have left another replica, and are dialling this one
	measuring  chan struct{}               // a semaphore of maxMeasurements
	measured   atomic.Pointer[measurement] // the latest, by the standard dialer
	users      int                         // guarded by the lock of hosts

	mu       sync.Mutex
	latency  [Verbs]clientflow.Latency
	answered [Verbs]timing.Instant // when the last response came
	// A circuit breaker. While fault is set, a dial is made only once in each trialInterval.
	fault     error
	nextTrial timing.Instant

	turns      int            // how many more clients may look for another replica
	turnsUntil timing.Instant // when turns starts over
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
		h = &host{clock: timing.NewClock(), measuring: make(chan struct{}, maxMeasurements)}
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
	h.answered[verb] = h.clock.Now()
	h.latency[verb].Observe(latency, h.answered[verb].Reading())
}

// queueAllowance returns the time to add to a timeout, for the longest queueing delay of any verb.
func (h *host) queueAllowance() (longest time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.clock.Now()
	for verb := range h.latency {
		allowance := 2 * h.latency[verb].QueueDelay(now.Reading())
		if now.Since(h.answered[verb]) >= maxQueueAllowance {
			allowance = min(allowance, maxQueueAllowance)
		}
		longest = max(longest, allowance)
	}
	return longest
}

// setFault records what has just happened to a connection to the address: nil if a dial succeeded.
func (h *host) setFault(fault error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fault = fault
	if fault == nil {
		h.nextTrial = 0
	}
}

// checkDial returns an error if the circuit breaker holds back a dial.
func (h *host) checkDial() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.clock.Now()
	if h.fault == nil || now < h.nextTrial {
		return h.fault
	}
	h.nextTrial = now.Add(trialInterval)
	return nil
}

// takeTurn reports whether one more client may dial other replicas because it suspects this one.
func (h *host) takeTurn() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now := h.clock.Now(); now >= h.turnsUntil {
		h.turns, h.turnsUntil = turnsPerPeriod, now.Add(turnPeriod)
	}
	if h.turns == 0 {
		return false
	}
	h.turns--
	return true
}

// noteDeparture records that a client which suspected this replica has found a better one.
func (h *host) noteDeparture() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turns += turnsPerDeparture
	h.turnsUntil = h.clock.Now().Add(turnPeriod)
}
