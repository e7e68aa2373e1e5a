package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// everyForm has each kind with each outcome that a byte can hold, with and without known parties.
func everyForm() (records []StoredRecord) {
	for outcome := range 255 {
		short := Op{Kind: Transfer, ID: ID{1, byte(outcome)}, Amount: 7, Memo: make([]byte, outcome*MaxMemoBytes/254)}
		for _, r := range []StoredRecord{
			{Record: Record{Op: *opening(outcome+1, euro, Unlimited)}},
			{Record: Record{Op: *transfer(1, 2, 3)}},
			{Record: Record{Op: short}, Parties: Parties{1, 1 << 31}},
		} {
			r.Op.ID[15] = 1
			r.Position, r.Time, r.Outcome = Position(len(records)+1), int64(outcome/2)<<40, Outcome(outcome+1)
			records = append(records, r)
		}
	}
	return records
}

func TestEveryKindAndOutcomeHasARecord(t *testing.T) {
	want := everyForm()
	var encoder RecordEncoder
	var block []byte
	for _, r := range want {
		before := len(block)
		block = encoder.Append(block, &r.Op, new(r.Verdict()))
		if size := len(block) - before; size < MinRecordBytes || size > MaxRecordBytes {
			t.Fatalf("record %d takes %d bytes", r.Position, size)
		}
	}
	same := func(a, b StoredRecord) bool {
		return a.Op.Equal(&b.Op) && a.Parties == b.Parties && a.Position == b.Position && a.Time == b.Time && a.Outcome == b.Outcome
	}
	for _, skip := range []int{0, 1, 100, len(want) - 1} {
		got, rest, ok := DecodeRecords(nil, block, 1, skip, len(want)-skip)
		if !ok || len(rest) > 0 || !slices.EqualFunc(got, want[skip:], same) {
			t.Errorf("after skipping %d, the records differ (ok: %v, %d bytes left)", skip, ok, len(rest))
		}
	}
}

func TestATruncatedEnvelopeIsMalformed(t *testing.T) {
	op := opening(1, euro, 5)
	record := new(RecordEncoder).Append(nil, op, &Verdict{Outcome: 200, Time: 1 << 60})
	for size := range record {
		for skip := range 2 {
			if _, _, ok := DecodeRecords(nil, record[:size], 1, skip, 1-skip); ok {
				t.Errorf("%d of %d bytes were accepted", size, len(record))
			}
		}
	}
}

func TestSkimmingAgreesWithDecoding(t *testing.T) {
	rng, directory := rand.New(rand.NewPCG(1, 1)), populated(300).Directory()
	var skimmer Skimmer
	for range 3000 {
		var encoder RecordEncoder
		var block []byte
		count, verdict, memo := 1+rng.IntN(32), Verdict{}, []byte(nil)
		for i := range count {
			op := &Op{Kind: Transfer, ID: ID{1, byte(i)}, Amount: 1 + rng.Int64()>>(1+rng.IntN(62)), Memo: memo}
			verdict.Outcome, verdict.Parties = Outcome(1+rng.IntN(8)), Parties{Ordinal(1 + rng.IntN(302)), Ordinal(1 + rng.IntN(300))}
			switch rng.IntN(12) {
			case 0:
				op, verdict.Parties = everyKind()[rng.IntN(len(everyKind()))], Parties{}
			case 1:
				verdict.Time += rng.Int64N(1e9)
			case 2:
				memo = bytes.Repeat([]byte{byte(i)}, rng.IntN(40))
			}
			block = encoder.Append(block, op, &verdict)
		}
		if rng.IntN(4) == 0 {
			block[rng.IntN(len(block))] ^= 1 << rng.IntN(8)
		}
		skip := rng.IntN(count)
		want, wantRest, wantOK := DecodeRecords(nil, block, 1, 0, count)
		got, rest, ok := skimmer.Skim(block, 0, count)
		if ok != wantOK || len(rest) != len(wantRest) {
			t.Fatalf("skimming gave %v and left %d bytes, and decoding %v and %d", ok, len(rest), wantOK, len(wantRest))
		} else if ok {
			got, _, _ = skimmer.Skim(block, skip, count-skip)
		}
		for i := range got {
			g, w := &got[i], &want[skip+i]
			same := g.ID == w.Op.ID && g.Kind == w.Op.Kind && g.Time == w.Time && g.Outcome == w.Outcome && g.Parties == w.Parties && g.Amount == w.Op.Amount
			// The skimmer checks a writer only in the record that names that writer.
			if op, known := skimmer.Expand(g, &directory), w.Expand(directory); !same || known && (op == nil || !op.Equal(&w.Op)) || op != nil && !directory.Holds(w.Parties) {
				t.Fatalf("skimming gave %+v and %+v, and decoding %+v", g, op, w)
			}
		}
	}
}
