package ledger

import (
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
