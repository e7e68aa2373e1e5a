package balancer

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// When thousands of clients lose their connections at once, their TLS handshakes take seconds. A handshake
// that is given up has cost as much as one that ends, so impatient clients could keep the processors busy
// for ever. Hence a handshake has a timeout of its own, which backs off, and a client that has met a crowd
// makes no handshake for a while unless it must.

const (
	// After a dial, a quiet client waits for up to calmFactor times as long as the dial took, and at most
	// for maxCalm, before it dials without need. So a crowd returns to its preferred replicas at
	// about a tenth of the rate at which it left them.
	calmFactor = 20
	maxCalm    = time.Minute
	// crowdHandshakes is how many of a process's handshakes a replica must answer during a head start,
	// for a client to conclude that its dial only waits for its turn.
	crowdHandshakes = 4
	// arrivalsPerReplica is about how many handshakes a replica makes in a third of a head start. No other value was tried.
	arrivalsPerReplica = 100
	// maxUrgentHold is the longest that the circuit breaker holds back a client whose calls are waiting.
	maxUrgentHold = time.Second
)

// connect opens a connection to a replica, and takes in its first report. It takes the lock.
func (b *Balancer) connect(ctx context.Context, r *replica) (*connection, *pb.Health, error) {
	socket, err := b.openSocket(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	b.mu.Lock()
	timeout := min(DialTimeout<<min(r.failedHandshakes, 2), maxHandshakeTimeout)
	b.mu.Unlock()
	began := time.Now()
	bounded, cancel := r.host.withTimeoutUnlessQueued(ctx, timeout)
	defer cancel()
	conn, health, err := b.transport.handshake(bounded, socket, r.address, r.host, maxHandshakeTimeout)

	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case err == nil:
		r.failedHandshakes, r.turnedAway = 0, 0
		b.discover(r, health)
		b.setDegraded(r, health.GetDegraded())
	case ctx.Err() == nil && time.Since(began) > firstHeadStart: // a proxy for a dead replica fails sooner
		r.failedHandshakes++
	case ctx.Err() == nil:
		r.turnedAway++
	}
	return conn, health, err
}

// withTimeoutUnlessQueued is [context.WithTimeout] for a handshake. The timeout is waived if a crowd is then still moving to
// the replica, and the replica has been answering. A new handshake would only start again at the back of that queue.
func (h *host) withTimeoutUnlessQueued(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	handshakes := h.handshakes.Load()
	timer := time.AfterFunc(timeout, func() {
		if h.crowds() == 0 || h.handshakes.Load()-handshakes < crowdHandshakes {
			cancel()
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// openSocket dials a replica, if the circuit breaker allows. It takes the lock.
func (b *Balancer) openSocket(ctx context.Context, r *replica) (net.Conn, error) {
	if err := b.checkBreaker(r); err != nil {
		return nil, DialError(r.address, err)
	}
	bounded, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	socket, err := b.transport.dial(bounded, r.address)
	switch {
	case err == nil:
		r.host.setFault(nil)
	case bounded.Err() == nil: // a dial that timed out may only have been waiting for its turn
		r.host.setFault(errHostDown)
	}
	return socket, err
}

// checkBreaker asks the circuit breaker of a replica's address. A client that has never dialled the
// address, or has been held back for too long, dials in any case. It takes the lock.
func (b *Balancer) checkBreaker(r *replica) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.clock.Now()
	err := r.host.checkDial()
	if err == nil || !r.dialled || r.heldSince != 0 && now.Since(r.heldSince) > b.maxHold() {
		r.dialled, r.heldSince = true, 0
		return nil
	}
	r.heldSince = cmp.Or(r.heldSince, now)
	return err
}

// maxHold returns how long the failed dials of other clients may keep this client from dialling.
func (b *Balancer) maxHold() time.Duration {
	callsWait := !b.sender.QueueEmpty() || b.active != nil && b.active.requests > 0
	if callsWait && b.state != healthy {
		return maxUrgentHold
	}
	return abandonAfter
}

// calmDown records how long it took to connect to the replica of a new link.
func (b *Balancer) calmDown(took time.Duration, now timing.Instant) {
	if took > firstHeadStart {
		b.dialer.calmUntil = now.Add(timing.Backoff(0, calmFactor*took, maxCalm))
	}
}

// spreadCrowd moves to the front the first target to which the process is not already moving a crowd. The clients of
// a failed replica all prefer its neighbour, but every replica can make only so many handshakes a second.
// The caller must call done when it has finished dialling.
func spreadCrowd(targets []*replica, now timing.Instant) (done func()) {
	best := 0
	for i, r := range targets {
		if r.ejectedUntil <= now && !r.degraded && r.host.crowds() < targets[best].host.crowds() {
			best = i
		}
	}
	moveToFront(targets, best)
	return targets[0].host.joinCrowd()
}

// joinCrowd counts a client as moving to the replica, until it calls done.
func (h *host) joinCrowd() (done func()) {
	h.arriving.Add(1)
	return func() { h.arriving.Add(-1) }
}

// preferUncrowded moves to the front the first target to which no crowd is moving, and reports whether there is one.
func preferUncrowded(targets []*replica) bool {
	i := slices.IndexFunc(targets, func(r *replica) bool { return r.host.crowds() == 0 })
	if i >= 0 {
		moveToFront(targets, i)
	}
	return i >= 0
}

func moveToFront(targets []*replica, i int) {
	moved := targets[i]
	copy(targets[1:], targets[:i])
	targets[0] = moved
}

func (h *host) crowds() int64 { return h.arriving.Load() / arrivalsPerReplica }
