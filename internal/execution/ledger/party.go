package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// A Party is a writer with limited rights, such as a bank that connects directly. Zero is no party, and stands for every other role.
//
// A party debits only the accounts that an [Assign] has given it, and may credit any. It has a space of ids of its own.
// This file has its rights, which execution checks. owners.go stores who owns what, and sight.go decides what a party may read.
type Party uint16

// A ScopedID names an operation or a hold: it is an id, and the party in whose space the id lies.
type ScopedID struct {
	ID    ID
	Party Party
}

// String formats the id as a UUID, and adds any party as a key and a value.
func (s ScopedID) String() string {
	if s.Party == 0 {
		return s.ID.String()
	}
	return fmt.Sprintf("%v party=%d", s.ID, s.Party)
}

// Key returns the key under which the id index has the operation. The key keeps the date of a UUIDv7, and the transform is
// its own inverse. A client may choose an id whose key is that of another party's id, so a search also compares the parties.
//
// Kept receipts store keys, so the transform must never change.
func (s ScopedID) Key() (key ID) {
	s.name().key().putID(&key)
	return key
}

// A holdName is a [ScopedID] that the compiler keeps in registers. Each copy of a ScopedID that has just been put
// together is a load that spans two stores. Such a load waits for all earlier stores, and so for their cache misses.
type holdName struct {
	low, high uint64 // the halves of the id, in little-endian order
	party     Party
}

func nameOf(id *ID, party Party) holdName {
	return holdName{binary.LittleEndian.Uint64(id[:8]), binary.LittleEndian.Uint64(id[8:]), party}
}

func (s *ScopedID) name() holdName { return nameOf(&s.ID, s.Party) }

func (n holdName) putID(id *ID) {
	binary.LittleEndian.PutUint64(id[:8], n.low)
	binary.LittleEndian.PutUint64(id[8:], n.high)
}

func (n holdName) put(s *ScopedID) {
	n.putID(&s.ID)
	s.Party = n.party
}

func (n holdName) scoped() (s ScopedID) {
	n.put(&s)
	return s
}

// key is [ScopedID.Key].
func (n holdName) key() holdName {
	n.high ^= bits.ReverseBytes64(n.party.mask())
	return n
}

// mask is what [ScopedID.Key] applies to the low half of an id.
func (p Party) mask() uint64 { return uint64(p) * 0x9e3779b97f4a7c15 >> 2 }

// Scoped returns some ids of the party's space.
func (p Party) Scoped(ids ...ID) []ScopedID {
	scoped := make([]ScopedID, len(ids))
	for i := range ids {
		scoped[i] = ScopedID{ids[i], p}
	}
	return scoped
}

// Scoped returns the operation's id, with its space.
func (op *Op) Scoped() ScopedID { return ScopedID{op.ID, op.Party} }

// openToParties reports whether a party may send an operation of this kind. A new kind is closed until it has rules for parties.
func (k Kind) openToParties() bool {
	return k == Transfer || k == Transaction || k == Resolve || k == Guarded || k == Adjust
}

// mayDebit reports whether the context's writer may debit an account, which need not exist.
// So a party cannot tell another's account from one that was never opened.
func (a *Accounts) mayDebit(o Ordinal, c *Context) bool {
	return c.Writer.party == 0 || a.ownerOf(o) == c.Writer.party
}

// foreignDebit returns the first debit account of a decision's legs that the context's writer may not debit.
func (a *Accounts) foreignDebit(d *Decision, op *Op, c *Context) (account ID, found bool) {
	switch i := slices.IndexFunc(d.legs, func(leg shortLeg) bool { return !a.mayDebit(leg.Debit, c) }); {
	case i < 0:
		return ID{}, false
	case a.directory.has(d.legs[i].Debit):
		return a.directory.ID(d.legs[i].Debit), true
	case op.shortLegs:
		return ID{}, true // only a damaged record names an ordinal that does not exist
	default:
		return op.Transaction().Legs[i].Debit, true
	}
}

// maxPartyOverdraft bounds the overdraft that a party can use, in minor units. Whether a payee would overflow shows that
// payee's balance. So a party's payers are checked first, and no party has anywhere near the money to make a balance overflow.
const maxPartyOverdraft = 1 << 53

// checkNetsFor is [Accounts.checkNets], with the rule of [maxPartyOverdraft].
func (a *Accounts) checkNetsFor(c *Context, nets []net) (Outcome, Ordinal) {
	for i := 0; c.Writer.party != 0 && i < len(nets); i++ {
		if n := &nets[i]; n.change.negative() && a.isBeyondAnyParty(n.account, n.change) {
			return InsufficientFunds, n.account
		} else if n.change.negative() {
			if outcome, payer := a.checkNets(nets[i : i+1]); outcome != Applied {
				return outcome, payer
			}
		}
	}
	return a.checkNets(nets)
}

func (a *Accounts) isBeyondAnyParty(payer Ordinal, change int128) bool {
	return wide(a.Balance(payer)).plus(change).minus(wide(a.standingOf(payer).held)).plus(wide(maxPartyOverdraft)).negative()
}

// A side is a set of the two sides of a hold's legs.
type side uint8

const (
	payerSide side = 1 << iota // only it may enlarge or extend a hold
	payeeSide                  // only it may capture or free what is held, since the payer has given its word
)

// sidesNeeded returns the sides of a hold that a party must own for an adjustment. A deadline up to the one given changes nothing.
func (t *AdjustTerms) sidesNeeded(deadline int64) (needed side) {
	if t.Finish || slices.ContainsFunc(t.Changes, func(c Change) bool { return c.Reserve < 0 || c.Capture > 0 }) {
		needed = payeeSide
	}
	onlyDeadline := needed == 0 && t.Expires != 0
	if t.Expires > deadline || onlyDeadline || slices.ContainsFunc(t.Changes, func(c Change) bool { return c.Reserve > 0 }) {
		needed |= payerSide
	}
	return cmp.Or(needed, payeeSide)
}

// rightToChange returns Applied if the context's writer may change the hold that a decision has loaded. The terms are nil for a [Resolve].
// A party must own the needed sides of every leg, spent or not, and so may see all that its record will show.
// A hold that is not the party's, and touches none of its accounts, does not exist for that party.
func (a *Accounts) rightToChange(d *Decision, t *AdjustTerms, c *Context) Outcome {
	party := c.Writer.party
	if party == 0 {
		return Applied
	}
	legs, needed := d.legs, payeeSide
	switch {
	case t != nil && c.Holds.IgnoresEarlierDeadlines:
		needed = t.sidesNeeded(d.hold.expires)
	case t != nil:
		needed = t.sidesNeeded(0)
	case !c.Holds.KeepsSpentLegs && d.hold.adjusted():
		d.unspent = withoutSpentLegs(append(d.unspent[:0], legs...))
		legs = d.unspent
	}
	involved, allowed := d.hold.id.Party == party, true
	for _, leg := range legs {
		owned := side(flagIf(a.ownerOf(leg.Debit) == party, byte(payerSide)) | flagIf(a.ownerOf(leg.Credit) == party, byte(payeeSide)))
		involved, allowed = involved || owned != 0, allowed && owned&needed == needed
	}
	switch {
	case !involved:
		return UnknownHold
	case !allowed:
		return NotOwner
	}
	return Applied
}

// endingOf returns the outcome for an operation on a hold that is not open. A party learns of an ending only if it could see the hold.
func (a *Accounts) endingOf(hold ScopedID, c *Context) Outcome {
	ending, party := c.Endings[hold], c.Writer.party
	hidden := party != 0 && party != hold.Party && !c.endingsShown && !slices.ContainsFunc(c.EndedLegs[hold], a.directory.SightOf(party).touches)
	if ending == 0 || hidden {
		return UnknownHold
	}
	return ending
}

// A holdUsage counts some open holds.
type holdUsage struct {
	count    int64
	bytes    int64 // of their rows
	maxBytes int64 // to which adjustments can grow those rows
}

// hasItsShareOfHolds is a dynamic threshold, as in the shared buffer of a switch: a party may have as much room for holds as is
// still free. So one party can take at most half, and leaves room for the others.
func (a *Accounts) hasItsShareOfHolds(c *Context) bool {
	return c.Writer.party != 0 && int64(a.OpenHolds())+a.partyHolds[c.Writer.party].count >= c.MaxHolds
}

// meanHoldBytes bounds the memory that parties can take with many legs or long memos: their holds may
// take this much for each hold that the limit allows. A hold with one leg and no memo counts about 100 bytes.
const meanHoldBytes = 256

// hasItsShareOfBytes is the same threshold for the room of [meanHoldBytes]. A hold counts at its largest, since a capture must not fail.
func (a *Accounts) hasItsShareOfBytes(c *Context) bool {
	var own holdUsage
	if c.Writer.party != 0 {
		own = a.partyHolds[c.Writer.party]
	}
	limit := max(c.MaxHolds, DefaultMaxHolds)
	if !c.Holds.LimitsBytesOfParties {
		return (a.holdBytes+own.bytes)/meanHoldBytes >= limit
	}
	return c.Writer.party != 0 && (a.partiesMaxBytes+own.maxBytes)/meanHoldBytes >= limit
}

// countPartyHold counts a party's hold that opens, or with the sign -1 one that ends.
func (a *Accounts) countPartyHold(h *openHold, sign int64) {
	if a.partyHolds == nil {
		a.partyHolds = map[Party]holdUsage{}
	}
	own, maxBytes := a.partyHolds[h.id.Party], sign*h.maxRowBytes()
	a.partyHolds[h.id.Party] = holdUsage{own.count + sign, own.bytes + sign*int64(len(h.row)), own.maxBytes + maxBytes}
	a.partiesMaxBytes += maxBytes
}

// readParty reads a party's number, which may be zero. It returns no rest if it fails.
func readParty(b []byte) (_ Party, rest []byte, ok bool) {
	number, rest, ok := uvarint(b)
	if number != uint64(Party(number)) {
		return 0, nil, false
	}
	return Party(number), rest, ok
}

// NamesParty reports whether an operation is a party's, or is about one. Such an operation needs cluster version 7.
func (op *Op) NamesParty() bool {
	return op.Party != 0 || op.Kind == Assign || op.Kind.NamesHold() && op.terms[idBytes]&ofParty != 0
}
