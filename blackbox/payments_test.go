package main

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// paymentReads are the reads that addPayments adds.
type paymentReads struct{ open, held, cut, again, ended *Call }

// addPayments goes on from a sound record. A hold is placed at position 6, and a cut is made. The hold, its account and
// the cut are read. The hold then expires, and is read again.
func addPayments(r *Record) paymentReads {
	const applied = pb.Outcome_OUTCOME_APPLIED
	legs := []*pb.Leg{{Debit: "g.1", Credit: "g.0", Amount: 20}}
	op := transactionOp(&pb.Transaction{Id: "h", Legs: legs, Hold: &pb.Hold{Expires: timestamppb.New(time.Unix(40, 0))}}, "")
	hold, cut := Entry{Position: 6, Op: op, Outcome: applied, Time: int64(30 * second)}, Entry{Position: 7, Op: cutOp("c"), Outcome: applied, Time: int64(31 * second)}
	op = opOf(&pb.Operation{Kind: &pb.Operation_Expiry{Expiry: &pb.Ref{Id: "h"}}})
	expiry := Entry{Position: 8, Op: op, Outcome: applied, Time: int64(40 * second), Details: detailsText(&pb.Record{HoldLegs: legs})}
	everyLog(r, func(l []Entry) []Entry { return append(l, hold, cut, expiry) })
	for i := range r.Logs {
		r.Logs[i].Digests = make([]uint64, 9)
	}
	seen := Cut{Position: 7, Digest: [32]byte{1}, Own: hashOf(books.Contents{Holds: []books.Record{*hold.booked()}, Accounts: []books.Account{
		{ID: idOf("g.0"), Currency: currencyOf("EUR"), Overdraft: 100, Balance: -50}, {ID: idOf("g.1"), Currency: currencyOf("EUR"), Balance: 50, Held: 20},
	}})}
	first := len(r.Calls)
	for i, c := range []Call{
		{Kind: write, Op: hold.Op, Position: 6, Entry: hold},
		{Kind: write, Op: cut.Op, Position: 7, Entry: cut},
		{Kind: getHold, Op: Op{ID: "h"}, Position: 7, Found: true, Entry: hold},
		{Kind: balance, Op: Op{ID: "g.1"}, Position: 7, Found: true, Balance: 50, Terms: Terms{Held: 20}, Entry: Entry{Op: opening("g.1", 0)}},
		{Kind: readCut, Op: Op{ID: "c"}, Position: 7, Cut: new(seen)},
		{Kind: readCut, Op: Op{ID: "c"}, Position: 7, Cut: new(seen)},
		{Kind: getHold, Op: Op{ID: "h"}, Position: 8, Found: true, Entry: hold, Ending: &expiry},
	} {
		c.Answer, c.Start = answered, time.Duration(30+2*i)*second
		c.End = c.Start + time.Millisecond
		r.Calls = append(r.Calls, c)
	}
	r.Calls[first+1].Start = time.Duration(cut.Time)
	r.Notes = append(r.Notes, Note{At: 20 * second, Kind: light})
	reads := r.Calls[first+2:]
	return paymentReads{&reads[0], &reads[1], &reads[2], &reads[3], &reads[4]}
}

func paymentPlants() []plant {
	inReads := func(check string, change func(paymentReads)) plant {
		return plant{check, func(r *Record) { change(addPayments(r)) }}
	}
	inLog := func(check string, position int, change func(*Entry)) plant {
		return plant{check, func(r *Record) {
			addPayments(r)
			everyLog(r, func(l []Entry) []Entry { change(&l[position-1]); return l })
		}}
	}
	refuse := func(c *Call, reason pb.Reason) { c.Answer, c.Error = refused, reason.String() }
	return []plant{
		inReads("hold", func(p paymentReads) { p.open.Found, p.open.Entry = false, Entry{} }),
		inReads("hold", func(p paymentReads) { p.open.Ending = p.ended.Ending }),
		inReads("hold", func(p paymentReads) { p.ended.Ending = nil }),
		inReads("hold", func(p paymentReads) {
			p.open.Answer, p.open.Error, p.open.End = unknown, idExpired, 30500*time.Millisecond
		}),
		inReads("retention", func(p paymentReads) { p.ended.Found, p.ended.Entry, p.ended.Ending = false, Entry{}, nil }),
		inReads("retention", func(p paymentReads) { p.ended.Found, p.ended.Entry = false, Entry{} }),
		inReads("stale-read", func(p paymentReads) { p.open.Start, p.open.End = time.Minute, time.Minute }),
		inReads("wrong-read", func(p paymentReads) { p.held.Terms.Held = 0 }),
		inReads("cut", func(p paymentReads) { p.cut.Cut.Own[0]++ }),
		inReads("cut", func(p paymentReads) { p.cut.Cut.PreviousPosition++ }),
		inReads("cut", func(p paymentReads) { p.again.Cut.Digest[0]++ }),
		inReads("cut", func(p paymentReads) { refuse(p.again, pb.Reason_REASON_NOT_FOUND) }),
		inReads("cut", func(p paymentReads) { refuse(p.again, pb.Reason_REASON_EXPIRED) }),
		inLog("replay", 6, func(e *Entry) { e.Outcome, e.Declined = pb.Outcome_OUTCOME_INSUFFICIENT_FUNDS, "g.1" }),
		inLog("expiry", 8, func(e *Entry) { e.Time-- }),
		inLog("writer", 6, func(e *Entry) { e.Writer = adminName }),
		inLog("writer", 8, func(e *Entry) { e.Writer = adminName }),
	}
}

func TestSoundPaymentsPass(t *testing.T) {
	r := sound()
	addPayments(r)
	if v := check(r); len(v.violations) > 0 || v.tested["hold"] != 2 || v.tested["cut"] < 2 {
		t.Fatalf("%+v", v)
	}
}

func TestOnlyAnUpgradeLeavesAPositionsVersionInDoubt(t *testing.T) {
	r := sound()
	r.Versions = []VersionSpell{{7, 0, 3 * second / 2}, {8, 5 * second / 2, never}}
	k := &checker{Record: r, log: r.Logs[0].Entries, highest: []uint64{0}, writes: map[string]*sending{}}
	k.tested = map[string]int{}
	k.collect()
	versionAt := k.versionsByPosition()
	for i, want := range []int{7, 7, 0, 8, 8} {
		if got := versionAt(uint64(i + 1)); got != want {
			t.Errorf("position %d has version %d, want %d", i+1, got, want)
		}
	}
}
