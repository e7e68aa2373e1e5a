package history

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// Another branch of the log may upload into the gap at any time.
func TestNothingIsReadInARangeThatTheLogHasSkipped(t *testing.T) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.listArchive(1<<30, 0)
	first, end := f.uploaded[1].First, f.uploaded[3].First
	for _, p := range []statemachine.ArchiveProgress{{Serial: 1, Mark: 1, From: 1, Through: first - 1}, {Serial: 2, Mark: 1, From: end, Through: f.through()}} {
		last := f.machine.State().Applied
		e := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: last.View}, Kind: vsr.KindArchive, Parent: last.Hash, Time: last.Time + 1, Age: last.Age}
		f.must(salvage.Execute(f.machine, []*vsr.Entry{e.Seal(p.Encode())}))
	}
	f.reader.Log, f.reader.Cache = f.machine.Past().Archive(), archived.NewCache()
	for p := ledger.Position(1); p <= end; p++ {
		_, next, err := f.view().Records(ledger.Selection{}, p, 1<<20)
		gone, _ := errors.AsType[*storage.ExpiredError](err)
		if skipped := first <= p && p < end; skipped && (gone == nil || gone.Oldest != end) || !skipped && err != nil || p < first && next > first {
			t.Fatalf("a read from %d goes to %d, with %v; the gap is from %d to %d", p, next, err, first, end)
		}
	}
	if list, err := f.reader.List(1); err != nil || list != nil && list.Last >= first {
		t.Errorf("the list is %v, %v", list, err)
	}
}
