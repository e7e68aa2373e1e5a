package vsr

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// If both branches of a fork have begun eras, only the clocks have numbered those eras, so the numbers must not choose
// between the branches. Such branches are rivals. The starts of their eras prove that, even when both logs are trimmed.
//
// A replica copies nothing from a rival, and a roll call takes a rival's disk for a blank one. The call goes on
// only if a quorum of the members' disks hold the caller's branch. That branch is then the one that the cluster last went
// on with, unless more than f disks have gone back since. Otherwise the cluster stalls, and an operator chooses.
//
// Within the fault budget all commits are on one branch, so no log has a rival. But see weighUnprovenPeers.

// An eraPath is the way that a committed log has taken through the eras.
type eraPath struct {
	log    LogID
	commit Point
	head   View       // the view of the last entry, which need not have committed
	starts []EraStart // newest first
}

func eraPathOf(log LogID, commit, head Point, latest EraStarts, older ...EraStart) eraPath {
	l := eraPath{log: log, commit: commit, head: head.View}
	for _, start := range slices.Concat(latest[:], older) {
		if start.fitsBefore(commit) {
			l.starts = append(l.starts, start)
		}
	}
	slices.SortFunc(l.starts, func(a, b EraStart) int { return cmp.Compare(b.Era, a.Era) })
	return l
}

func (r *Replica) eraPath() eraPath {
	return eraPathOf(r.logID, r.log.committed.Point, r.log.head(), r.hardState.Eras, r.hardState.OlderEras.unpack()...)
}

// skips reports whether the log is known to have no entry of an era, although it has entries of a later era.
func (l eraPath) skips(era Era) bool {
	return slices.ContainsFunc(l.starts, func(s EraStart) bool { return s.AfterView.Era() < era && era < s.Era })
}

// excludes reports whether the log began an era without a committed entry.
func (l eraPath) excludes(committed Point) bool {
	return slices.ContainsFunc(l.starts, func(s EraStart) bool { return s.excludes(committed) })
}

// lacksEraOf reports whether another log has an era that this log has skipped, or has begun with another entry.
func (l eraPath) lacksEraOf(other eraPath) bool {
	if other.head.Era() > other.commit.View.Era() && l.excludes(other.commit) {
		return true // the era is not known to have committed, but it follows a commit that this log lacks
	}
	return l.skips(other.commit.View.Era()) || l.lacksAny(other.starts)
}

// lacksAny reports whether this log has skipped the era of any of some starts, or has begun that era with another entry.
// The starts are newest first. Lists may have thousands of starts, so it makes one pass over both.
func (l eraPath) lacksAny(starts []EraStart) bool {
	rest, earliestLeft := l.starts, Era(math.MaxUint64) // the earliest era that this log left for one later than theirs
	for _, theirs := range starts {
		for ; len(rest) > 0 && rest[0].Era > theirs.Era; rest = rest[1:] {
			earliestLeft = min(earliestLeft, rest[0].AfterView.Era())
		}
		sameEra := 0
		for sameEra < len(rest) && rest[sameEra].Era == theirs.Era {
			sameEra++
		}
		if earliestLeft < theirs.Era || slices.ContainsFunc(rest[:sameEra], theirs.conflicts) {
			return true
		}
	}
	return false
}

// rivals reports whether two logs have forked, and each has begun an era since.
func (l eraPath) rivals(other eraPath) bool {
	return l.log == other.log && (l.lacksEraOf(other) || other.lacksEraOf(l))
}

// trailsByAnEra reports whether a peer has committed an entry of a later era than this log has.
func (l eraPath) trailsByAnEra(peer peerLineage) bool {
	return l.log == peer.log && l.commit.View.Era() < peer.commit.View.Era()
}

// wentOnWithout reports whether this log began an era without some commit of another log. Rivals have each done so.
func (l eraPath) wentOnWithout(other eraPath) bool {
	return l.log == other.log && (l.excludes(other.commit) || l.rivals(other))
}

// branches is what a replica has lately heard of its peers' lineages, and what follows from that.
type branches struct {
	peers [MaxSlots]peerLineage

	shunned    SlotSet // see State.Shunned
	doubted    SlotSet // see State.Doubted
	objectsTo  SlotSet // see Poll.Objects
	withstands SlotSet // see Replica.withstands; includes objectsTo
	unproven   Era     // see State.UnprovenFrom

	objectors    SlotSet       // the peers that have lately objected to this replica's branch
	objectionEnd time.Duration // until when their objection counts
}

type peerLineage struct {
	eraPath
	history bool // see Report.History
	voter   bool
	members SlotSet
	until   time.Duration // until when this counts as recent
}

// objectionLasts is for how many election timeouts one [Poll.Objects] counts.
const objectionLasts = 3

// noteLineage takes in a report, whatever poll it answers.
func (r *Replica) noteLineage(from Sender, m Report) {
	theirs := eraPathOf(m.Log, m.Commit, m.Head, m.Eras, m.OlderEras.unpack()...)
	r.branches.peers[from.Slot] = peerLineage{theirs, m.History, from.Voter, m.Membership.Members, r.now + electionsFailAfter*r.tuning.Election}
	r.compareLineages()
	if own := r.eraPath(); own.rivals(theirs) {
		r.probe("peer holds a rival branch")
		r.Contradicted(from.Slot, fmt.Errorf("%w: the cluster's log and this disk's, which is committed through %v, have had different cold starts", ErrReplaced, own.commit))
	}
}

// noteBranchOfPoller keeps a rival in mind for as long as it polls with its history, since a voter does not poll.
// A primary resigns on an objection.
func (r *Replica) noteBranchOfPoller(from Sender, m Poll) {
	b := &r.branches
	if b.shunned.Has(from.Slot) && !from.Voter && !m.Blank {
		b.peers[from.Slot].until = r.now + electionsFailAfter*r.tuning.Election
	}
	if m.Objects && r.usesEras() {
		b.objectors, b.objectionEnd = b.objectors|SetOf(from.Slot), r.now+objectionLasts*r.tuning.Election
		if r.lead != nil {
			r.resign(r.slot, "a quorum of other disks hold writes that this log lacks")
		}
	}
}

// tickBranches lets what is no longer recent lapse.
func (r *Replica) tickBranches() {
	b := &r.branches
	if r.now >= b.objectionEnd {
		b.objectors = 0
	}
	if b.shunned|b.withstands != 0 || b.unproven != 0 {
		r.compareLineages()
	}
}

// peersWhose returns the peers whose recent lineages meet a condition.
func (r *Replica) peersWhose(holds func(peerLineage) bool) SlotSet {
	peers := &r.branches.peers
	return FirstSlots(MaxSlots).Where(func(slot Slot) bool { return r.now < peers[slot].until && holds(peers[slot]) })
}

func (r *Replica) compareLineages() {
	b, own := &r.branches, r.eraPath()
	b.shunned = r.peersWhose(func(peer peerLineage) bool { return r.shuns(own, peer.eraPath) || r.departed(peer) })
	b.objectsTo = r.peersWhose(func(peer peerLineage) bool { return r.objectsTo(own, peer.eraPath) })
	b.withstands = r.peersWhose(func(peer peerLineage) bool { return r.withstands(own, peer.eraPath) })
	b.unproven, b.doubted = r.unprovenFrom(own), 0
	if b.unproven != 0 {
		r.weighUnprovenPeers(own)
	}
}

// weighUnprovenPeers decides what to do during a cold start about peers that cannot show where they left this log's era.
// Their lists have a gap, which an earlier build or damage has left.
// Within the fault budget this replica has merely been away for long, and the cold start may need its disk.
func (r *Replica) weighUnprovenPeers(own eraPath) {
	b, later := &r.branches, r.peersWhose(own.trailsByAnEra)
	switch {
	case later&r.peersWhose(func(peer peerLineage) bool { return peer.voter }) != 0:
		// A quorum follows those peers, and needs nothing from this disk.
	case r.mayOutnumberRivals(own):
		b.doubted = later &^ b.shunned & r.peersWhose(func(peer peerLineage) bool { return len(peer.starts) >= len(EraStarts{}) })
		b.shunned |= b.doubted
	case !r.Membership().HasQuorum(later & r.peersWhose(func(peer peerLineage) bool { return peer.history })):
		b.unproven = 0 // if this disk's data were set aside, too few disks would have history
	}
}

// mayOutnumberRivals reports whether this log can have a rival, and a quorum of the members may hold its era.
func (r *Replica) mayOutnumberRivals(own eraPath) bool {
	era := own.commit.View.Era()
	elsewhere := r.peersWhose(func(peer peerLineage) bool { return !peer.history || peer.commit.View.Era() != era })
	return era > 0 && r.Membership().HasQuorum(^elsewhere)
}

// shuns reports whether this replica must not copy a peer's log. A replica that is blank, or from before
// the fork, must not add its disk to either of two rivals. So it copies neither, until it has a primary.
func (r *Replica) shuns(own, peer eraPath) bool {
	if own.rivals(peer) {
		return true
	}
	if primary := r.branches.peers[r.primaryOf(r.hardState.View)]; r.inTouch() {
		return r.lead == nil && r.now < primary.until && primary.rivals(peer)
	}
	return r.peersWhose(func(other peerLineage) bool { return other.rivals(peer) && !other.rivals(own) }) != 0
}

// lacksCommitsOf reports whether a peer's log has forked from this one, and also lacks commits of another log, which may
// be this one. If no start of an era proves the fork, only a primary that has outlasted a contradiction does. The logs
// that have not joined that primary then count as this branch's, since a report shows no more.
func (r *Replica) lacksCommitsOf(own, peer, other eraPath) bool {
	if peer.wentOnWithout(own) {
		return peer.wentOnWithout(other)
	}
	joined := func(l eraPath) bool { return l.head >= r.hardState.View && !r.log.has(l.commit) }
	return r.upstream.contradiction.outlasted && peer.log == own.log && other.log == own.log && joined(peer) && !joined(other)
}

// objectsTo reports whether a peer's log went on without commits that a quorum of this log's members still hold. The call that
// did so cannot have heard such a quorum, so the peer may be one of a second cluster on old disks. A voter
// elects instead, or else gives up its seat: see defendsBranch and giveWay.
func (r *Replica) objectsTo(own, peer eraPath) bool {
	if r.voter || !r.hardState.EverSeated || !r.lacksCommitsOf(own, peer, own) {
		return false
	}
	proven := peer.wentOnWithout(own)
	holders := r.peersWhose(func(other peerLineage) bool {
		return other.history && r.lacksCommitsOf(own, peer, other.eraPath) && (proven || r.reportedInThisView(other))
	})
	return r.Membership().HasQuorum(holders | SetOf(r.slot))
}

// reportedInThisView reports whether a lineage is surely newer than a primary that has outlasted a contradiction.
// An older one does not show that its sender has refused to join: that may be the last primary, which has failed.
func (r *Replica) reportedInThisView(peer peerLineage) bool {
	reported := peer.until - electionsFailAfter*r.tuning.Election
	return r.now-reported < contradictionTimeouts*r.tuning.Election
}

// withstands reports whether this replica must not give way to a peer, because it may yet come to object: the silent
// members would complete a quorum. If both branches have the same members, the peer's own quorum rules that out.
func (r *Replica) withstands(own, peer eraPath) bool {
	if r.voter || !r.hardState.EverSeated || !r.lacksCommitsOf(own, peer, own) {
		return false
	}
	elsewhere := r.peersWhose(func(other peerLineage) bool { return !other.history || !r.lacksCommitsOf(own, peer, other.eraPath) })
	return r.Membership().HasQuorum(^elsewhere)
}

// outnumbersRivals reports whether a quorum of the members have answered with this log's branch, and no rival has
// a quorum of its own. It is true if no rival has answered.
func (r *Replica) outnumbersRivals(reports *peerReports) bool {
	peers, rivals := &r.branches.peers, reports.where(func(report peerReport) bool { return report.shunned })
	for rival := range rivals.All {
		holders := reports.where(r.hasOwnHistory).Where(func(slot Slot) bool {
			return slot == r.slot || peers[slot].rivals(peers[rival].eraPath)
		})
		isRival := r.eraPath().rivals(peers[rival].eraPath)
		if !isRival || !r.Membership().HasQuorum(holders) || reports[rival].Membership.HasQuorum(rivals) {
			return false
		}
	}
	return true
}

// eraAboveRivals returns the lowest era that is later than those of this log and of each rival that has answered.
func (r *Replica) eraAboveRivals(reports *peerReports) Era {
	era := r.log.head().View.Era()
	for slot := range reports.where(func(report peerReport) bool { return report.shunned }).All {
		era = max(era, reports[slot].View.Era())
	}
	return era + 1
}
