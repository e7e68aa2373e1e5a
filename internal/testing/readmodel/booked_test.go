package readmodel

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file converts between the schema's messages and the types of package books.

func idOf(text string) books.ID {
	id, _ := client.ParseID(text) // an absent id is zero
	return id
}

func textOf(id books.ID) string { return client.ID(id).String() }

func nanos(t *timestamppb.Timestamp) int64 { return t.AsTime().UnixNano() }

func mapped[From, To any](list []From, convert func(From) To) (converted []To) {
	for _, each := range list {
		converted = append(converted, convert(each))
	}
	return converted
}

func bookedLeg(l *pb.Leg) books.Leg {
	return books.Leg{Debit: idOf(l.Debit), Credit: idOf(l.Credit), Amount: l.Amount}
}

func schemaLeg(l books.Leg) *pb.Leg {
	return &pb.Leg{Debit: textOf(l.Debit), Credit: textOf(l.Credit), Amount: l.Amount}
}

func memoOf(m interface {
	GetMemo() string
	GetMemoData() []byte
},
) string {
	return m.GetMemo() + string(m.GetMemoData())
}

func bookedRecord(r *pb.Record) *books.Record {
	b := &books.Record{
		Op: bookedOp(r.Operation, r.GetParty()), Position: r.Position, Time: nanos(r.Time), Writer: r.Writer,
		Result:  books.Result{Outcome: books.Outcome(r.Outcome), DeclinedAccount: idOf(r.GetDeclinedAccount())},
		Details: books.Details{HoldLegs: mapped(r.HoldLegs, bookedLeg), HoldReference: r.GetHoldReference()},
	}
	if m := r.Remainder; m != nil {
		b.Remainder = &books.Remainder{Legs: mapped(m.Legs, bookedLeg), Expires: nanos(m.Expires), Captured: m.Captured, Partial: m.Partial}
	}
	if moved := r.Moved.GetLegs(); b.Sweep != nil && len(moved) > len(b.Legs) {
		b.Swept = moved[len(moved)-1].Amount
	}
	return b
}

func bookedOp(o *pb.Operation, party uint32) (op books.Op) {
	switch kind := o.GetKind().(type) {
	case *pb.Operation_OpenAccount:
		a := kind.OpenAccount
		op = books.Op{Kind: books.Opening, ID: idOf(a.Id), Currency: [3]byte([]byte(a.Currency)), Overdraft: &a.Overdraft}
	case *pb.Operation_Transfer:
		t := kind.Transfer
		op = books.Op{Kind: books.Transfer, ID: idOf(t.Id), Legs: mapped(legsOf(o), bookedLeg), Memo: memoOf(t)}
	case *pb.Operation_Transaction:
		op = bookedTransaction(kind.Transaction)
	case *pb.Operation_Guarded:
		op = bookedTransaction(kind.Guarded.Transaction)
		op.Kind, op.Conditions = books.Guarded, mapped(kind.Guarded.Conditions, func(c *pb.Guarded_Condition) books.Condition {
			return books.Condition{Account: idOf(c.Account), Value: books.Value(c.Value), AtLeast: c.AtLeast, AtMost: c.AtMost}
		})
		if s := kind.Guarded.Sweep; s != nil {
			op.Sweep = &books.Sweep{Debit: idOf(s.Debit), Credit: idOf(s.Credit), Keep: s.Keep, AtMost: s.AtMost}
		}
	case *pb.Operation_Resolve:
		r := kind.Resolve
		op = books.Op{Kind: books.Resolve, ID: idOf(r.Id), Post: r.Action == pb.Resolve_ACTION_POST, Memo: memoOf(r)}
		nameHold(&op, r.Hold)
	case *pb.Operation_Adjust:
		a := kind.Adjust
		op = books.Op{Kind: books.Adjust, ID: idOf(a.Id), Finish: a.Finish, Until: nanos(a.Expires), Memo: memoOf(a)}
		op.Changes = mapped(a.Changes, func(c *pb.Adjust_Change) books.Change {
			return books.Change{Leg: int(c.Leg), Reserve: c.Reserve, Capture: c.Capture}
		})
		nameHold(&op, a.Hold)
	case *pb.Operation_Amend:
		a := kind.Amend
		op = books.Op{
			Kind: books.Amend, ID: idOf(a.Id), Account: idOf(a.Account), IfVersion: a.IfVersion, Overdraft: a.Overdraft,
			DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Close: a.Close, Memo: memoOf(a),
		}
	case *pb.Operation_Assign:
		a := kind.Assign
		op = books.Op{Kind: books.Assign, ID: idOf(a.Id), Account: idOf(a.Account), AssignedTo: books.Party(a.GetParty()), Memo: memoOf(a)}
	case *pb.Operation_Cut:
		op = books.Op{Kind: books.Cut, ID: idOf(kind.Cut.Id)}
	case *pb.Operation_Expiry:
		op = books.Op{Kind: books.Expiry, ID: idOf(kind.Expiry.Id)}
	case *pb.Operation_HoldEnd:
		op = books.Op{Kind: books.HoldEnd, ID: idOf(kind.HoldEnd.Id)}
	}
	op.Party = books.Party(party)
	return op
}

func bookedTransaction(t *pb.Transaction) books.Op {
	return books.Op{
		Kind: books.Transaction, ID: idOf(t.Id), Legs: mapped(t.Legs, bookedLeg), Expires: nanos(t.Hold.GetExpires()),
		Reference: t.Reference, RefersTo: idOf(t.RefersTo.GetId()), Memo: memoOf(t),
	}
}

func nameHold(op *books.Op, hold *pb.Ref) {
	op.Hold = idOf(hold.Id)
	if hold.Party != nil {
		op.HoldParty = new(books.Party(*hold.Party))
	}
}

func schemaAccount(a books.Account) *pb.Account {
	account := &pb.Account{
		Id: textOf(a.ID), Currency: string(a.Currency[:]), Overdraft: a.Overdraft, Balance: a.Balance, Held: a.Held, Version: a.Version,
		DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Closed: a.Closed,
	}
	if a.Party != 0 {
		account.Party = new(uint32(a.Party))
	}
	return account
}
