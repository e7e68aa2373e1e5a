package history

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestNoLineShowsAChangeThatHasWrapped(t *testing.T) {
	const half = 5e18
	for version, want := range map[vsr.Version]ledger.Outcome{5: ledger.Applied, 6: ledger.Overflow} {
		disk := memfs.New()
		s := newStoreAt(t, version, disk, statemachine.Options{}, statemachine.DefaultSettings())
		s.openPayerAndPayee()
		s.payAfter(time.Second, half)
		back := ledger.Leg{Debit: payee, Credit: payer, Amount: half}
		op, err := ledger.NewTransaction(ledger.ID{'t'}, ledger.TransactionTerms{Legs: []ledger.Leg{back, back}})
		s.must(err)
		s.apply(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil), time.Second)
		s.checkpointAfter(time.Second)
		if records, err := s.machine.Records(4, 0); err != nil || records[0].Outcome != want {
			t.Errorf("at version %d the transaction is %v: %v", version, records[0].Outcome, err)
		}
		if report, err := statemachine.Verify(disk.Clone()); err != nil || !report.Replayed || len(report.Problems) > 0 {
			t.Errorf("at version %d, verify finds %q: %v", version, report.Problems, err)
		}
		for _, account := range []ledger.ID{payer, payee} {
			statement := NewStatement(s.anchor(account), Point{}, Point{}, PageLimits{10, 1 << 20})
			if _, refused := errors.AsType[RangeError](finish(statement.Step, s.view)); refused != (want == ledger.Applied) {
				t.Errorf("at version %d the statement has %d lines", version, len(statement.Lines))
			}
			s.must(finish(NewStatement(s.anchor(account), Point{}, AtPosition(3), PageLimits{10, 1 << 20}).Step, s.view))
		}
	}
}
