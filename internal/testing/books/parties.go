package books

import (
	"crypto/sha256"
	"slices"
)

// This file has the rights of parties, and what each may see, as docs/parties.md gives them.

// A Party is a writer with limited rights. Zero stands for every other role.
type Party = uint16

// Key returns one name for an id and the party in whose space it lies. That is the id itself for no party. A key keeps the date of a UUIDv7.
func Key(id ID, party Party) ID {
	if party != 0 {
		sum := sha256.Sum256(append(id[:], byte(party>>8), byte(party)))
		copy(id[9:], sum[:])
	}
	return id
}

// Key returns the key of the operation's id.
func (op *Op) Key() ID { return Key(op.ID, op.Party) }

// HoldSpace returns the party of the hold that a Resolve or an Adjust names.
func (op *Op) HoldSpace() Party {
	if op.HoldParty != nil {
		return *op.HoldParty
	}
	return op.Party
}

// HoldKey returns the key of that hold.
func (op *Op) HoldKey() ID { return Key(op.Hold, op.HoldSpace()) }

// Owner returns the party of an account, or zero.
func (b *Books) Owner(id ID) Party {
	a, _ := b.Account(id)
	return a.Party
}

// VisibleLegs returns those of some legs that touch a party's accounts.
func VisibleLegs(legs []Leg, party Party, owner func(ID) Party) (visible []Leg) {
	for _, leg := range legs {
		if owner(leg.Debit) == party || owner(leg.Credit) == party {
			visible = append(visible, leg)
		}
	}
	return visible
}

// declineForeignDebits names each account that an operation would debit, and that is not its party's.
func (b *Books) declineForeignDebits(op *Op) (must reasons) {
	for _, leg := range op.WithSweep(0) {
		must.add(op.Party != 0 && b.Owner(leg.Debit) != op.Party, NotOwner, leg.Debit)
	}
	return must
}

// declinePartysPayers names the payers of a party that lack the funds. That must be its decline if there is any,
// since a payee's overflow would show it that payee's balance.
func (b *Books) declinePartysPayers(op *Op, legs []Leg) (must reasons) {
	for _, c := range b.netChanges(legs) {
		if op.Party != 0 && c.net.negative() {
			must.add(c.lacksFunds() || c.isBeyondAnyParty(), InsufficientFunds, c.ID)
		}
	}
	return must
}

func (c change) isBeyondAnyParty() bool {
	return c.net.negative() && c.extreme().plus(sumOf(1<<53)).negative()
}

// knowsOf reports whether the party of a Resolve or an Adjust may learn of the hold that it names, given the hold's legs.
func (b *Books) knowsOf(op *Op, legs []Leg) bool {
	return op.Party == 0 || op.Party == op.HoldSpace() || VisibleLegs(legs, op.Party, b.Owner) != nil
}

// declineStranger returns the reason, if any, for which a party may not change an open hold.
func (b *Books) declineStranger(h *hold, op *Op, version8 bool) (must reasons) {
	legs, grows, shrinks := h.reserved(), op.Until != 0, op.Kind == Resolve || op.Finish
	if op.Kind == Adjust || version8 {
		legs = h.Legs
	}
	if !b.knowsOf(op, legs) {
		return reasons{{Outcome: UnknownHold}}
	}
	increases := false
	for _, c := range op.Changes {
		increases, shrinks = increases || c.Reserve > 0, shrinks || c.Reserve < 0 || c.Capture > 0
	}
	grows = increases || grows && (!version8 || !shrinks || op.Until > h.deadline())
	must.add(op.Party != 0 && slices.ContainsFunc(legs, func(leg Leg) bool {
		return grows && b.Owner(leg.Debit) != op.Party || (shrinks || !grows) && b.Owner(leg.Credit) != op.Party
	}), NotOwner, ID{})
	return must
}
