package balancer

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

const (
	// unmeasured is the round trip of a replica that has not been measured, which ranks it last.
	unmeasured = time.Hour
	// A replica is in the same site as the nearest if its round trip is at most a quarter
	// longer, plus sameSiteMargin.
	sameSiteMargin = 700 * time.Microsecond

	// The back-off of a replica's ejections. It starts over when the last ejection has been
	// over for forgetEjectionsAfter.
	firstEjection        = 2 * time.Second
	maxEjection          = 30 * time.Second
	forgetEjectionsAfter = time.Minute

	// maxDegradedGap is the longest time between two looks at a replica that is degraded.
	maxDegradedGap = time.Minute
)

var errRetired = errors.New("the cluster no longer has a replica at this address")

// A replica is what one Balancer knows of one address.
type replica struct {
	address   string
	host      *host         // what the whole process knows of the address
	rank      int           // the index in Balancer.ranked
	roundTrip time.Duration // the shortest that was measured, or unmeasured
	degraded  bool          // it has said that its disk or link is slower than its peers'
	lastError error         // why the last dial failed, or nil
	watched   bool          // watchDegraded is running

	failedHandshakes int            // slow failures since the last success, for the back-off
	turnedAway       int            // the same for quick failures, as from a replica that sheds load
	dialled          bool           // at least once
	failures         int            // dials in a row that have failed, for the back-off
	rejections       int            // dials that were rejected since a replica last accepted the client here
	rejection        error          // the latest of those
	heldSince        timing.Instant // since when the circuit breaker has held back every dial, or zero

	slot      uint32 // as the replica last reported it
	slotKnown bool
	isFront   bool
	site      string
	siteKnown bool // the server at the address has itself said its site, and whether it is a front
	learned   bool // the address was announced by the cluster, and not given by the application
	retired   bool // the cluster no longer has a replica at this address

	// Outlier ejection: the client avoids a replica that has just failed it, and for longer
	// each time, so that it doesn't flap between a faulty replica and a healthy one. An ejected
	// replica is still dialled, after the others, when the active link is at fault.
	ejections    int            // recent ones, for the back-off
	ejectedAt    timing.Instant // when the latest began
	ejectedUntil timing.Instant
}

func newReplica(address string) *replica {
	return &replica{address: address, host: acquireHost(address), roundTrip: unmeasured}
}

// rejectsClient reports whether only an operator could make the replica usable.
func (r *replica) rejectsClient() bool {
	return errors.Is(r.lastError, ErrDenied) || errors.Is(r.lastError, ErrWrongLog)
}

// gaveReason reports whether the last dial reached the replica, and learned why it can't be used.
func (r *replica) gaveReason() bool {
	_, remote := errors.AsType[*RemoteError](r.lastError)
	return remote || r.rejectsClient()
}

// eject ejects a replica that was at fault, for longer than the last time.
func (r *replica) eject(now timing.Instant) {
	if now.Since(r.ejectedUntil) > forgetEjectionsAfter {
		r.ejections = 0
	}
	r.ejectFor(timing.Backoff(r.ejections, firstEjection, maxEjection), now)
	r.ejections++
}

// ejectFor ejects a replica for at least d, and leaves its back-off as it is. It is for
// a fault that may not have been the replica's.
func (r *replica) ejectFor(d time.Duration, now timing.Instant) {
	r.ejectedAt = now
	r.ejectedUntil = max(r.ejectedUntil, now.Add(d))
}

// ejectedSince returns when the replica was last ejected, or zero if it is not ejected now.
func (r *replica) ejectedSince(now timing.Instant) timing.Instant {
	if r.ejectedUntil > now {
		return r.ejectedAt
	}
	return 0
}

// shuffle fixes the order among equally near replicas. The order is random for each client,
// which spreads the load. It never changes, which restores the spread when a replica comes back.
func shuffle(replicas []*replica) {
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
}

// rankReplicas orders replicas by site, nearest first, and within a site as they are given.
// Degraded and retired replicas come after all the others.
func rankReplicas(replicas []*replica) []*replica {
	var ranked []*replica
	for rest := slices.Clone(replicas); len(rest) > 0; {
		nearest := slices.MinFunc(rest, func(x, y *replica) int { return cmp.Compare(x.roundTrip, y.roundTrip) }).roundTrip
		rest = slices.DeleteFunc(rest, func(r *replica) bool {
			sameSite := r.roundTrip <= nearest+nearest/4+sameSiteMargin
			if sameSite {
				ranked = append(ranked, r)
			}
			return sameSite
		})
	}
	last := slices.DeleteFunc(slices.Clone(ranked), func(r *replica) bool { return !r.degraded && !r.retired })
	return append(slices.DeleteFunc(ranked, func(r *replica) bool { return r.degraded || r.retired }), last...)
}

// rerank ranks the replicas again, and reports whether their order has changed.
func (b *Balancer) rerank() (changed bool) {
	before := b.ranked
	b.ranked = b.preferFronts(rankReplicas(b.replicas))
	for i, r := range b.ranked {
		r.rank = i
	}
	return !slices.Equal(before, b.ranked)
}

// updateRanks ranks the replicas again, and wakes the dialer if a better one may have appeared.
func (b *Balancer) updateRanks() {
	if b.rerank() && b.state == healthy {
		b.wakeDialer()
	}
}

// setDegraded records whether a replica says that it is degraded.
func (b *Balancer) setDegraded(r *replica, degraded bool) {
	if r.degraded == degraded {
		return
	}
	r.degraded = degraded
	b.updateRanks()
	if degraded && !r.watched {
		r.watched = true
		go b.watchDegraded(r)
	}
}

// watchDegraded asks a degraded replica for its health, at growing intervals, until the replica has
// recovered. The client has left that replica, and would not otherwise hear of its recovery.
func (b *Balancer) watchDegraded(r *replica) {
	for looks := 1; ; looks++ {
		timing.Sleep(b.ctx, timing.Backoff(looks, firstMeasurementGap, maxDegradedGap))
		b.mu.Lock()
		watched := r.degraded && b.ctx.Err() == nil
		r.watched = watched
		ask := !r.retired && !b.hasLinkTo(r)
		b.mu.Unlock()
		if !watched {
			return
		}
		if !ask {
			continue
		}
		if conn, _, err := b.connect(b.ctx, r); err == nil {
			conn.close()
		}
	}
}

func (b *Balancer) hasLinkTo(r *replica) bool {
	return b.active != nil && b.active.replica == r || b.spare != nil && b.spare.replica == r
}
