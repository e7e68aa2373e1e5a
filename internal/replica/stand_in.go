package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// After a failure the quorum may need a follower that was too slow to keep up. Writes stop until
// that follower has caught up, and status has promised that this is brief. But the stop makes clients
// try other replicas, and their writes would take the follower's link and its processors. So such a
// stand-in first takes no clients, and then for a while takes only a few writes at a time.

const (
	// standInTime is for how long a stand-in stays wary after it has caught up. By then admission control
	// has seen the new quorum's pace.
	standInTime = 5 * time.Second
	// standInBytes is how much of its clients' writes may be unanswered meanwhile.
	standInBytes = 64 << 10
)

// A standIn notes whether the quorum waits for this follower to catch up.
type standIn struct {
	awaited   bool
	waryUntil time.Duration
}

func (r *Replica) tickStandIn() {
	r.standIn.awaited = r.quorumAwaitsThisFollower()
	if r.standIn.awaited {
		r.probe("quorum waits for a follower that is behind")
		r.standIn.waryUntil = r.now + standInTime
	}
}

// quorumAwaitsThisFollower reports whether this voter lacks committed entries, and the running voters
// that keep up are too few for a quorum.
func (r *Replica) quorumAwaitsThisFollower() bool {
	s, behind := &r.state, r.flowControl.behind
	if !s.Voter || s.Leading || !r.lacksEntries() || !behind(s.Slot) {
		return false
	}
	level := s.Membership.Members.Where(func(slot vsr.Slot) bool {
		return r.health.Reachable(r.now, slot) && r.health.Peer(slot).Role.Votes() && !behind(slot)
	})
	return !s.Membership.HasQuorum(level)
}

// lacksEntries reports whether the primary has executed entries that this follower has yet to receive.
func (r *Replica) lacksEntries() bool {
	return r.state.Head.Index < r.health.Peer(r.state.Primary).Applied
}

// standInIsFull reports whether this follower should take no more of a tenant's writes now. It takes few if it has lately
// held up the quorum. It also takes few of a flood while it has a backlog: the other gateways keep the
// cluster busy, and forwarding would use the processor time that this follower needs to catch up.
func (r *Replica) standInIsFull(t flow.Tenant) bool {
	if r.state.Leading || r.gateway.UnansweredBytes() < standInBytes {
		return false
	}
	backlog := r.flowControl.lagging() || r.flowControl.behind(r.state.Slot) && r.lacksEntries()
	return r.now < r.standIn.waryUntil || backlog && r.gateway.Floods(t, r.state.Membership.Members.Len())
}
