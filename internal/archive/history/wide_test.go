package history

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// quietAccount is opened by newWideStore, and never used.
var quietAccount = ledger.ID{'q'}

// newWideStore makes transactions that repeat one leg as often as is allowed.
func newWideStore(t *testing.T, count uint64) (*store, ledger.Leg) {
	f := newStore(t, memfs.New(), statemachine.Options{}, statemachine.Settings{SegmentBytes: 1 << 20, CheckpointBytes: 64 << 20, ChunkBytes: 64 << 10})
	leg := ledger.Leg{Debit: ledger.ID{'a'}, Credit: ledger.ID{'b'}, Amount: 1}
	for _, id := range []ledger.ID{quietAccount, leg.Debit, leg.Credit} {
		op := ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
		f.apply(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil), time.Millisecond)
	}
	for n := range count {
		op, err := ledger.NewTransaction(datedID(f.now, n<<2), ledger.TransactionTerms{Legs: slices.Repeat([]ledger.Leg{leg}, ledger.MaxLegs)})
		f.must(err)
		f.apply(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil), time.Millisecond)
	}
	return f, leg
}

func TestTheLegsOfUnlistedRecordsCountAsWork(t *testing.T) {
	const steps, count = 3, 3 * stepWork * scannedPerWork / ledger.MaxLegs
	f, leg := newWideStore(t, count)
	located := func() *Statement {
		s := NewStatement(f.anchor(leg.Credit), Point{}, Point{}, PageLimits{1, 1 << 20})
		_, err := s.Step(f.view())
		f.must(err)
		return s
	}

	s, took := located(), 0
	for ; s.phase == summing; took++ {
		_, err := s.Step(f.view())
		f.must(err)
	}
	if took < steps || s.Opening != (Balance{}) {
		t.Errorf("the sum took %d steps, and gave the opening balance %+v", took, s.Opening)
	}

	s = located()
	s.scanned = maxUnlisted - 2*count // which leaves enough for the records, but not for their legs
	if err := finish(s.Step, f.view); !errors.Is(err, ErrUnlisted) {
		t.Errorf("past the limit, the statement ended with %v", err)
	}
}

func TestAStepOfActivityScansNoMoreLegsThanItsBudget(t *testing.T) {
	knownbug.Open(t, "money-activity-takes-seconds-after-wide-records")
	const mostRecords = 2*stepWork*scannedPerWork/ledger.MaxLegs + maxScanRecords // the budget, and the scan that exhausts it
	f, _ := newWideStore(t, mostRecords*3/2)
	s := NewActivity(f.anchor(quietAccount), Point{}, PageLimits{10, 1 << 20})
	for done, next := false, f.machine.Last(); !done; {
		var err error
		done, err = s.Step(f.view())
		f.must(err)
		if s.Next != 0 && s.Next+mostRecords < next {
			t.Fatalf("one step has scanned %d records of %d legs", next-s.Next, ledger.MaxLegs)
		}
		next = cmp.Or(s.Next, next)
	}
}
