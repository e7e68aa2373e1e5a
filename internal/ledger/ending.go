package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
)

// A hold ends once: a [Resolve] posts or voids it, an [Adjust] leaves nothing, or it expires. The ledger then writes a record of its own, which has the hold's
// id and no terms: a [HoldEnd] directly after the operation, or an [Expiry]. The id index has one key for each record, and
// the Resolve needs its key for its own id. So the second record is what lets a later Resolve learn how the hold ended,
// for as long as history is retained and at no cost in memory.
//
//	terms of a Resolve: hold, action, uvarint(len(memo)), memo
//	details of an applied Resolve or an Expiry: the legs that remained, in short form, [len(reference), reference]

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
	Hold   ID
	Action Action
	Memo   []byte
}

const resolveBytes = idBytes + 1

// NewResolve returns a valid operation, or an error that names the field at fault.
func NewResolve(id ID, t ResolveTerms) (Op, error) {
	if err := t.validate(id); err != nil {
		return Op{}, err
	}
	return newOp(Resolve, id, append(t.Hold[:], byte(t.Action)), t.Memo)
}

// AppendResolve is [NewResolve] and then [Op.Append], without the copy between them.
func AppendResolve(b []byte, id ID, t ResolveTerms) ([]byte, error) {
	op := Op{ID: id, Memo: t.Memo}
	if err := cmp.Or(t.validate(id), op.validateID(), op.validateMemo()); err != nil {
		return nil, err
	}
	return op.appendMemo(append(appendID(appendID(append(b, byte(Resolve)), &id), &t.Hold), byte(t.Action))), nil
}

var errNoHold = errors.New("the hold is missing or all zeros: give the id of the transaction that made the hold")

func (t ResolveTerms) validate(id ID) error {
	switch {
	case t.Hold == ID{}:
		return errNoHold
	case t.Hold == id:
		return errors.New("the id is the hold's id: a resolve needs an id of its own")
	case t.Action != Post && t.Action != Void:
		return errors.New("the action must be post or void")
	}
	return nil
}

// Resolve returns the terms of a valid [Resolve].
func (op *Op) Resolve() ResolveTerms {
	return ResolveTerms{Hold: ID(op.terms), Action: Action(op.terms[idBytes]), Memo: op.Memo}
}

// HoldID returns the hold that a valid operation names, if [Kind.NamesHold].
func (op *Op) HoldID() ID { return ID(op.terms) }

func (op *Op) decodeResolve(b []byte) (rest []byte, ok bool) {
	rest, ok = op.keepTerms(b, b[min(resolveBytes, len(b)):])
	return rest, ok && op.Resolve().validate(op.ID) == nil
}

func (op *Op) describeResolve() string {
	t := op.Resolve()
	return fmt.Sprintf("hold=%v action=%v memo=%q", t.Hold, t.Action, t.Memo)
}

// EndingKey returns the key under which the id index has the record that ends a hold. The key keeps
// the date of a UUIDv7. A client may choose the same bytes as an id, so a search also checks the record's kind.
func EndingKey(hold ID) ID {
	const mask = 0x00c2b2ae3d27d4eb
	binary.BigEndian.PutUint64(hold[8:], binary.BigEndian.Uint64(hold[8:])^mask)
	return hold
}

// Key returns the key under which the id index has the operation's record.
func (op *Op) Key() ID {
	if op.Kind.EndsHold() {
		return EndingKey(op.ID)
	}
	return op.ID
}

// Ending returns the outcome that later attempts get, once a [Resolve] or an [Expiry] has ended a hold.
func (op *Op) Ending() Outcome {
	switch {
	case op.Kind != Resolve:
		return HoldExpired
	case op.Resolve().Action == Post:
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
	t := op.Resolve()
	if !a.endHold(d, t.Hold, c) {
		return cmp.Or(c.Endings[t.Hold], UnknownHold)
	}
	if c.Time >= d.hold.expires {
		return HoldExpired // its Expiry is waiting for its turn
	}
	if t.Action == Post {
		d.postNets()
	}
	d.Ending = op.Ending()
	return Applied
}

func (a *Accounts) decideExpiry(d *Decision, op *Op, c *Context) Outcome {
	if !a.endHold(d, op.ID, c) || c.Time < d.hold.expires {
		return UnknownHold
	}
	return Applied
}

// endHold adds the end of a hold to a decision's effects. It reports false if the hold is not open.
func (a *Accounts) endHold(d *Decision, id ID, c *Context) (open bool) {
	d.legs = d.legs[:0]
	d.hold, open = a.findHold(&id, &d.row, &d.legs)
	if open {
		d.holdsAdded, d.holdLegs = -1, d.hold.row[d.hold.legsAt:d.hold.legsEnd]
		if d.hold.adjusted() {
			d.remainingLegs = appendShortLegs(d.remainingLegs[:0], d.legs)
			d.holdLegs = d.remainingLegs
		}
		d.reference = nil
		if c.RepeatsReferences {
			d.reference = d.hold.reference()
		}
		d.sumLegs()
		a.warmLongTransaction(d.legs)
	}
	return open
}

// reference returns the reference of a hold that [Accounts.findHold] has found, after its length. It returns nothing if the reference is empty.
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
