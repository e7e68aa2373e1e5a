package vsr

import "time"

// A rebuild takes as long as its link needs, which may be hours. So when a member is lost, the
// primary swaps a standby in for it, by an ordinary [Change]. The lost member becomes a standby,
// and is rebuilt as one. These rules decide only when that change is tried, never whether it is safe.

// dueSwap returns a swap, if some member is lost and some standby can take its place.
func (r *Replica) dueSwap() (swap Change, due bool) {
	roster := r.log.latestRoster()
	if roster.Standbys == 0 {
		return Change{}, false
	}
	for member := range roster.Members.Where(r.lost).All {
		swap, due = r.bestSwap(member)
		if due {
			break
		}
	}
	return swap, due
}

// lost reports whether a member is not expected to vote again soon. Either a process without
// history has claimed its vacant seat, or it has not answered as a voter for Tuning.Vacate. A
// process that has merely restarted has history, and is seated again long before that.
func (r *Replica) lost(member Slot) bool {
	f := &r.lead.followers[member]
	cameBackBlank := r.log.latestRoster().Seats[member] == 0 && f.claim.blank && r.now < f.claim.expires
	hadTimeToAnswer := r.now-r.lead.began > r.tuning.Election
	absent := hadTimeToAnswer && r.absentFor(member) > r.vacateAfter() || r.longSilent(member)
	return member != r.slot && (cameBackBlank || absent)
}

// absentFor returns for how long a slot has not answered this primary or its predecessors as a voter.
// It is zero where no swap could follow, which keeps the heartbeats short.
func (r *Replica) absentFor(slot Slot) time.Duration {
	if roster := r.log.latestRoster(); roster.Standbys == 0 || !roster.Members.Has(slot) {
		return 0
	}
	f := &r.lead.followers[slot]
	return r.now - max(f.ack.heard, f.votedAt)
}

// bestSwap returns the swap of a member for the best standby that checkChange allows. That is the
// standby whose site would then have the fewest members, and one at the member's own site among equals.
func (r *Replica) bestSwap(member Slot) (best Change, ok bool) {
	roster := r.log.roster()
	staying, bestCost := roster.Members&^SetOf(member), 0
	for standby := range roster.Standbys.All {
		swap := Change{Epoch: roster.Epoch, Promote: SetOf(standby), Demote: SetOf(member)}
		cost := 2 * r.sites.beside(standby, staying).Len()
		if r.sites[standby] != r.sites[member] {
			cost++
		}
		if (!ok || cost < bestCost) && r.checkChange(swap, r.answeringLately()).Reason == 0 {
			best, bestCost, ok = swap, cost, true
		}
	}
	return best, ok
}
