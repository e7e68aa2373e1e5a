package ledger

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

// everyKind has an operation of each kind that a client may send at cluster version 6, with every field set.
func everyKind() []*Op {
	memo := []byte("memo")
	return []*Op{
		opening(9, euro, Unlimited),
		{Kind: Transfer, ID: ID{1}, Debit: numbered(1), Credit: numbered(2), Amount: 3, Memo: memo},
		valid(NewTransaction(ID{2}, TransactionTerms{Legs: []Leg{leg(1, 2, 300), leg(2, 3, 4)}, Memo: memo, Reference: "é", RefersTo: ID{1}, Expires: 1 << 60})),
		valid(NewResolve(ID{3}, ResolveTerms{Hold: ID{2}, Action: Void, Memo: memo})),
		valid(NewAmend(ID{4}, AmendTerms{Account: numbered(1), IfVersion: new(uint64(7)), Overdraft: new(int64(Unlimited)), CreditsBlocked: new(true), Close: true, Memo: memo})),
		{Kind: Cut, ID: ID{5}},
	}
}

// laterKinds is everyKind for cluster version 7.
func laterKinds() []*Op {
	memo := []byte("memo")
	return []*Op{
		valid(NewAdjust(ID{6}, AdjustTerms{Hold: ID{2}, Changes: []Change{{1, -300, 2}, {0, 5, 0}}, Expires: 1 << 61, Memo: memo})),
		valid(NewGuarded(ID{7}, TransactionTerms{Legs: []Leg{leg(1, 2, 300)}, Memo: memo, Reference: "é"}, Guard{
			[]Condition{{numbered(1), UnheldValue, Bound{true, -400}, Bound{true, 5}}}, Sweep{numbered(2), numbered(3), 7, Bound{true, 200}},
		})),
	}
}

func TestConstructorsNameWhatIsWrong(t *testing.T) {
	id, long := ID{1}, make([]byte, MaxMemoBytes+1)
	refusal := func(_ Op, err error) error { return err }
	for want, err := range map[string]error{
		"id is missing":        refusal(NewTransaction(ID{}, TransactionTerms{})),
		"257 legs":             refusal(NewTransaction(id, TransactionTerms{Legs: make([]Leg, MaxLegs+1)})),
		"leg 1: the debit":     refusal(NewTransaction(id, TransactionTerms{Legs: []Leg{leg(1, 2, 1), leg(0, 2, 1)}})),
		"leg 0: the credit":    refusal(NewTransaction(id, TransactionTerms{Legs: []Leg{leg(1, 0, 1)}})),
		"leg 0: amount -1":     refusal(NewTransaction(id, TransactionTerms{Legs: []Leg{leg(1, 2, -1)}})),
		"reference has 65":     refusal(NewTransaction(id, TransactionTerms{Reference: strings.Repeat("r", 65)})),
		"UTF-8":                refusal(NewTransaction(id, TransactionTerms{Reference: "\xff"})),
		"before 1970":          refusal(NewTransaction(id, TransactionTerms{Expires: -1})),
		"memo has 1025":        refusal(NewTransaction(id, TransactionTerms{Memo: long})),
		"hold is missing":      refusal(NewResolve(id, ResolveTerms{Action: Post})),
		"id of its own":        refusal(NewResolve(id, ResolveTerms{Hold: id, Action: Post})),
		"post or void":         refusal(NewResolve(id, ResolveTerms{Hold: ID{2}})),
		"account is missing":   refusal(NewAmend(id, AmendTerms{Close: true})),
		"-2 is negative":       refusal(NewAmend(id, AmendTerms{Account: id, Overdraft: new(int64(-2))})),
		"changes nothing":      refusal(NewAmend(id, AmendTerms{Account: id, IfVersion: new(uint64(1))})),
		"only the cluster":     (&Op{Kind: Expiry, ID: id}).Validate(),
		"resolve has no terms": (&Op{Kind: Resolve, ID: id}).Validate(),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAClientMaySendNothingThatOnlyTheClusterWrites(t *testing.T) {
	d := populated(3).Directory()
	signedBatch := d.Shorten(opening(9, euro, 0).Append(nil), d.Sign(Writer{Name: "root", Admin: true}, 0))
	for name, batch := range map[string][]byte{
		"ordinals":       d.Shorten(transaction(leg(1, 2, 1)).Append(nil), WriterRef{}),
		"a writer":       signedBatch,
		"another writer": signedBatch[tagBytes(signedBatch):],
	} {
		if _, err := DecodeOp(batch, new(Op)); err == nil {
			t.Errorf("a batch with %s was accepted", name)
		}
	}
	for _, kind := range []Kind{Expiry, HoldEnd} {
		if _, _, err := CountLogged((&Op{Kind: kind, ID: ID{1}}).Append(nil)); err == nil {
			t.Errorf("a batch with a record of the kind %v was accepted", kind)
		}
	}
}

func TestTheLargestTransactionFitsItsBounds(t *testing.T) {
	terms := TransactionTerms{Memo: make([]byte, MaxMemoBytes), Reference: strings.Repeat("r", MaxReferenceBytes), RefersTo: ID{1}, Expires: 1 << 62}
	for range MaxLegs {
		terms.Legs = append(terms.Legs, leg(1, 2, 1<<62))
	}
	op, writer := valid(NewTransaction(ID{1}, terms)), NewAccounts().Directory().Sign(Writer{Name: strings.Repeat("w", 500), Front: strings.Repeat("f", 500), Party: 65535}, 0)
	v := &Verdict{Outcome: Overflow, Time: -1 << 63, Writer: writer, Details: make([]byte, idBytes)}
	if size := len(new(RecordEncoder).Append(nil, op, v)); len(op.Append(nil)) != MaxOpBytes-MaxGuardBytes || size != maxFramingBytes+MaxOpBytes-MaxGuardBytes+idBytes || size > v.MaxBytes(op) {
		t.Errorf("the operation has %d bytes, and its record %d", len(op.Append(nil)), size)
	}
}

// FuzzEveryKind requires that whatever decodes is what a constructor makes, so that equal operations have equal bytes.
// It must also come back from the short form, and execute.
func FuzzEveryKind(f *testing.F) {
	for _, op := range append(everyKind(), laterKinds()...) {
		b := op.Append(nil)
		for at := range b {
			f.Add(b[:at+1])
			for _, mask := range []byte{1, 2, 0x20, 0x80} {
				changed := bytes.Clone(b)
				changed[at] ^= mask
				f.Add(changed)
			}
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var op, logged Op
		_, _, _ = DecodeLogged(b, &logged)
		rest, err := DecodeOp(b, &op)
		if err != nil {
			return
		}
		b, made := b[:len(b)-len(rest)], &op
		switch op.Kind {
		case Transaction:
			made = new(op) // only the constructor refuses a leg with the zero id
			if again, err := NewTransaction(op.ID, op.Transaction()); err == nil || !strings.Contains(err.Error(), "all zeros") {
				made = valid(again, err)
			}
		case Resolve:
			made = valid(NewResolve(op.ID, op.Resolve()))
		case Guarded:
			if again, err := NewGuarded(op.ID, op.Transaction(), op.Guard()); err == nil || !strings.HasPrefix(err.Error(), "leg ") {
				made = valid(again, err)
			}
		case Adjust:
			made = valid(NewAdjust(op.ID, op.Adjust()))
		case Amend:
			made = valid(NewAmend(op.ID, op.Amend()))
		default:
		}
		a := populated(3)
		named, _, err := DecodeLogged(a.Directory().Shorten(b, WriterRef{ordinal: 40}), &logged)
		a.Directory().Expand(&logged, named)
		if err != nil || !bytes.Equal(made.Append(nil), b) || !reflect.DeepEqual(logged, op) {
			t.Fatalf("%x decodes to %+v, which comes back as %+v and %+v (%v)", b, op, made, logged, err)
		}
		if a.Execute(&op, new(Resolved), Unbounded()) == 0 || a.Audit() != nil {
			t.Fatalf("%+v has no outcome, or fails the audit: %v", op, a.Audit())
		}
	})
}
