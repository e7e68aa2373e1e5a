package vsr

// Once a roll call's entry is in the log, every later call needs a quorum of the roster that the entry seats.
// If that quorum needs a replica with hours of copying ahead, no replica that returns meanwhile can shorten the wait.
// So while any member is silent, the replicas catch up first, and a call closes only when its entry could commit promptly.
// This rule decides only when a call is made, never whether it is safe.

// A Readiness says whether a replica's host would let it acknowledge an opening entry: see [Replica.SetReadyToVote].
// Zero is from a build that does not say, and that catches up only once it has answered a call.
type Readiness uint8

// The states of readiness.
const (
	Ready Readiness = iota + 1
	NotReady
)

func (r *Replica) readiness() Readiness {
	if r.recovery.readyToVote {
		return Ready
	}
	return NotReady
}

// mustCatchUp reports whether a call would seat a report's sender, and that replica needs more than this log's
// entries in memory before it can acknowledge the call's entry.
func (r *Replica) mustCatchUp(report peerReport) bool {
	beyondReach := !r.log.has(report.Head) && report.Commit.Index < r.log.start.Index
	return r.hasOwnHistory(report) && (report.Readiness == NotReady || report.Readiness == Ready && beyondReach)
}

// awaitsLagging reports whether a call's entry would need a replica that must catch up, and would leave out a member.
func (r *Replica) awaitsLagging(reports *peerReports) bool {
	lagging, leftOut := reports.where(r.mustCatchUp), r.Membership().Counted()&^r.answering(reports)
	return lagging != 0 && leftOut != 0 && !r.reachesQuorums(reports, lagging)
}

// lagging returns the slots that must catch up before this replica calls the roll.
func (r *Replica) lagging() SlotSet {
	if r.now >= r.election.laggingUntil {
		return 0
	}
	return r.election.lagging
}

// catchUpFor lets this replica pull committed entries, on the word of a peer that would otherwise call the roll.
// The conditions are those under which this replica would answer that call.
func (r *Replica) catchUpFor(caller Sender) {
	if r.hardState.EverSeated && !r.inTouch() && r.heeds(caller) {
		r.heedCaller(caller)
		r.recovery.catchesUp = true
	}
}

// catchUpUnasked is for a replica whose poll is incomplete by its own rosters. If it lacks commits, those rosters may await a
// dead member, or name disks that are gone. And it may be the only replica whose links can carry a call.
// So once the best log has had its time to call, this replica pulls that log's commits, if a quorum of disks are on that branch and have no primary.
func (r *Replica) catchUpUnasked(reports *peerReports) {
	holder, _ := reports.bestHistory()
	best, isBlank := reports[holder], r.standing().Generation == 0
	if r.now-r.election.contactEnds < electionsFailAfter*r.tuning.Election || !r.lacks(best.Commit) || reports.anyInTouch() || isBlank {
		return
	}
	list, _ := r.generationsOf(best.from)
	if best.Membership.HasQuorum(reports.where(func(report peerReport) bool { return report.History && list.Admits(report.from.Standing) })) {
		r.catchUpFor(best.from)
	}
}
