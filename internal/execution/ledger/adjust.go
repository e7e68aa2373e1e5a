package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// An [Adjust] changes an open hold in one step: it reserves more or less, captures a part, and may extend or end the hold.
// This file has its terms. adjust_rules.go has its rules, and remainder.go has what it leaves of a hold.
//
//	terms:  hold, flags, [uvarint(party)], uvarint(expires), uvarint(len(changes)), changes, uvarint(len(memo)), memo
//	change: leg, varint(reserve), uvarint(capture)
//
// The flag [ofParty] says that the hold's party follows.

const (
	finishFlag = 1

	// MaxChangeBytes bounds an encoded [Change].
	MaxChangeBytes = 1 + binary.MaxVarintLen64 + 9
	maxAdjustBytes = idBytes + 1 + binary.MaxVarintLen16 + 9 + 2 + MaxLegs*MaxChangeBytes + 2 + MaxMemoBytes
)

// A Change is what an [Adjust] does to one leg of a hold. Its amounts are in minor units.
type Change struct {
	Leg     int   // its index in the hold
	Reserve int64 // is added to the leg's remainder; may be negative
	Capture int64 // is then moved, and taken from the remainder
}

// AdjustTerms are the body of an [Adjust].
type AdjustTerms struct {
	Hold      ID
	HoldParty *Party   // as in [ResolveTerms]
	Changes   []Change // at most one for each leg
	Finish    bool     // free what remains, and end the hold
	// Expires is the hold's deadline from now on, in Unix nanoseconds, unless the hold has a later one. A deadline never
	// moves earlier, because a gateway that has read a deadline vouches to the primary that a post is in time until then.
	Expires int64
	Memo    []byte
}

// NewAdjust returns a valid operation, or an error that names the change or field at fault. Changes count from 0.
func NewAdjust(id ID, t AdjustTerms) (Op, error) {
	if err := t.validate(id); err != nil {
		return Op{}, err
	}
	return newOp(Adjust, id, t.encode(), t.Memo)
}

// encode returns the terms before the memo.
func (t *AdjustTerms) encode() []byte {
	b := appendHold(make([]byte, 0, 32+len(t.Changes)*MaxChangeBytes), &t.Hold, flagIf(t.Finish, finishFlag), t.HoldParty)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(t.Expires)), uint64(len(t.Changes)))
	for _, c := range t.Changes {
		b = binary.AppendUvarint(binary.AppendVarint(append(b, byte(c.Leg)), c.Reserve), uint64(c.Capture))
	}
	return b
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (t *AdjustTerms) validate(id ID) error {
	switch {
	case t.Hold == ID{}:
		return errNoHold
	case t.Hold == id && t.HoldParty == nil:
		return errors.New("the id is the hold's id: an adjustment needs an id of its own")
	case len(t.Changes) == 0 && !t.Finish && t.Expires == 0:
		return errors.New("the adjustment does nothing: give changes, a later deadline, or finish")
	case t.Finish && t.Expires != 0:
		return errors.New("an adjustment that finishes its hold takes no deadline")
	case t.Expires < 0:
		return errors.New("the hold would expire before 1970: give the time at which it ends")
	}
	var changed [MaxLegs]bool
	for i, c := range t.Changes {
		switch {
		case c.Leg < 0 || c.Leg >= MaxLegs:
			return fmt.Errorf("change %d: no hold has a leg %d: legs count from 0 to at most %d", i, c.Leg, MaxLegs-1)
		case changed[c.Leg]:
			return fmt.Errorf("change %d: leg %d is changed twice: give its reserve and its capture in one change", i, c.Leg)
		case c.Capture < 0:
			return fmt.Errorf("change %d: the capture %d is negative: to refund money, send a transaction with the leg reversed", i, c.Capture)
		}
		changed[c.Leg] = true
	}
	return nil
}

// Adjust returns the terms of a valid [Adjust].
func (op *Op) Adjust() AdjustTerms { return op.adjustIn(nil) }

// adjustIn is [Op.Adjust], and appends the changes to a buffer.
func (op *Op) adjustIn(changes []Change) AdjustTerms {
	t, _, _ := cutAdjust(op.terms, changes)
	t.Memo = op.Memo
	return t
}

// usualChanges is how many changes are decoded without an allocation.
const usualChanges = 8

// cutAdjust reads the terms before the memo.
func cutAdjust(b []byte, changes []Change) (t AdjustTerms, rest []byte, ok bool) {
	if len(b) <= idBytes || b[idBytes]&^ofParty > finishFlag {
		return t, nil, false
	}
	holdParty, rest := cutHoldParty(b)
	expires, rest, _ := uvarint(rest)
	count, rest, ok := uvarint(rest)
	for ; count > 0 && len(rest) > 0 && len(changes) < MaxLegs; count-- {
		c, capture := Change{Leg: int(rest[0])}, uint64(0)
		c.Reserve, rest, _ = varint(rest[1:])
		capture, rest, ok = uvarint(rest)
		c.Capture = int64(capture)
		changes = append(changes, c)
	}
	t = AdjustTerms{Hold: ID(b), HoldParty: holdParty, Changes: changes, Finish: b[idBytes]&finishFlag != 0, Expires: int64(expires)}
	return t, rest, ok && count == 0 && expires <= math.MaxInt64
}

// varint is [uvarint] for a signed number.
func varint(b []byte) (v int64, rest []byte, ok bool) {
	zigzag, rest, ok := uvarint(b)
	return int64(zigzag>>1) ^ -int64(zigzag&1), rest, ok
}

func (op *Op) decodeAdjust(b []byte) (rest []byte, ok bool) {
	t, rest, ok := cutAdjust(b, make([]Change, 0, usualChanges))
	if !ok || t.validate(op.ID) != nil {
		return nil, false
	}
	return op.keepTerms(b, rest)
}

// Captures reports whether the operation is an [Adjust] that would move money.
func (op *Op) Captures() bool {
	if op.Kind != Adjust {
		return false
	}
	for _, c := range op.adjustIn(make([]Change, 0, usualChanges)).Changes {
		if c.Capture > 0 {
			return true
		}
	}
	return false
}

// onlyFrees reports whether an [Adjust] does no more than an expiry would.
func (op *Op) onlyFrees() bool {
	t := op.adjustIn(make([]Change, 0, usualChanges))
	for _, c := range t.Changes {
		if c.Capture > 0 || c.Reserve > 0 {
			return false
		}
	}
	return t.Expires == 0
}

func (op *Op) describeAdjust() string {
	t := op.Adjust()
	return fmt.Sprintf("hold=%v changes=%q finish=%t expires=%d memo=%q", t.Hold, fmt.Sprint(t.Changes), t.Finish, t.Expires, t.Memo)
}
