package ledger

import (
	"bytes"
	"reflect"
	"testing"
)

// checkPlan compares a plan of some bytes with what a [LogDecoder] makes of them, and each transfer's record with [RecordEncoder.Append]'s.
func checkPlan(t *testing.T, body []byte) {
	var plan Plan
	var decoder LogDecoder
	var planned, general RecordEncoder
	parseErr, i := plan.Parse(body), 0
	for rest := body; len(rest) > 0; i++ {
		var want, got Op
		named, next, err := decoder.Decode(rest, &want)
		rest = next
		if err != nil {
			if parseErr == nil {
				t.Fatalf("a plan accepts %x", body)
			}
			return
		}
		if parseErr != nil {
			continue
		}
		if plan.Op(i, &got) != named || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(plan.Writer(i), decoder.Writer()) {
			t.Fatalf("operation %d of %x is planned as %+v, want %+v", i, body, got, want)
		}
		if plan.IsTransferWithin(i, 1<<32) {
			outcome, c := []Outcome{Applied, InsufficientFunds, DebitsBlocked}[i%3], Context{Time: int64(i / 2), Writer: plan.Writer(i)}
			record := general.Append(nil, &want, &Verdict{Outcome: outcome, Parties: named, Time: c.Time, Writer: c.Writer})
			if copied := planned.AppendTransfer(make([]byte, 0, i%2*MaxTransferRecordBytes), &plan, i, outcome, &c); !bytes.Equal(copied, record) {
				t.Fatalf("operation %d of %x has the record %x, want %x", i, body, copied, record)
			}
		}
	}
	if parseErr != nil || plan.Len() != i {
		t.Fatalf("%x has %d operations, but its plan has %d: %v", body, i, plan.Len(), parseErr)
	}
}

// plannedBody returns an entry with every kind of operation, in both forms, and with memos of every way to encode a length.
func plannedBody() []byte {
	ops := []*Op{
		opening(9, euro, 5), transaction(), transaction(leg(1, 2, 3), leg(2, 3, 1<<60)), hold(ID{7}, 1e18, leg(1, 2, 5)), resolve(ID{7}, Post),
		valid(NewAmend(ID{1}, AmendTerms{Account: numbered(1), Close: true})),
		{Kind: Cut, ID: ID{2}},
	}
	for _, size := range []int{0, 32, 32, 33, 128, 1} {
		ops = append(ops, &Op{Kind: Transfer, ID: ID{3}, Debit: numbered(1), Credit: numbered(2), Amount: 1 << (size % 63), Memo: bytes.Repeat([]byte{'m'}, size)})
	}
	var long []byte
	for _, op := range ops {
		long = op.Append(long)
	}
	d := populated(3).Directory()
	return bytes.Join([][]byte{Afters{{1, 5}}.Encode(), d.Shorten(long, d.Sign(Writer{Name: "ann"}, 0)), d.Shorten(long, WriterRef{}), long}, nil)
}

func TestAPlanAgreesWithTheDecoderOnDamagedEntries(t *testing.T) {
	body := plannedBody()
	for at := range body {
		checkPlan(t, body[:at+1])
		for _, mask := range []byte{1, 0x40, 0x80, body[at]} {
			body[at] ^= mask
			checkPlan(t, body)
			body[at] ^= mask
		}
	}
}

func FuzzPlan(f *testing.F) {
	f.Add(plannedBody())
	f.Fuzz(checkPlan)
}
