package api

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file converts adjustments and guarded transactions, in both directions.

func parseAdjust(adjust *pb.Adjust) (ledger.Op, error) {
	var id ledger.ID
	terms := ledger.AdjustTerms{Finish: adjust.GetFinish(), Memo: memoOf(adjust)}
	var err error
	terms.HoldParty, err = parseParty("hold.party", partyOfRef(adjust.GetHold()))
	err = errors.Join(parseID(&id, "id", adjust.GetId()), parseID(&terms.Hold, "hold.id", adjust.GetHold().GetId()), err)
	if expires := adjust.GetExpires(); err == nil && expires != nil {
		terms.Expires, err = streamcodec.LaterDeadline(expires.AsTime())
	}
	if err != nil {
		return ledger.Op{}, err
	}
	for _, c := range adjust.GetChanges() {
		terms.Changes = append(terms.Changes, ledger.Change{Leg: int(c.GetLeg()), Reserve: c.GetReserve(), Capture: c.GetCapture()})
	}
	return ledger.NewAdjust(id, terms)
}

func showAdjust(op *ledger.Op) *pb.Operation {
	terms := op.Adjust()
	adjust := &pb.Adjust{Id: streamcodec.FormatID(op.ID), Hold: showHoldRef(terms.Hold, terms.HoldParty), Finish: terms.Finish}
	adjust.Changes = showEach(terms.Changes, func(c *ledger.Change) *pb.Adjust_Change {
		return &pb.Adjust_Change{Leg: uint32(c.Leg), Reserve: c.Reserve, Capture: c.Capture}
	})
	if terms.Expires != 0 {
		adjust.Expires = timestamp(terms.Expires)
	}
	switch {
	case !utf8.Valid(op.Memo):
		adjust.Note = &pb.Adjust_MemoData{MemoData: op.Memo}
	case len(op.Memo) > 0:
		adjust.Note = &pb.Adjust_Memo{Memo: string(op.Memo)}
	}
	return &pb.Operation{Kind: &pb.Operation_Adjust{Adjust: adjust}}
}

func showRemainder(m *ledger.Remainder) *pb.Remainder {
	if m == nil {
		return nil
	}
	return &pb.Remainder{Legs: showEach(m.Legs, showLeg), Expires: timestamp(m.Expires), Captured: m.Captured, Partial: m.Partial}
}

// showMoved leaves out the kinds whose operation or hold_legs already say what has moved.
func showMoved(r *ledger.Record) *pb.Legs {
	if r.Outcome != ledger.Applied || r.Op.Kind != ledger.Adjust && r.Op.Kind != ledger.Guarded {
		return nil
	}
	return &pb.Legs{Legs: showEach(r.Moved(), showLeg)}
}

func parseGuarded(guarded *pb.Guarded) (ledger.Op, error) {
	if guarded.GetTransaction() == nil {
		return ledger.Op{}, errors.New(`give "transaction", which has the id, even if it has no legs`)
	}
	id, terms, err := parseTransactionTerms(guarded.GetTransaction())
	if err != nil {
		return ledger.Op{}, err
	}
	guard := ledger.Guard{Conditions: make([]ledger.Condition, len(guarded.GetConditions()))}
	for i, given := range guarded.GetConditions() {
		c := &guard.Conditions[i]
		c.AtLeast, c.AtMost = ledger.BoundOf(given.AtLeast), ledger.BoundOf(given.AtMost)
		if value := given.GetValue(); value >= pb.Guarded_Condition_VALUE_BALANCE && value <= pb.Guarded_Condition_VALUE_VERSION {
			c.Value = ledger.Value(value)
		}
		if err := parseID(&c.Account, "account", given.GetAccount()); err != nil {
			return ledger.Op{}, fmt.Errorf("condition %d: %w", i, err)
		}
	}
	if given := guarded.GetSweep(); given != nil {
		s := &guard.Sweep
		s.Keep, s.AtMost = given.GetKeep(), ledger.BoundOf(given.AtMost)
		if err := cmp.Or(parseID(&s.Debit, "sweep.debit", given.GetDebit()), parseID(&s.Credit, "sweep.credit", given.GetCredit())); err != nil {
			return ledger.Op{}, err
		} else if !s.Exists() {
			return ledger.Op{}, ledger.ErrSweepLacksAccount
		}
	}
	return ledger.NewGuarded(id, terms, guard)
}

func showGuarded(op *ledger.Op) *pb.Operation {
	guard := op.Guard()
	guarded := &pb.Guarded{Transaction: showTransaction(op).GetTransaction()}
	guarded.Conditions = showEach(guard.Conditions, func(c *ledger.Condition) *pb.Guarded_Condition {
		return &pb.Guarded_Condition{
			Account: streamcodec.FormatID(c.Account), Value: pb.Guarded_Condition_Value(c.Value), AtLeast: c.AtLeast.Pointer(), AtMost: c.AtMost.Pointer(),
		}
	})
	if s := &guard.Sweep; s.Exists() {
		guarded.Sweep = &pb.Guarded_Sweep{Debit: streamcodec.FormatID(s.Debit), Credit: streamcodec.FormatID(s.Credit), Keep: s.Keep, AtMost: s.AtMost.Pointer()}
	}
	return &pb.Operation{Kind: &pb.Operation_Guarded{Guarded: guarded}}
}
