package balancer

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// An expiry is what a connection's responses say about horizons, which a cluster needs before version 5.
type expiry struct {
	horizons []pastHorizon // from the latest response that listed them, oldest first
	position uint64        // of the log, in the latest response
	heardAt  time.Time     // when that response arrived
	keepsAll bool          // the replica last said that no horizon expires
	keepsIDs bool          // see Link.KeepsIDs
}

// KeepsIDs reports whether the replica has said that its cluster is at version 5 or later.
func (l *Link) KeepsIDs() bool { return l.conn.keepsIDs }

// A pastHorizon is a position at or after which the duplicate window has begun since some time.
type pastHorizon struct {
	position uint64
	since    time.Time
}

// observeHorizons takes in what a response that has just arrived says of the log's end and of its expiry.
func (e *expiry) observeHorizons(response *pb.StreamResponse) {
	now := time.Now()
	e.position, e.heardAt = response.GetPosition(), now
	if health := response.GetHealth(); health != nil {
		e.keepsAll, e.keepsIDs = health.GetKeepsAllHistory(), health.GetKeepsIds()
	}
	listed := response.GetPastHorizons()
	if len(listed) == 0 {
		if response.GetFailure().GetReason() == pb.Reason_REASON_STALE {
			// A replica of an earlier build tells only its present horizon.
			e.horizons = []pastHorizon{{position: response.GetHorizon()}}
		}
		return
	}
	e.horizons = e.horizons[:0]
	for _, h := range listed {
		e.horizons = append(e.horizons, pastHorizon{h.GetHorizon(), now.Add(-time.Duration(h.GetAgeMicros()) * time.Microsecond)})
	}
}

// HorizonAt returns the latest horizon that the replica has vouched for as of a past instant, or zero.
func (b *Balancer) HorizonAt(l *Link, at timing.Instant) uint64 {
	for _, h := range slices.Backward(l.conn.horizons) {
		if b.clock.At(h.since) <= at {
			return h.position
		}
	}
	return 0
}

// Position returns a position that the log had reached when the link's latest response was sent.
func (l *Link) Position() uint64 { return l.conn.position }

// positionLifetime is how long a position is taken to stay within the duplicate window. It is the shortest retain_age.
const positionLifetime = time.Second

// RefreshPosition pings a link if [Link.Position] is so old that it may have expired. The failure
// detector waits for that response as for the response to a request.
func (b *Balancer) RefreshPosition(l *Link) {
	if l.refreshing || l.conn.keepsAll || time.Since(l.conn.heardAt) < positionLifetime {
		return
	}
	now := b.clock.Now()
	b.beginWait(l, now)
	l.refreshing = true
	b.ping(l, now)
	b.timer.WakeBy(now.Add(b.tolerableSilence(l, now)))
}

// Refreshing reports whether the replica has been silent since [Balancer.RefreshPosition] pinged it.
func (l *Link) Refreshing() bool { return l.refreshing }
