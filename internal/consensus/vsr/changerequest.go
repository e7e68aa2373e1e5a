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
