package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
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
	*shared
	health      *health.Monitor
	flowControl *flowControl
	gateway     *gateway.Gateway

	awaited   bool
	waryUntil time.Duration
}

func (f *standIn) tick() {
	f.awaited = f.quorumAwaitsThisFollower()
	if f.awaited {
		f.probe("quorum waits for a follower that is behind")
		f.waryUntil = f.now + standInTime
	}
}

// quorumAwaitsThisFollower reports whether this voter lacks committed entries, and the running voters
// that keep up are too few for a quorum.
func (f *standIn) quorumAwaitsThisFollower() bool {
	s, behind := &f.state, f.flowControl.behind
	if !s.Voter || s.Leading || !f.lacksEntries() || !behind(s.Slot) {
		return false
	}
	level := s.Membership.Members.Where(func(slot vsr.Slot) bool {
		return f.health.Reachable(f.now, slot) && f.health.Peer(slot).Role.Votes() && !behind(slot)
	})
	return !s.Membership.HasQuorum(level)
}

// lacksEntries reports whether the primary has executed entries that this follower has yet to receive.
func (f *standIn) lacksEntries() bool {
	return f.state.Head.Index < f.health.Peer(f.state.Primary).Applied
}

// isFull reports whether this follower should take no more of a tenant's writes now. It takes few if it has lately
// held up the quorum. It also takes few of a flood while it has a backlog: the other gateways keep the
// cluster busy, and forwarding would use the processor time that this follower needs to catch up.
func (f *standIn) isFull(t flow.Tenant) bool {
	if f.state.Leading || f.gateway.UnansweredBytes() < standInBytes {
		return false
	}
	backlog := f.flowControl.lagging() || f.flowControl.behind(f.state.Slot) && f.lacksEntries()
	return f.now < f.waryUntil || backlog && f.gateway.Floods(t, f.state.Membership.Members.Len())
}
