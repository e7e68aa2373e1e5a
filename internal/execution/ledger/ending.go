package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// A hold ends once: a [Resolve] posts or voids it, an [Adjust] leaves nothing, or it expires. The ledger then writes a record of its own, which has the hold's
// id and no terms: a [HoldEnd] directly after the operation, or an [Expiry]. The id index has one key for each record, and
// the Resolve needs its key for its own id. So the second record is what lets a later Resolve learn how the hold ended,
// for as long as history is retained and at no cost in memory.
//
//	terms of a Resolve: hold, action, [uvarint(party)], uvarint(len(memo)), memo
//	details of an applied Resolve or an Expiry: the legs that remained, in short form, [0, the spent legs with the amount 1], [len(reference), reference]
//
// From cluster version 7, the bit [ofParty] in the action says that the hold's party follows.

// An Action is what a [Resolve] does to a hold.
type Action uint8

// The actions. Their numbers are stored on disk.
const (
	Post Action = iota + 1 // move the money along all the hold's legs
	Void                   // free the money
)

func (a Action) String() string {
	switch a {
	case Post:
		return "post"
	case Void:
		return "void"
	}
	return fmt.Sprintf("action-%d", uint8(a))
}

// ResolveTerms are the body of a [Resolve].
type ResolveTerms struct {
	Hold      ID
	HoldParty *Party // in whose space the hold's id lies; nil for the resolve's own
	Action    Action
	Memo      []byte
}

const ofParty = 0x80

func (t *ResolveTerms) append(b []byte) []byte {
	return appendHold(b, &t.Hold, byte(t.Action), t.HoldParty)
}

// appendHold encodes how the terms of a [Resolve] and an [Adjust] begin.
func appendHold(b []byte, hold *ID, flags byte, party *Party) []byte {
	b = appendID(b, hold)
	if party == nil {
		return append(b, flags)
	}
	return binary.AppendUvarint(append(b, flags|ofParty), uint64(*party))
}

// NewResolve returns a valid operation, or an error that names the field at fault.
func NewResolve(id ID, t ResolveTerms) (Op, error) {
	if err := t.validate(id); err != nil {
		return Op{}, err
	}
	return newOp(Resolve, id, t.append(make([]byte, 0, idBytes+1+binary.MaxVarintLen16)), t.Memo)
}

// AppendResolve is [NewResolve] and then [Op.Append], without the copy between them.
func AppendResolve(b []byte, id ID, t ResolveTerms) ([]byte, error) {
	op := Op{ID: id, Memo: t.Memo}
	if err := cmp.Or(t.validate(id), op.validateID(), op.validateMemo()); err != nil {
		return nil, err
	}
	return op.appendMemo(t.append(appendID(append(b, byte(Resolve)), &id))), nil
}

var errNoHold = errors.New("the hold is missing or all zeros: give the id of the transaction that made the hold")

func (t ResolveTerms) validate(id ID) error {
	switch {
	case t.Hold == ID{}:
		return errNoHold
	case t.Hold == id && t.HoldParty == nil:
		return errors.New("the id is the hold's id: a resolve needs an id of its own")
	case t.Action != Post && t.Action != Void:
		return errors.New("the action must be post or void")
	}
	return nil
}

// Resolve returns the terms of a valid [Resolve].
func (op *Op) Resolve() ResolveTerms {
	return ResolveTerms{Hold: ID(op.terms), HoldParty: op.holdParty(), Action: Action(op.terms[idBytes] &^ ofParty), Memo: op.Memo}
}

// holdParty returns the party that an operation gives for its hold, or nil if it gives none.
func (op *Op) holdParty() *Party {
	party, _ := cutHoldParty(op.terms)
	return party
}

// cutHoldParty reads what [appendHold] wrote, of which b has at least the hold and the flags. It returns no rest if it fails.
func cutHoldParty(b []byte) (_ *Party, rest []byte) {
	if b[idBytes]&ofParty == 0 {
		return nil, b[idBytes+1:]
	}
	party, rest, _ := readParty(b[idBytes+1:])
	return new(party), rest
}

// Hold returns the hold that a valid operation names, if [Kind.NamesHold].
func (op *Op) Hold() ScopedID { return holdOf(op.terms, op.Party).scoped() }

// holdOf takes the terms of a [Resolve] or an [Adjust], which begin alike, and that operation's own party.
func holdOf(terms []byte, party Party) holdName {
	if terms[idBytes]&ofParty != 0 {
		party, _, _ = readParty(terms[idBytes+1:])
	}
	return nameOf((*ID)(terms), party)
}

func (op *Op) decodeResolve(b []byte) (rest []byte, ok bool) {
	if len(b) <= idBytes {
		return nil, false
	}
	_, rest = cutHoldParty(b)
	rest, ok = op.keepTerms(b, rest)
	return rest, ok && op.Resolve().validate(op.ID) == nil
}

func (op *Op) describeResolve() string {
	t := op.Resolve()
	if t.HoldParty != nil {
		return fmt.Sprintf("hold=%v hold_party=%d action=%v memo=%q", t.Hold, *t.HoldParty, t.Action, t.Memo)
	}
	return fmt.Sprintf("hold=%v action=%v memo=%q", t.Hold, t.Action, t.Memo)
}

// EndingKey returns the key under which the id index has the record that ends a hold. The key keeps
// the date of a UUIDv7. A client may choose the same bytes as an id, so a search also checks the record's kind.
func EndingKey(hold ScopedID) (key ID) {
	hold.name().putEndingKey(&key)
	return key
}

func (n holdName) putEndingKey(key *ID) {
	n = n.key()
	n.high ^= bits.ReverseBytes64(0x00c2b2ae3d27d4eb)
	n.putID(key)
}

// EndedHold tells which hold an applied decision has ended, and that hold's [EndingKey]. It also gives the hold's id to the record of the ending.
func (d *Decision) EndedHold(hold *ScopedID, key *ID, ending *Op) {
	name := d.hold.id.name()
	name.put(hold)
	name.putID(&ending.ID)
	name.putEndingKey(key)
}

// Key returns the key under which the id index has the operation's record.
func (op *Op) Key() ID {
	if op.Kind.EndsHold() {
		return EndingKey(op.Scoped())
	}
	return op.Scoped().Key()
}

// Ending returns the outcome that later attempts get, once a [Resolve] or an [Expiry] has ended a hold.
func (op *Op) Ending() Outcome {
	switch {
	case op.Kind != Resolve:
		return HoldExpired
	case op.IsPost():
		return HoldPosted
	}
	return HoldVoided
}

// Ending is [Op.Ending] for an expanded record, which may also be the [Adjust] that has ended a hold.
func (r *Record) Ending() Outcome {
	if r.Op.Kind == Adjust && r.Remainder != nil {
		return holdState{captured: r.Remainder.Captured}.ending(false)
	}
	return r.Op.Ending()
}

// decideResolve checks no account. The hold has reserved the funds and the room, and no account that it names can close.
func (a *Accounts) decideResolve(d *Decision, op *Op, c *Context) Outcome {
	hold := holdOf(op.terms, op.Party)
	if outcome := a.findHoldToChange(d, hold, nil, c); outcome != Applied {
		return outcome
	}
	a.endHold(d, c)
	if op.IsPost() {
		d.postNets()
	}
	d.Ending = op.Ending()
	return Applied
}

func (a *Accounts) decideExpiry(d *Decision, op *Op, c *Context) Outcome {
	if !a.loadHold(d, nameOf(&op.ID, op.Party), c) || c.Time < d.hold.expires {
		return UnknownHold
	}
	a.endHold(d, c)
	return Applied
}

// findHoldToChange loads the hold of an [Adjust] with some terms, or with none that of a [Resolve].
// It returns Applied if the hold is open, and the context's writer may so change it now.
func (a *Accounts) findHoldToChange(d *Decision, name holdName, t *AdjustTerms, c *Context) Outcome {
	if !a.loadHold(d, name, c) {
		return a.endingOf(name.scoped(), c)
	}
	if outcome := a.rightToChange(d, t, c); outcome != Applied {
		return outcome
	}
	if c.Time >= d.hold.expires {
		return HoldExpired // its Expiry is waiting for its turn
	}
	return Applied
}

// loadHold sets a decision's hold, which the decision ends or replaces, and sets its legs to all of the hold's. It reports false if the hold is not open.
func (a *Accounts) loadHold(d *Decision, name holdName, c *Context) (open bool) {
	d.legs = d.legs[:0]
	open = a.findWholeHold(&d.hold, name, &d.row, &d.legs)
	if open {
		d.holdsAdded, d.reference = -1, nil
		if c.RepeatsReferences {
			d.reference = d.hold.reference()
		}
	}
	return open
}

// endHold has a decision free all that the hold which it has loaded reserves.
func (a *Accounts) endHold(d *Decision, c *Context) {
	d.holdLegs = d.hold.row[d.hold.legsAt:d.hold.legsEnd]
	if d.hold.adjusted() {
		d.unspent = withoutSpentLegs(append(d.unspent[:0], d.legs...))
		d.remainingLegs = appendShortLegs(d.remainingLegs[:0], d.unspent)
		if c.Holds.NamesSpentLegs && len(d.unspent) < len(d.legs) {
			d.unspent = spentLegs(d.unspent[:0], d.legs)
			d.remainingLegs = appendShortLegs(append(d.remainingLegs, spentLegsTag), d.unspent)
		}
		d.holdLegs, d.legs = d.remainingLegs, d.hold.binding(d.legs)
	}
	d.sumLegs()
	a.warmLongTransaction(d.legs)
}

// spentLegsTag precedes the spent legs in the details of an ending. No reference has that length.
const spentLegsTag = 0

// spentLegs appends those of some legs that have no remainder. Each gets the amount 1, since the short form has no zero.
func spentLegs(spent, legs []shortLeg) []shortLeg {
	for _, leg := range legs {
		if leg.amount == 0 {
			spent = append(spent, shortLeg{leg.Parties, 1})
		}
	}
	return spent
}

// cutEnding splits the details of an applied [Resolve] or an [Expiry]. The spent legs are nil if there are none.
func cutEnding(details []byte) (highest Parties, spent, reference []byte, ok bool) {
	highest, reference, ok = skipLegs(details, true)
	if len(reference) > 0 && reference[0] == spentLegsTag {
		var p Parties
		spent = reference[1:]
		p, reference, ok = skipLegs(spent, true)
		highest = Parties{max(highest.Debit, p.Debit), max(highest.Credit, p.Credit)}
	}
	return highest, spent, reference, ok && isReference(reference)
}

// spentLegs returns the short form of the spent legs that the record of an ending has, or nil.
func (r *StoredRecord) spentLegs() (spent []byte) {
	if r.Outcome == Applied && (r.Op.Kind == Resolve || r.Op.Kind == Expiry) {
		_, spent, _, _ = cutEnding(r.details)
	}
	return spent
}

// reference returns the reference of a hold that [Accounts.findWholeHold] has found, after its length. It returns nothing if the reference is empty.
func (h *openHold) reference() []byte {
	_, rest, _ := uvarint(h.row[h.legsEnd:])
	if len(rest) == 0 || rest[0] == 0 {
		return nil
	}
	return rest[:min(1+int(rest[0]), len(rest))]
}

// isReference reports whether [openHold.reference] may have returned b.
func isReference(b []byte) bool {
	return len(b) == 0 || len(b) > 1 && len(b) <= 1+MaxReferenceBytes && int(b[0]) == len(b)-1
}

// referenceIn decodes what isReference has accepted.
func referenceIn(b []byte) string { return string(b[min(len(b), 1):]) }
