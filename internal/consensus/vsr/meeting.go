package vsr

import (
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// Two branches of a log ignore each other: see generation.go. This file has what they do besides, once they meet:
// a side stops serving while it hears another side to which it yields. It keeps its votes and its data.
// All evidence is a recent report, so it ends when the other side is stopped.
//
// Only an operator moves a replica to another branch. The replica cannot tell a branch that has ended from one
// that it cannot reach, and would serve a copy's ledger at a real address.

// ErrReplaced reports that this disk holds committed entries which the cluster's log lacks.
var ErrReplaced = errors.New("the cluster has lost writes that this disk holds as committed")

// evidenceTimeouts is for how many election timeouts a report counts. A stranger is asked twice in each.
const evidenceTimeouts = 2

// A meeting is what a replica has lately heard of its peers' branches.
type meeting struct {
	reports      [MaxSlots]branchReport
	reportsUntil time.Duration // until when any of them counts
	haltedUntil  time.Duration // until then, another replica of this side has said that the side must not serve
	primaryUntil time.Duration // until then, a primary of this generation counts as heard
}

type branchReport struct {
	lineage.Branch
	membership Membership
	history    bool          // see Report.History
	serving    bool          // the sender's side has a working primary
	until      time.Duration // until when the report counts
}

func (r *Replica) branch() lineage.Branch {
	return lineage.Branch{List: r.log.generations, Standing: r.standing(), LastWrite: r.log.standingAt(r.log.committed.LastWrite)}
}

// reportFor is [Replica.report] with all that an asker needs to compare its branch with this one.
func (r *Replica) reportFor(asker Sender, nonce uint64) Report {
	report := r.report(nonce)
	if asker.Generation != r.log.generations.Last() {
		report.LastWrite = r.branch().LastWrite
		report.HearsPrimary = r.now < r.meeting.primaryUntil
	}
	report.Contacts |= r.survivorsFor(asker)
	return report
}

// notePrimary takes in the sender of a Prepare. A replica whose own messages go to a copy cannot follow
// its primary, but may be the only one that can tell the copy of that primary.
func (r *Replica) notePrimary(from Sender) {
	if from.Voter && from.Generation != 0 && from.Generation == r.log.generations.Last() {
		r.meeting.primaryUntil = r.now + r.tuning.Election
	}
}

// noteBranch takes in a report, whatever poll it answers. A machine of each branch may be
// answering in one slot, so a report of this branch does not cancel one of another.
func (r *Replica) noteBranch(from Sender, m Report) {
	list, known := r.generationsOf(from)
	if !known || m.Log != r.logID && m.Log != (LogID{}) || r.forked().Has(from.Slot) && r.related(from) {
		return
	}
	r.meeting.reportsUntil = r.now + evidenceTimeouts*r.tuning.Election
	r.meeting.reports[from.Slot] = branchReport{
		Branch:     lineage.Branch{List: list, Standing: from.Standing, LastWrite: m.LastWrite},
		membership: m.Membership, history: m.History, serving: from.Voter && m.InTouch || m.HearsPrimary, until: r.meeting.reportsUntil,
	}
}

// reported returns the slots whose recent reports meet a condition.
func (r *Replica) reported(holds func(*branchReport) bool) (slots SlotSet) {
	for slot := range r.meeting.reports {
		if report := &r.meeting.reports[slot]; r.now < report.until && holds(report) {
			slots |= SetOf(Slot(slot))
		}
	}
	return slots
}

// forked returns the peers that have lately reported another branch of the log. A replica that has yet to reach
// its standing cannot tell another branch from a peer that is behind, unless that peer is serving. Even then the report
// may predate a cold start, so the log that this replica is copying must exclude the peer too, if that log is known.
func (r *Replica) forked() SlotSet {
	if r.now >= r.meeting.reportsUntil {
		return 0
	}
	last := r.log.generations.Last()
	if r.reported(func(peer *branchReport) bool { return peer.Standing.Generation != last }) == 0 {
		return 0 // the usual case: a log admits every standing in its last generation
	}
	own := r.branch()
	target := lineage.Branch{List: r.kin.takenList, Standing: own.Standing}
	return r.reported(func(peer *branchReport) bool {
		onlyBehind := target.Current() && !target.Excludes(peer.Branch)
		return own.Excludes(peer.Branch) && peer.Current() && (own.Current() || peer.serving && !onlyBehind)
	})
}

// rivals returns the forked peers that speak for a cluster: their side is serving, or has a quorum of disks.
func (r *Replica) rivals() SlotSet {
	forked := r.forked()
	if forked == 0 {
		return 0
	}
	return forked & r.reported(func(peer *branchReport) bool {
		holders := forked & r.reported(func(other *branchReport) bool { return other.history && !other.Excludes(peer.Branch) })
		return peer.serving || peer.membership.HasQuorum(holders)
	})
}

// yields reports whether this voter itself has heard a rival for which its side must stop serving.
func (r *Replica) yields() bool {
	rivals := r.rivals()
	return r.voter && rivals != 0 && rivals&r.reported(func(peer *branchReport) bool { return r.branch().YieldsTo(peer.Branch) }) != 0
}

// halted reports whether this side takes no writes and confirms no reads. Its primary stays in office.
// Otherwise two sides that yield to each other would both fall silent, and then both serve again.
func (r *Replica) halted() bool { return r.haltedGiven(r.forked()) }

// haltedGiven is halted for a caller that has the result of forked. Only a forked peer can be a rival.
func (r *Replica) haltedGiven(forked SlotSet) bool {
	return r.now < r.meeting.haltedUntil || forked != 0 && r.yields()
}

// noteHalt takes the word of this replica's primary, or of a follower that yields. The two may hear different peers.
func (r *Replica) noteHalt(halt bool) {
	if halt {
		r.meeting.haltedUntil = r.now + r.tuning.Election
	}
}
