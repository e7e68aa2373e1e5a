package vsr

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// ErrRemoved reports that this replica's slot is no longer part of the cluster.
var ErrRemoved = errors.New("this replica has been removed from the cluster; stop it for good, " +
	"keep its directory until `ledgerlog status` shows a primary and no longer lists it, and add its slot again only with a blank one")

// stopIfRemoved stops a process that has been part of the cluster, if a report shows a working
// primary whose log lacks this slot. A blank process goes on waiting, because it may be about to be added.
func (r *Replica) stopIfRemoved(report peerReport) {
	current := report.Leading && report.from.Voter && report.View >= r.hardState.View && report.Commit.Index >= r.log.committed.Index
	if !current {
		return
	}
	r.recovery.outsider = !report.Membership.Slots().Has(r.slot)
	if r.recovery.outsider && r.hardState.EverSeated {
		r.probe("removed replica learns of it by polling")
		r.err = ErrRemoved
	}
}

// A Removal is a peer's evidence that a slot has left the cluster: a committed roster lacks the slot.
type Removal struct {
	Slot  Slot
	Log   LogID
	Epoch uint64 // of that roster
	// Serving says that the peer votes and follows a working primary, so its log is not a lost branch.
	Serving bool
	// Generations are those of the log through that roster. An earlier build sends none.
	Generations lineage.List
}

// WithGenerations returns the evidence with the list that a peer has sent, unless that list is malformed.
func (m Removal) WithGenerations(sent []byte) Removal {
	if list := lineage.List(sent); list.Valid() {
		m.Generations = list
	}
	return m
}

// OnRemoval stops this process on a peer's evidence. The peer may be behind, so the evidence is ignored if this
// log has a later change of members, which may have added the slot again. A disk without history may have yet
// to copy that change, and a peer that is not serving may have its evidence from a lost branch of the log. In
// those cases the process stops only once a quorum of the members have given evidence.
//
// Evidence from a branch that lacks this replica's commits, or its watermark's, counts for nothing: it may be a copy's.
//
// A replica that has a working primary has not been removed, or soon will have no primary. The evidence
// may then be from a lost branch of the log, and true evidence comes again with each dial.
func (r *Replica) OnRemoval(from Slot, removal Removal) {
	sameLog := r.logID == removal.Log || r.logID == LogID{} && !r.hardState.EverSeated
	if removal.Slot != r.slot || !sameLog || removal.Epoch < r.log.latestRoster().Epoch {
		return
	}
	sameBranch := removal.Generations.Admits(r.standing()) && !r.watermarkExcludes(removal.Log, removal.Generations)
	if !sameBranch || r.inTouch() {
		return
	}
	r.recovery.removedBy |= SetOf(from)
	if r.hardState.EverSeated && removal.Serving || r.Membership().HasQuorum(r.recovery.removedBy) {
		r.err = ErrRemoved
	}
}
