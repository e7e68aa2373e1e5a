package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Leader placement: every commit waits for the primary's round trip to a quorum, so the replica
// for which that round trip is shortest should be the primary.

// clearlyNearer reports whether round trip a is shorter than b by a wide margin.
// The margin keeps noise from moving the primary or the clients.
func clearlyNearer(a, b time.Duration) bool { return a+a/2+2*time.Millisecond < b }

// quorumDistance returns the part of the quorum round trip that is certainly distance. The rest
// may come from busy processors, and a replica that took over the work would be just as busy.
func (m *Monitor) quorumDistance(now time.Duration) time.Duration {
	return max(m.QuorumRTT(now)-2*m.jitter(now), 0)
}

// eligible reports whether a peer is reachable, and says that it could take over as primary.
func (m *Monitor) eligible(now time.Duration, slot vsr.Slot) bool {
	return m.Reachable(now, slot) && m.peers[slot].Eligible
}

// sound reports whether a peer is eligible, and its progress monitor has found no fault.
func (m *Monitor) sound(now time.Duration, slot vsr.Slot) bool {
	return m.eligible(now, slot) && m.peers[slot].Progress.Fault == status.NoFault
}

// betterPlaced reports whether a peer is clearly nearer to a quorum than this replica is, and has
// no more bad links to other members or to standbys.
func (m *Monitor) betterPlaced(now time.Duration, slot vsr.Slot) bool {
	peer := &m.peers[slot]
	asWellConnected := peer.BadLinks.Len() <= m.BadLinks(now).Len() && peer.Standbys.Len() >= m.ReachedStandbys(now).Len()
	return clearlyNearer(peer.QuorumRTT, m.quorumDistance(now)) && asWellConnected
}

// reachesMore reports whether a peer has fewer bad links to members than this replica has links that
// are down, or has as many and reaches more standbys. Members come first, so that the primary cannot go round in
// a circle. A link that is merely slow does not count against this replica, since any primary's may be full.
func (m *Monitor) reachesMore(now time.Duration, slot vsr.Slot) bool {
	up := m.membership.Slots().Where(func(other vsr.Slot) bool { return m.Reachable(now, other) && m.peers[other].Echo != 0 })
	peer, standbys := &m.peers[slot], m.membership.Standbys
	moreMembers := (m.otherMembers() &^ up).Len() - peer.BadLinks.Len()
	moreStandbys := (peer.Standbys & standbys).Len() - (up & standbys).Len()
	return up.Has(slot) && (moreMembers > 0 || moreMembers == 0 && moreStandbys > 0)
}

// ReachedStandbys returns the standbys with which this replica exchanges beacons.
func (m *Monitor) ReachedStandbys(now time.Duration) vsr.SlotSet {
	return m.membership.Standbys.Where(func(slot vsr.Slot) bool { return m.exchangesBeacons(now, slot) })
}

// BestSuccessor returns the sound follower that is nearest to a quorum, or this replica's
// own slot if there is none.
func (m *Monitor) BestSuccessor(now time.Duration) vsr.Slot {
	sound := m.otherMembers().Where(func(slot vsr.Slot) bool { return m.sound(now, slot) && m.peers[slot].Role == status.Follower })
	if sound == 0 {
		return m.config.Slot
	}
	return slices.MinFunc(slices.Collect(sound.All), m.compareCandidates)
}

// compareCandidates puts first the peer without a fault, and then the one that is clearly nearer to a quorum.
func (m *Monitor) compareCandidates(a, b vsr.Slot) int {
	x, y := &m.peers[a], &m.peers[b]
	order := cmp.Compare(x.Progress.Fault, y.Progress.Fault)
	if order == 0 && clearlyNearer(min(x.QuorumRTT, y.QuorumRTT), max(x.QuorumRTT, y.QuorumRTT)) {
		return cmp.Compare(x.QuorumRTT, y.QuorumRTT)
	}
	return order
}

// ElectionRank returns how many peers should stand for election before this replica. Those that
// are clearly nearer to a quorum go first, and lower slots break ties.
func (m *Monitor) ElectionRank(now time.Duration) (rank int) {
	ownRTT := m.QuorumRTT(now)
	for slot := range m.slots().All {
		p := &m.peers[slot]
		candidate := m.sound(now, slot) && p.Role != status.Primary
		winsTie := slot < m.config.Slot && !clearlyNearer(ownRTT, p.QuorumRTT)
		if candidate && (winsTie || clearlyNearer(p.QuorumRTT, ownRTT)) {
			rank++
		}
	}
	return rank
}
