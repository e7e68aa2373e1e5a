package history

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var payer, payee = ledger.ID{'a'}, ledger.ID{'b'}

// retainingAnHour returns a store in which payer and payee are open.
func retainingAnHour(t *testing.T) *store {
	settings, options := statemachine.DefaultSettings(), statemachine.Options{}
	settings.RetainAge, options.Thresholds.Lists = time.Hour, postings.Geometry{LeafWidth: 4}
	s := newStore(t, memfs.New(), options, settings)
	s.openPayerAndPayee()
	return s
}

func (s *store) openPayerAndPayee() {
	for _, id := range []ledger.ID{payer, payee} {
		op := ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
		s.apply(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil), time.Second)
	}
}

func (s *store) payAfter(d time.Duration, amount int64) {
	op := ledger.Op{Kind: ledger.Transfer, ID: datedID(s.now, 0), Debit: payer, Credit: payee, Amount: amount}
	s.apply(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil), d)
}

func (s *store) checkpointAfter(d time.Duration) {
	s.apply(vsr.Entry{Kind: vsr.KindCheckpoint}, nil, d)
}

func TestAStatementMayBeginInTheQuietSpellAfterExpiredHistory(t *testing.T) {
	s := retainingAnHour(t)
	s.payAfter(time.Second, 5)
	friday := s.now.UnixNano()
	s.checkpointAfter(time.Second)
	s.payAfter(48*time.Hour, 7)
	for range 3 { // before and after the thinning
		from := func(time int64) *Statement {
			return NewStatement(s.anchor(payee), AtTime(time), Point{}, PageLimits{10, 1 << 20})
		}
		statement, balance := from(friday+1), NewPastBalance(s.anchor(payee), AtTime(friday))
		if err := finish(statement.Step, s.view); err != nil || statement.Opening.Balance != 5 || len(statement.Lines) != 1 {
			t.Errorf("the statement is %+v: %v", statement.Cursor, err)
		}
		if err := finish(balance.Step, s.view); err != nil || balance.Closing.Balance != 5 {
			t.Errorf("the past balance is %+v: %v", balance.Closing, err)
		}
		if _, expired := errors.AsType[*storage.ExpiredError](finish(from(friday).Step, s.view)); !expired {
			t.Error("a statement that needs the expired payment was not refused")
		}
		s.checkpointAfter(time.Minute)
	}
}

func TestAStatementWithTheDefaultStartOutlastsAnExpiryInItsFirstPage(t *testing.T) {
	s := retainingAnHour(t)
	for range 10 {
		s.payAfter(time.Second, 1)
	}
	s.checkpointAfter(time.Second)
	s.payAfter(50*time.Minute, 7)
	statement := NewStatement(s.anchor(payee), Point{}, Point{}, PageLimits{100, 1 << 20})
	for len(statement.Lines) == 0 {
		_, err := statement.Step(s.view())
		s.must(err)
	}
	s.checkpointAfter(20 * time.Minute)
	if err := finish(statement.Step, s.view); err != nil || statement.Opening.Balance != 10 || len(statement.Lines) != 1 {
		t.Errorf("the statement is %+v: %v", statement.Cursor, err)
	}
}

// The error is what sends a server on to the archive.
func TestAStatementThroughTheLastExpiredPositionIsNotEmpty(t *testing.T) {
	s := retainingAnHour(t)
	s.payAfter(time.Second, 5)
	s.checkpointAfter(2 * time.Hour)
	statement := func(through Point) error {
		return finish(NewStatement(s.anchor(payee), Point{}, through, PageLimits{10, 1 << 20}).Step, s.view)
	}
	s.must(statement(Point{}))
	s.payAfter(time.Second, 7)
	if _, expired := errors.AsType[*storage.ExpiredError](statement(AtPosition(3))); !expired {
		t.Error("the statement has succeeded without its records")
	}
}
