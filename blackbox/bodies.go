package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file converts the kinds of operation that cluster version 5 added: between the schema, the record, the batch stream and the model.

// understood is the cluster version whose kinds the checker knows.
const understood = 8

// textOf returns a message as JSON that is the same for equal messages.
func textOf(m proto.Message) string {
	var compact bytes.Buffer
	text, err := protojson.Marshal(m)
	must(err)
	must(json.Compact(&compact, text))
	return compact.String()
}

// opOf gives the cluster's own records ids that no client uses, so that each may be in the log once.
func opOf(m *pb.Operation) Op {
	var id string
	switch kind := m.GetKind().(type) {
	case nil:
		return Op{}
	case *pb.Operation_OpenAccount:
		return Op{ID: kind.OpenAccount.Id, Amount: kind.OpenAccount.Overdraft, Currency: kind.OpenAccount.Currency}
	case *pb.Operation_Transfer:
		t := kind.Transfer
		return Op{ID: t.Id, Debit: t.Debit, Credit: t.Credit, Amount: t.Amount, Memo: memoOf(t)}
	case *pb.Operation_Transaction:
		id = kind.Transaction.Id
	case *pb.Operation_Guarded:
		id = kind.Guarded.Transaction.GetId()
	case *pb.Operation_Adjust:
		id = kind.Adjust.Id
	case *pb.Operation_Resolve:
		id = kind.Resolve.Id
	case *pb.Operation_Amend:
		id = kind.Amend.Id
	case *pb.Operation_Assign:
		id = kind.Assign.Id
	case *pb.Operation_Cut:
		id = kind.Cut.Id
	case *pb.Operation_Expiry:
		id = kind.Expiry.Id + " expires"
	case *pb.Operation_HoldEnd:
		id = kind.HoldEnd.Id + " ends"
	}
	return Op{ID: id, Body: textOf(m)}
}

func (op Op) byCluster() bool { return strings.Contains(op.ID, " ") }
func (op Op) opens() bool     { return op.Debit == "" && op.Body == "" }

type noted interface {
	GetMemo() string
	GetMemoData() []byte
}

func memoOf(m noted) string { return m.GetMemo() + string(m.GetMemoData()) }

// detailsText returns what the ledger has computed for a record, or nothing.
func detailsText(r *pb.Record) string {
	if len(r.HoldLegs) == 0 && r.HoldReference == nil && r.Moved == nil && r.Remainder == nil {
		return ""
	}
	return textOf(&pb.Record{HoldLegs: r.HoldLegs, HoldReference: r.HoldReference, Moved: r.Moved, Remainder: r.Remainder})
}

func bookTransaction(t *pb.Transaction) books.Op {
	return books.Op{Kind: books.Transaction, Legs: bookLegs(t.Legs), Expires: deadlineOf(t), Reference: t.Reference, RefersTo: idOf(t.RefersTo.GetId()), Memo: memoOf(t)}
}

func idOf(text string) books.ID { return books.ID(packID(make([]byte, 0, 16), text)) }

func currencyOf(text string) (currency [3]byte) {
	copy(currency[:], text)
	return currency
}

func bookLegs(legs []*pb.Leg) (converted []books.Leg) {
	for _, leg := range legs {
		converted = append(converted, books.Leg{Debit: idOf(leg.Debit), Credit: idOf(leg.Credit), Amount: leg.Amount})
	}
	return converted
}

func bookAccount(a *pb.Account) books.Account {
	return books.Account{
		ID: idOf(a.Id), Currency: currencyOf(a.Currency), Overdraft: a.Overdraft, Balance: a.Balance,
		Held: a.Held, Version: a.Version, DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Closed: a.Closed, Party: books.Party(a.GetParty()),
	}
}

// booked returns an entry as the model takes it.
func (e Entry) booked() *books.Record {
	r := &books.Record{Position: e.Position, Time: e.Time, Writer: e.Writer, Result: books.Result{Outcome: books.Outcome(e.Outcome), DeclinedAccount: idOf(e.Declined)}}
	switch kind := e.Op.message().Kind.(type) {
	case *pb.Operation_OpenAccount:
		r.Op = books.Op{Kind: books.Opening, Currency: currencyOf(e.Op.Currency), Overdraft: &e.Op.Amount}
	case *pb.Operation_Transfer:
		r.Op = books.Op{Kind: books.Transfer, Legs: []books.Leg{{Debit: idOf(e.Op.Debit), Credit: idOf(e.Op.Credit), Amount: e.Op.Amount}}, Memo: e.Op.Memo}
	case *pb.Operation_Transaction:
		r.Op = bookTransaction(kind.Transaction)
	case *pb.Operation_Guarded:
		r.Op = bookGuarded(kind.Guarded)
	case *pb.Operation_Adjust:
		r.Op = bookAdjust(kind.Adjust)
	case *pb.Operation_Resolve:
		r.Op = books.Op{Kind: books.Resolve, Hold: idOf(kind.Resolve.Hold.GetId()), HoldParty: bookParty(kind.Resolve.Hold), Post: kind.Resolve.Action == pb.Resolve_ACTION_POST, Memo: memoOf(kind.Resolve)}
	case *pb.Operation_Amend:
		a := kind.Amend
		r.Op = books.Op{
			Kind: books.Amend, Account: idOf(a.Account), IfVersion: a.IfVersion, Overdraft: a.Overdraft,
			DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Close: a.Close, Memo: memoOf(a),
		}
	case *pb.Operation_Assign:
		r.Op = books.Op{Kind: books.Assign, Account: idOf(kind.Assign.Account), AssignedTo: books.Party(kind.Assign.GetParty()), Memo: memoOf(kind.Assign)}
	case *pb.Operation_Cut:
		r.Kind = books.Cut
	case *pb.Operation_Expiry:
		r.Kind = books.Expiry
	case *pb.Operation_HoldEnd:
		r.Kind = books.HoldEnd
	}
	r.ID, r.Party = idOf(e.Op.subject()), books.Party(e.Party)
	if e.Details != "" {
		var details pb.Record
		must(protojson.Unmarshal([]byte(e.Details), &details))
		r.Details = bookDetails(&r.Op, &details)
	}
	return r
}

// subject returns an operation's id, or for the cluster's own record that of the hold.
func (op Op) subject() string {
	id, _, _ := strings.Cut(op.ID, " ")
	return id
}

// deadlineOf returns zero for a transaction that is no hold.
func deadlineOf(t *pb.Transaction) int64 { return t.Hold.GetExpires().AsTime().UnixNano() }

// The bits of a packed amendment's fields.
const (
	setsDebits = 1 << iota
	blocksDebits
	setsCredits
	blocksCredits
	setsOverdraft
	checksVersion
	closes
)

func packText(to []byte, text string) []byte {
	return append(binary.AppendUvarint(to, uint64(len(text))), text...)
}

// packTransaction packs the fields before the memo.
func packTransaction(to []byte, t *pb.Transaction) []byte {
	to = binary.AppendUvarint(packID(to, t.Id), uint64(len(t.Legs)))
	for _, leg := range t.Legs {
		to = binary.AppendUvarint(packID(packID(to, leg.Debit), leg.Credit), uint64(leg.Amount))
	}
	var refersTo []byte
	if t.RefersTo != nil {
		refersTo = packID(nil, t.RefersTo.Id)
	}
	return packText(packText(binary.AppendUvarint(to, uint64(deadlineOf(t))), t.Reference), string(refersTo))
}

func packBody(to []byte, m *pb.Operation) []byte {
	switch kind := m.Kind.(type) {
	case *pb.Operation_Transaction:
		return packText(packTransaction(append(to, 4), kind.Transaction), memoOf(kind.Transaction))
	case *pb.Operation_Guarded:
		return packGuarded(to, kind.Guarded)
	case *pb.Operation_Adjust:
		return packAdjust(to, kind.Adjust)
	case *pb.Operation_Resolve:
		r := kind.Resolve
		return packText(packHold(packID(append(to, 5), r.Id), r.Hold, byte(r.Action)), memoOf(r))
	case *pb.Operation_Assign:
		a := kind.Assign
		return packText(binary.AppendUvarint(packID(packID(append(to, 14), a.Id), a.Account), uint64(a.GetParty())), memoOf(a))
	case *pb.Operation_Amend:
		a := kind.Amend
		var fields byte
		for bit, set := range []bool{a.DebitsBlocked != nil, a.GetDebitsBlocked(), a.CreditsBlocked != nil, a.GetCreditsBlocked(), a.Overdraft != nil, a.IfVersion != nil, a.Close} {
			if set {
				fields |= 1 << bit
			}
		}
		var overdraft uint64
		if a.Overdraft != nil {
			overdraft = uint64(*a.Overdraft + 1)
		}
		to = append(packID(packID(append(to, 6), a.Id), a.Account), fields)
		return packText(binary.AppendUvarint(binary.AppendUvarint(to, a.GetIfVersion()), overdraft), memoOf(a))
	}
	return packID(append(to, 7), m.GetCut().Id)
}

func (u *unpacker) text() string { return string(u.take(int(u.unsigned()))) }

func (u *unpacker) legs() (legs []*pb.Leg) {
	for count := u.unsigned(); count > 0 && !u.bad; count-- {
		legs = append(legs, &pb.Leg{Debit: u.id(), Credit: u.id(), Amount: int64(u.unsigned())})
	}
	return legs
}

// transaction takes the fields before the memo.
func (u *unpacker) transaction() *pb.Transaction {
	t := &pb.Transaction{Id: u.id(), Legs: u.legs()}
	if expires := u.unsigned(); expires != 0 {
		t.Hold = &pb.Hold{Expires: timestamppb.New(time.Unix(0, int64(expires)))}
	}
	t.Reference = u.text()
	if id := u.text(); id != "" {
		t.RefersTo = &pb.Ref{Id: (&unpacker{rest: []byte(id)}).id()}
	}
	return t
}

// body takes the rest of a record, after the byte that gives its kind.
func (u *unpacker) body(kind byte) (op Op, holdLegs []*pb.Leg) {
	switch kind {
	case 4:
		return transactionOp(u.transaction(), u.text()), nil
	case 11:
		return u.adjust(), u.legs()
	case 12:
		return u.guarded(), nil
	case 5:
		id := u.id()
		hold, action := u.hold()
		return resolveOp(&pb.Resolve{Id: id, Hold: hold, Action: pb.Resolve_Action(action)}, u.text()), u.legs()
	case 14:
		a := &pb.Assign{Id: u.id(), Account: u.id(), Party: new(uint32(u.unsigned()))}
		u.text() // the memo, which no caller gives
		return assignOp(a), nil
	case 6:
		a, fields := &pb.Amend{Id: u.id(), Account: u.id()}, u.take(1)[0]
		a.IfVersion, a.Overdraft = given(fields&checksVersion != 0, u.unsigned()), given(fields&setsOverdraft != 0, int64(u.unsigned())-1)
		a.DebitsBlocked, a.CreditsBlocked = given(fields&setsDebits != 0, fields&blocksDebits != 0), given(fields&setsCredits != 0, fields&blocksCredits != 0)
		a.Close = fields&closes != 0
		return amendOp(a, u.text()), nil
	case 7:
		return cutOp(u.id()), nil
	case 8:
		return opOf(&pb.Operation{Kind: &pb.Operation_Expiry{Expiry: &pb.Ref{Id: u.id()}}}), u.legs()
	case 9:
		return opOf(&pb.Operation{Kind: &pb.Operation_HoldEnd{HoldEnd: &pb.Ref{Id: u.id()}}}), nil
	}
	u.take(-1)
	return Op{}, nil
}

// given returns an optional field.
func given[T any](set bool, value T) *T {
	if !set {
		return nil
	}
	return &value
}

func transactionOp(t *pb.Transaction, memo string) Op {
	if memo != "" {
		t.Note = &pb.Transaction_Memo{Memo: memo}
	}
	return opOf(&pb.Operation{Kind: &pb.Operation_Transaction{Transaction: t}})
}

func resolveOp(r *pb.Resolve, memo string) Op {
	if memo != "" {
		r.Note = &pb.Resolve_Memo{Memo: memo}
	}
	return opOf(&pb.Operation{Kind: &pb.Operation_Resolve{Resolve: r}})
}

func amendOp(a *pb.Amend, memo string) Op {
	if memo != "" {
		a.Note = &pb.Amend_Memo{Memo: memo}
	}
	return opOf(&pb.Operation{Kind: &pb.Operation_Amend{Amend: a}})
}

func cutOp(id string) Op { return opOf(&pb.Operation{Kind: &pb.Operation_Cut{Cut: &pb.Cut{Id: id}}}) }
