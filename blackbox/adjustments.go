package main

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file makes up and converts the adjustments and guarded transactions of cluster version 7.

// adjusting makes up an adjustment of a hold, with amounts near those that the hold began with.
func adjusting(hold Op, mayExtend bool) Op {
	a := &pb.Adjust{Id: newID(), Hold: &pb.Ref{Id: hold.ID}, Finish: rand.N(8) == 0}
	legs := transactionIn(hold.message()).GetLegs()
	for _, i := range rand.Perm(min(len(legs), 4) + rand.N(20)/19) {
		amount := int64(overdraft)
		if i < len(legs) {
			amount = legs[i].Amount
		}
		reserve := pick(0, 0, 0, 1+rand.N[int64](overdraft), -amount/3, pick(-amount, math.MaxInt64-amount))
		if rand.N(4) > 0 {
			a.Changes = append(a.Changes, &pb.Adjust_Change{Leg: uint32(i), Reserve: reserve, Capture: pick(0, amount/4, amount/4, amount/2, amount)})
		}
	}
	if mayExtend && !a.Finish && rand.N(4) == 0 {
		a.Expires = timestamppb.New(time.Now().Add(rand.N(2 * time.Second)))
	}
	a.Finish = a.Finish || a.Changes == nil && a.Expires == nil
	return adjustOp(a, pick("", "a memo"))
}

// guarding gives a transaction some conditions, and perhaps a sweep.
func (p *payers) guarding(transaction Op) Op {
	g := &pb.Guarded{Transaction: transaction.message().GetTransaction()}
	for range rand.N(3) {
		c := &pb.Guarded_Condition{Account: p.anyAccount(), Value: pb.Guarded_Condition_Value(1 + rand.N(3))}
		c.AtLeast = given(rand.N(2) == 0, pick[int64](0, -overdraft))
		c.AtMost = given(c.AtLeast == nil || rand.N(3) == 0, pick[int64](0, overdraft))
		g.Conditions = append(g.Conditions, c)
	}
	if leg := p.leg(); g.Transaction.Hold == nil && len(g.Transaction.Legs) < 256 && rand.N(3) > 0 {
		g.Sweep = &pb.Guarded_Sweep{Debit: leg.Debit, Credit: leg.Credit, Keep: pick[int64](0, 0, 20, -20), AtMost: given(rand.N(3) == 0, leg.Amount)}
	}
	return guardedOp(g, "")
}

func adjustOp(a *pb.Adjust, memo string) Op {
	if memo != "" {
		a.Note = &pb.Adjust_Memo{Memo: memo}
	}
	return opOf(&pb.Operation{Kind: &pb.Operation_Adjust{Adjust: a}})
}

func guardedOp(g *pb.Guarded, memo string) Op {
	if memo != "" {
		g.Transaction.Note = &pb.Transaction_Memo{Memo: memo}
	}
	return opOf(&pb.Operation{Kind: &pb.Operation_Guarded{Guarded: g}})
}

// transactionIn returns an operation's transaction, guarded or not, or nil.
func transactionIn(m *pb.Operation) *pb.Transaction {
	if g := m.GetGuarded(); g != nil {
		return g.Transaction
	}
	return m.GetTransaction()
}

func bookAdjust(a *pb.Adjust) books.Op {
	op := books.Op{Kind: books.Adjust, Hold: idOf(a.Hold.GetId()), HoldParty: bookParty(a.Hold), Finish: a.Finish, Until: a.Expires.AsTime().UnixNano(), Memo: memoOf(a)}
	for _, c := range a.Changes {
		op.Changes = append(op.Changes, books.Change{Leg: int(c.Leg), Reserve: c.Reserve, Capture: c.Capture})
	}
	return op
}

func bookGuarded(g *pb.Guarded) books.Op {
	op := bookTransaction(g.Transaction)
	op.Kind = books.Guarded
	for _, c := range g.Conditions {
		op.Conditions = append(op.Conditions, books.Condition{Account: idOf(c.Account), Value: books.Value(c.Value), AtLeast: c.AtLeast, AtMost: c.AtMost})
	}
	if s := g.Sweep; s != nil {
		op.Sweep = &books.Sweep{Debit: idOf(s.Debit), Credit: idOf(s.Credit), Keep: s.Keep, AtMost: s.AtMost}
	}
	return op
}

// bookDetails converts the details of the record of an operation.
func bookDetails(op *books.Op, r *pb.Record) books.Details {
	d := books.Details{HoldLegs: bookLegs(r.HoldLegs), HoldReference: r.GetHoldReference()}
	if m := r.Remainder; m != nil {
		d.Remainder = &books.Remainder{Legs: bookLegs(m.Legs), Expires: m.Expires.AsTime().UnixNano(), Captured: m.Captured, Partial: m.Partial}
	}
	if moved := r.Moved.GetLegs(); op.Sweep != nil && len(moved) > len(op.Legs) {
		d.Swept = moved[len(op.Legs)].Amount
	}
	return d
}

// movedBy returns what the single calls must show as `moved` for an applied record of the batch stream.
func movedBy(m *pb.Operation, remainder *pb.Remainder, swept int64) *pb.Legs {
	moved := new(pb.Legs)
	switch g, a := m.GetGuarded(), m.GetAdjust(); {
	case g != nil && g.Transaction.Hold == nil:
		moved.Legs = g.Transaction.Legs
		if swept > 0 {
			moved.Legs = append(moved.Legs, &pb.Leg{Debit: g.Sweep.GetDebit(), Credit: g.Sweep.GetCredit(), Amount: swept})
		}
	case a != nil:
		for i, c := range a.Changes {
			if !remainder.GetPartial() {
				i = int(c.Leg)
			}
			if legs := remainder.GetLegs(); c.Capture > 0 && i < len(legs) {
				moved.Legs = append(moved.Legs, &pb.Leg{Debit: legs[i].Debit, Credit: legs[i].Credit, Amount: c.Capture})
			}
		}
	case g == nil:
		return nil
	}
	return moved
}

// The bits that say which bounds a packed condition or sweep has.
const hasAtLeast, hasAtMost = 4, 8

func bitIf(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func packBound(to []byte, bound *int64) []byte {
	if bound == nil {
		return to
	}
	return binary.AppendVarint(to, *bound)
}

func packAdjust(to []byte, a *pb.Adjust) []byte {
	to = packHold(packID(append(to, 11), a.Id), a.Hold, bitIf(a.Finish, 1))
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(a.Expires.AsTime().UnixNano())), uint64(len(a.Changes)))
	for _, c := range a.Changes {
		to = binary.AppendUvarint(binary.AppendVarint(append(to, byte(c.Leg)), c.Reserve), uint64(c.Capture))
	}
	return packText(to, memoOf(a))
}

func packGuarded(to []byte, g *pb.Guarded) []byte {
	to = append(packTransaction(append(to, 12), g.Transaction), byte(len(g.Conditions)))
	for _, c := range g.Conditions {
		to = append(packID(to, c.Account), byte(c.Value)|bitIf(c.AtLeast != nil, hasAtLeast)|bitIf(c.AtMost != nil, hasAtMost))
		to = packBound(packBound(to, c.AtLeast), c.AtMost)
	}
	if s := g.Sweep; s != nil {
		to = packID(packID(append(to, 1|bitIf(s.AtMost != nil, hasAtMost)), s.Debit), s.Credit)
		to = packBound(binary.AppendVarint(to, s.Keep), s.AtMost)
	} else {
		to = append(to, 0)
	}
	return packText(to, memoOf(g.Transaction))
}

func (u *unpacker) bound(set bool) *int64 {
	if !set {
		return nil
	}
	return new(u.signed())
}

func (u *unpacker) adjust() Op {
	id := u.id()
	hold, flags := u.hold()
	a := &pb.Adjust{Id: id, Hold: hold, Finish: flags == 1}
	if expires := u.unsigned(); expires != 0 {
		a.Expires = timestamppb.New(time.Unix(0, int64(expires)))
	}
	for count := u.unsigned(); count > 0 && !u.bad; count-- {
		a.Changes = append(a.Changes, &pb.Adjust_Change{Leg: uint32(u.take(1)[0]), Reserve: u.signed(), Capture: int64(u.unsigned())})
	}
	return adjustOp(a, u.text())
}

func (u *unpacker) guarded() Op {
	g := &pb.Guarded{Transaction: u.transaction()}
	for range u.take(1)[0] {
		account, bits := u.id(), u.take(1)[0]
		g.Conditions = append(g.Conditions, &pb.Guarded_Condition{
			Account: account, Value: pb.Guarded_Condition_Value(bits & 3), AtLeast: u.bound(bits&hasAtLeast != 0), AtMost: u.bound(bits&hasAtMost != 0),
		})
	}
	if bits := u.take(1)[0]; bits != 0 {
		g.Sweep = &pb.Guarded_Sweep{Debit: u.id(), Credit: u.id(), Keep: u.signed(), AtMost: u.bound(bits&hasAtMost != 0)}
	}
	return guardedOp(g, u.text())
}

// additions takes what version 7 may put before a record's operation.
func (u *unpacker) additions() (details *pb.Record, swept int64) {
	details = new(pb.Record)
	if len(u.rest) == 0 || u.rest[0] != 0xff {
		return details, 0
	}
	u.take(1)
	reference, swept := u.text(), u.signed()
	details.HoldReference = given(reference != "", reference)
	if u.take(1)[0] == 1 {
		expires, flags := timestamppb.New(time.Unix(0, int64(u.unsigned()))), u.take(1)[0]
		details.Remainder = &pb.Remainder{Expires: expires, Captured: flags&1 != 0, Partial: flags&2 != 0, Legs: u.legs()}
	}
	return details, swept
}
