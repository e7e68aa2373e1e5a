package ledger

import (
	"errors"
	"fmt"
)

// A hold ends once: a [Resolve] posts or voids it, or it expires. The ledger then writes a record of its own, which has the hold's
// id and no terms: a [HoldEnd] directly after the Resolve, or an [Expiry]. The id index has one key for each record, and
// the Resolve needs its key for its own id. So the second record is what lets a later Resolve learn how the hold ended,
// for as long as history is retained and at no cost in memory.
//
//	terms of a Resolve: hold, action, uvarint(len(memo)), memo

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

func (t ResolveTerms) validate(id ID) error {
	switch {
	case t.Hold == ID{}:
		return errors.New("the hold is missing or all zeros: give the id of the transaction that made the hold")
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

func (op *Op) decodeResolve(b []byte) (rest []byte, ok bool) {
	rest, ok = op.keepTerms(b, b[min(resolveBytes, len(b)):])
	return rest, ok && op.Resolve().validate(op.ID) == nil
}

func (op *Op) describeResolve() string {
	t := op.Resolve()
	return fmt.Sprintf("hold=%v action=%v memo=%q", t.Hold, t.Action, t.Memo)
}
