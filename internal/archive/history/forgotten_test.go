package history

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// Version 4 forgets an id from a fast clock. Later ids close its second, and the archive has all history around that second.
func TestTheArchiveDeniesNoForgottenID(t *testing.T) {
	f := newArchivedFixture(t, 1)
	settings := statemachine.DefaultSettings()
	settings.RetainAge = time.Minute
	f.store = newStoreAt(t, 4, memfs.New(), statemachine.Options{}, settings)
	pay := func(date time.Time) ledger.ID {
		op := ledger.Op{Kind: ledger.Transfer, ID: datedID(date, f.Uint64()), Debit: payer, Credit: payee, Amount: 1}
		f.apply(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil), time.Millisecond)
		return op.ID
	}
	expire := func(upload func()) {
		for range 6 {
			f.checkpointAfter(time.Minute)
			upload()
		}
	}
	f.openPayerAndPayee()
	date := f.now.Add(time.Hour)
	forgotten := pay(date)
	expire(func() {})
	for version := vsr.Version(5); version <= 7; version++ {
		roster := f.machine.State().Applied.Roster
		roster.Version = version
		f.apply(vsr.Entry{Kind: vsr.KindUpgrade, Roster: &roster}, nil, time.Second)
	}
	lost := f.machine.LastUntraced()
	f.must(f.reader.Archive.PublishGap(t.Context(), 0, lost+1, 0))
	pay(f.now)
	f.now = date
	for range 10 {
		pay(date)
	}
	expire(f.upload)

	lookUp := func(id ledger.ID, since ledger.Position) *ledger.Record {
		records, _, err := f.machine.Lookup([]ledger.ID{id})
		f.must(err)
		lookup := NewLookup(records, math.MaxUint64)
		lookup.Since = since
		f.must(finish(lookup.Step, f.view))
		return lookup.Records[0]
	}
	for _, since := range []ledger.Position{0, lost} {
		if got := lookUp(forgotten, since); got == nil || !got.Outcome.Unknown() {
			t.Errorf("since position %d, the forgotten payment is %+v", since, got)
		}
	}
	if got := lookUp(datedID(date, 0), lost+1); got != nil {
		t.Errorf("an id that is new since the forgotten history is %+v", got)
	}
}
