package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"
)

// A [Transaction] moves money along all of its legs, or along none. With a deadline it is a hold, which only reserves the money.
// This file has its terms, and netting.go has its rules.
//
//	terms: uvarint(len(legs)), legs, uvarint(expires), len(reference), reference, len(refers to), refers to, uvarint(len(memo)), memo
//	leg:   debit, credit, uvarint(amount)
//
// In the short form, each account of a leg is a uvarint of its ordinal. See short.go.

const (
	// MaxLegs bounds a transaction's legs.
	MaxLegs = 256
	// MaxReferenceBytes bounds a transaction's reference.
	MaxReferenceBytes = 64
	// DefaultMaxHolds is the default limit on open holds.
	DefaultMaxHolds = 10_000_000
	// MaxLegBytes bounds an encoded leg.
	MaxLegBytes = 2*idBytes + 9

	maxLegsBytes        = 2 + MaxLegs*MaxLegBytes
	maxTransactionBytes = maxLegsBytes + 9 + 1 + MaxReferenceBytes + 1 + idBytes + 2 + MaxMemoBytes
)

// A Leg moves an amount between two accounts of one currency.
type Leg struct {
	Debit, Credit ID
	Amount        int64 // in minor units; positive
}

// TransactionTerms are the body of a [Transaction].
type TransactionTerms struct {
	Legs      []Leg // with none, the transaction is an event
	Memo      []byte
	Reference string // stored for reports; not unique
	RefersTo  ID     // stored and not checked; may be zero
	Expires   int64  // the deadline of a hold, in Unix nanoseconds; zero unless the transaction is a hold
}

// NewTransaction returns a valid operation, or an error that names the leg or field at fault. Legs count from 0.
func NewTransaction(id ID, t TransactionTerms) (Op, error) {
	if err := t.validate(); err != nil {
		return Op{}, err
	}
	b := AppendLegs(make([]byte, 0, len(t.Legs)*MaxLegBytes+len(t.Reference)+32), t.Legs)
	op, err := newOp(Transaction, id, t.appendAfterLegs(b), t.Memo)
	op.legsBytes = uint16(len(b))
	return op, err
}

// AppendTransaction is [NewTransaction] and then [Op.Append], without the copy between them.
func AppendTransaction(b []byte, id ID, t *TransactionTerms) ([]byte, error) {
	op := Op{ID: id, Memo: t.Memo}
	if err := cmp.Or(t.validate(), op.validateID(), op.validateMemo()); err != nil {
		return nil, err
	}
	return op.appendMemo(t.appendAfterLegs(AppendLegs(appendID(append(b, byte(Transaction)), &id), t.Legs))), nil
}

func (t *TransactionTerms) appendAfterLegs(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(t.Expires))
	return appendOptionalID(append(append(b, byte(len(t.Reference))), t.Reference...), t.RefersTo)
}

func (t *TransactionTerms) validate() error {
	switch {
	case len(t.Legs) > MaxLegs:
		return fmt.Errorf("the transaction has %d legs: it may have at most %d", len(t.Legs), MaxLegs)
	case len(t.Reference) > MaxReferenceBytes:
		return fmt.Errorf("the reference has %d bytes: shorten it to %d", len(t.Reference), MaxReferenceBytes)
	case !utf8.ValidString(t.Reference):
		return errors.New("the reference is not valid UTF-8: put binary data in the memo")
	case t.Expires < 0:
		return errors.New("the hold expires before 1970: give the time at which it ends")
	}
	for i, leg := range t.Legs {
		switch {
		case leg.Debit == ID{}:
			return fmt.Errorf("leg %d: the debit account is missing or all zeros", i)
		case leg.Credit == ID{}:
			return fmt.Errorf("leg %d: the credit account is missing or all zeros", i)
		case leg.Amount <= 0:
			return fmt.Errorf("leg %d: %w", i, notPositive(leg.Amount))
		}
	}
	return nil
}

// Transaction returns the terms of a valid [Transaction] or [Guarded], which must not be in short form.
func (op *Op) Transaction() TransactionTerms {
	legs, rest, _ := DecodeLegs(op.terms)
	expires, rest, _ := uvarint(rest)
	reference, rest, _ := shortBytes(rest, MaxReferenceBytes)
	refersTo, _, _ := optionalID(rest)
	return TransactionTerms{Legs: legs, Memo: op.Memo, Reference: string(reference), RefersTo: refersTo, Expires: int64(expires)}
}

// IsPost reports whether the operation must not apply after its hold's deadline, by any true clock. That is
// a resolve that posts, or an adjustment that captures, increases or extends.
func (op *Op) IsPost() bool {
	return op.Kind == Resolve && Action(op.terms[idBytes]&^ofParty) == Post || op.Kind == Adjust && !op.onlyFrees()
}

// IsHold reports whether a valid operation is a [Transaction] or a [Guarded] with a deadline.
func (op *Op) IsHold() bool {
	return op.Kind.HasLegs() && op.afterLegs()[0] != 0
}

func (op *Op) legCount() int {
	count, _, _ := uvarint(op.terms)
	return int(count)
}

// afterLegs returns the part of a transaction's terms that is the same in both forms.
func (op *Op) afterLegs() []byte { return op.terms[op.legsBytes:] }

// expires returns [TransactionTerms.Expires].
func (op *Op) expires() int64 {
	expires, _, _ := uvarint(op.afterLegs())
	return int64(expires)
}

// AppendLegs encodes a list of valid legs.
func AppendLegs(b []byte, legs []Leg) []byte {
	b = binary.AppendUvarint(b, uint64(len(legs)))
	for i := range legs {
		b = legs[i].append(b)
	}
	return b
}

func (l *Leg) append(b []byte) []byte {
	return binary.AppendUvarint(appendID(appendID(b, &l.Debit), &l.Credit), uint64(l.Amount))
}

// decode reads a leg that [skipLegs] has accepted.
func (l *Leg) decode(b []byte) (rest []byte) {
	amount, rest, _ := uvarint(b[2*idBytes:])
	l.Debit, l.Credit, l.Amount = ID(b), ID(b[idBytes:]), int64(amount)
	return rest
}

// DecodeLegs decodes what [AppendLegs] wrote at the front of b. No legs give nil.
func DecodeLegs(b []byte) (legs []Leg, rest []byte, ok bool) {
	if _, _, ok := skipLegs(b, false); !ok {
		return nil, nil, false
	}
	count, b, _ := uvarint(b)
	if count > 0 {
		legs = make([]Leg, count)
	}
	for i := range legs {
		b = legs[i].decode(b)
	}
	return legs, b, true
}

// skipLegs checks a list of legs. For the short form it also returns the highest ordinal on each side.
func skipLegs(b []byte, short bool) (highest Parties, rest []byte, ok bool) {
	count, b, ok := uvarint(b)
	if !ok || count > MaxLegs {
		return Parties{}, nil, false
	}
	for range count {
		if short {
			p, _, size := decodeNumbers(b)
			highest, b, ok = Parties{max(highest.Debit, p.Debit), max(highest.Credit, p.Credit)}, b[size:], size > 0
		} else {
			var amount uint64
			amount, b, _ = uvarint(b[min(2*idBytes, len(b)):])
			ok = int64(amount) > 0
		}
		if !ok {
			return Parties{}, nil, false
		}
	}
	return highest, b, true
}

func (op *Op) decodeTransaction(b []byte) (highest Parties, rest []byte, ok bool) {
	highest, rest, _ = skipLegs(b, op.shortLegs)
	op.legsBytes = uint16(len(b) - len(rest))
	expires, rest, _ := uvarint(rest)
	reference, rest, _ := shortBytes(rest, MaxReferenceBytes)
	_, rest, _ = optionalID(rest)
	if op.Kind == Guarded {
		legs, _, _ := uvarint(b)
		rest = skipGuard(rest, int(legs), expires != 0)
	}
	rest, ok = op.keepTerms(b, rest)
	return highest, rest, ok && expires <= math.MaxInt64 && (len(reference) == 0 || utf8.Valid(reference))
}

func (d Directory) describeTransaction(op *Op, named Parties) string {
	if !d.Holds(named) {
		return fmt.Sprintf("terms_with_ordinals=%x memo=%q", op.terms, op.Memo)
	}
	d.Expand(op, named)
	t := op.Transaction()
	return fmt.Sprintf("legs=%q expires=%d reference=%q refers_to=%v memo=%q", fmt.Sprint(t.Legs), t.Expires, t.Reference, t.RefersTo, t.Memo)
}
