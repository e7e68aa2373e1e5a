package ledger

import (
	"encoding/hex"
	"strings"
	"testing"
)

// The expected digest comes from a separate program, which was written from the published encoding.
func TestTheDigestHasThePublishedEncoding(t *testing.T) {
	record := func(op *Op) *Record {
		return &Record{
			Position: 10, Time: 20, Outcome: InsufficientFunds, Op: *op,
			Writer: Writer{Name: "ann", Admin: true}, DeclinedAccount: numbered(2), HoldLegs: []Leg{leg(1, 2, 3)},
		}
	}
	d := NewDigest([32]byte{1})
	for _, op := range append(everyKind(), &Op{Kind: Expiry, ID: ID{2}}, &Op{Kind: HoldEnd, ID: ID{2}}) {
		d.AddRecord(record(op))
	}
	d, err := ResumeDigest(d.AppendState(nil))
	if err != nil {
		t.Fatal(err)
	}
	d.AddCut(30, ID{6})
	d.AddHold(record(everyKind()[2]))
	d.AddAccount(&Account{ID: numbered(1), Currency: euro, Overdraft: Unlimited, Balance: -2, Held: 3, Version: 4, DebitsBlocked: true, Closed: true})
	if sum := d.Sum(); hex.EncodeToString(sum[:]) != "b651fc6ef0fb78b04bfebfb79b9f1ada1b3a493174c0d3e9889b5ad6122ef241" {
		t.Errorf("the digest is %x", sum)
	}
}

// Replicas that were built by different releases of Go must write the same checkpoint.
func TestADigestUnderWayHasFixedBytes(t *testing.T) {
	const initial = "6a09e667bb67ae853c6ef372a54ff53a510e527f9b05688c1f83d9ab5be0cd19"
	want := "73686103" + initial + "01" + strings.Repeat("00", 63) + "0000000000000020"
	if got := hex.EncodeToString(NewDigest([32]byte{1}).AppendState(nil)); got != want {
		t.Errorf("the state is %s", got)
	}
}
