package vsr

import (
	"errors"
	"time"
)

// A changeRequest is an operator's [Change], at the replica that the operator asked. The request
// goes to the primary once, and is never resent. So a refusal is final for this request.
type changeRequest struct {
	Change
	nonce    uint64        // echoed in the ChangeReply
	deadline time.Duration // when to give up
	done     func(error)   // reports the outcome to the operator
}

// A heldChange is a request at the primary, which holds the request for at most an election timeout.
type heldChange struct {
	ChangeRequest
	from    Slot          // the replica that the operator asked
	arrived time.Duration // when the request reached the primary
}

// changeTimeouts is how many election timeouts a request waits for its outcome.
const changeTimeouts = 4

// ErrChangeUnknown reports that a change has timed out. It is safe to ask again with the same epoch.
var ErrChangeUnknown = errors.New("the change was not confirmed in time, and may still take effect: ask again")

// ChangeMembership asks the primary for a change, and calls done once. The result is nil once a
// committed roster is as the change would leave it, whichever request made it so. Otherwise the
// result is a [Refusal] or [ErrChangeUnknown]. A dry run gets nil if the primary would accept it.
func (r *Replica) ChangeMembership(c Change, done func(error)) {
	if !r.voter || !r.inTouch() || r.change != nil {
		done(Refusal{Reason: Busy})
		return
	}
	r.change = &changeRequest{Change: c, nonce: r.nonce(), deadline: r.now + changeTimeouts*r.tuning.Election, done: done}
	request := ChangeRequest{View: r.hardState.View, Nonce: r.change.nonce, Change: c}
	if r.lead != nil {
		r.onChangeRequest(r.Self(), request)
	} else {
		r.send(r.primaryOf(r.hardState.View), request)
	}
}

func (r *Replica) onChangeRequest(from Sender, m ChangeRequest) {
	r.held = append(r.held, heldChange{m, from.Slot, r.now})
	r.answerHeldChanges()
	if len(r.held) > 0 {
		r.lead.nextHeartbeat = r.now
	}
}

// answerHeldChanges replies to each held request that can now be decided.
func (r *Replica) answerHeldChanges() {
	held := r.held
	r.held = nil
	for _, m := range held {
		switch refusal, decided := r.decideChange(m); {
		case !decided:
			r.held = append(r.held, m)
		case m.from == r.slot:
			r.onChangeReply(ChangeReply{Nonce: m.Nonce, Refusal: refusal})
		default:
			r.send(m.from, ChangeReply{Nonce: m.Nonce, Refusal: refusal})
		}
	}
}

// decideChange makes a requested change, or returns why this replica does not.
//
// A replica may have died just before the request, so a change is allowed only by answers to messages that were
// sent since. The wait for those answers ends within an election timeout, when the older answers expire.
func (r *Replica) decideChange(m heldChange) (refusal Refusal, decided bool) {
	if r.lead == nil || m.View != r.hardState.View {
		return Refusal{Reason: Busy}, true
	}
	if m.madeIn(r.log.roster()) {
		r.probe("repeated change of membership is recognised")
		return Refusal{}, true
	}
	if refusal := r.checkChange(m.Change, r.answeringLately()); refusal.Reason != 0 {
		return refusal, true
	}
	if r.checkChange(m.Change, r.answeringSince(m.arrived)).Reason != 0 {
		return Refusal{}, false
	}
	return r.makeChange(m.Change), true
}

// makeChange carries out a change that checkChange has allowed.
func (r *Replica) makeChange(m Change) Refusal {
	switch {
	case m.DryRun:
		return Refusal{}
	case m.Version != 0:
		r.appendUpgrade(m.Version)
		return Refusal{}
	case m.Demote.Has(r.slot):
		r.probe("primary hands over before it is demoted")
		r.HandOver(r.longestLog(r.log.roster().Members&^m.Demote), "it is to be demoted")
		return Refusal{Reason: HandingOver}
	}
	r.appendChange(m)
	return Refusal{}
}

// onChangeReply ends a request that was refused, or was only a dry run. Any other request waits
// for its entry to commit.
func (r *Replica) onChangeReply(m ChangeReply) {
	switch {
	case r.change == nil || m.Nonce != r.change.nonce:
	case m.Reason != 0:
		r.endChange(m.Refusal)
	case r.change.DryRun:
		r.endChange(nil)
	}
}

// tickChange ends a request once its change has committed, or the request has timed out.
func (r *Replica) tickChange() {
	r.answerHeldChanges()
	c, committed := r.change, &r.log.committed.Roster
	switch {
	case c == nil:
	case c.madeIn(*committed):
		r.endChange(nil)
	case r.now >= c.deadline:
		r.endChange(ErrChangeUnknown)
	}
}

func (r *Replica) endChange(err error) {
	done := r.change.done
	r.change = nil
	done(err)
}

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
}

// OnRemoval stops this process on a peer's evidence. The peer may be behind, so the evidence is ignored if this
// log has a later change of members, which may have added the slot again. A disk without history may have yet
// to copy that change, and a peer that is not serving may have its evidence from a lost branch of the log. In
// those cases the process stops only once a quorum of the members have given evidence.
//
// A replica that has a working primary has not been removed, or soon will have no primary. The evidence
// may then be from a lost branch of the log, and true evidence comes again with each dial.
func (r *Replica) OnRemoval(from Slot, removal Removal) {
	sameLog := r.logID == removal.Log || r.logID == LogID{} && !r.hardState.EverSeated
	if removal.Slot != r.slot || !sameLog || removal.Epoch < r.log.latestRoster().Epoch {
		return
	}
	if r.inTouch() {
		return
	}
	r.recovery.removedBy |= SetOf(from)
	if r.hardState.EverSeated && removal.Serving || r.Membership().HasQuorum(r.recovery.removedBy) {
		r.err = ErrRemoved
	}
}
