package history

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

const importedEachDay = 600

// importDays executes payments of 1 that all have their day's time, in many entries. It returns the times.
func (f *archivedFixture) importDays(days int) (times []int64) {
	f.openPayerAndPayee()
	for range days {
		for after, i := 24*time.Hour, 0; i < importedEachDay/20; after, i = 0, i+1 {
			var body []byte
			for range 20 {
				op := ledger.Op{Kind: ledger.Transfer, ID: datedID(f.now, f.Uint64()), Debit: payer, Credit: payee, Amount: 1}
				body = op.Append(body)
			}
			writer := f.machine.Sign(ledger.Writer{Name: ledger.ImporterName}, f.machine.Last())
			f.apply(vsr.Entry{Kind: vsr.KindOperations}, f.machine.Past().Directory().Shorten(body, writer), after)
			f.upload()
		}
		times = append(times, f.now.UnixNano())
	}
	return times
}

func TestAnImportedDayIsNotCutAtASegment(t *testing.T) {
	f := newArchivedFixture(t, 1)
	days := f.importDays(4)
	if oldest := f.machine.Past().Oldest(); oldest < importedEachDay || (oldest-3)%importedEachDay == 0 {
		t.Fatalf("retained history begins at %d, and not within a later day", oldest)
	}
	inventory, err := f.reader.Archive.TakeInventory(t.Context())
	f.must(err)
	inventory.Snapshots = []archive.Moment{{}} // which a search within the archive does not read
	for day, at := range days {
		for name, view := range map[string]func() *View{"with the archive": f.view, "without it": f.fixture.view} {
			statement := NewStatement(f.anchor(payee), AtTime(at), AtTime(at), PageLimits{math.MaxInt32, 1 << 30})
			err := finish(statement.Step, view)
			if refused := errors.As(err, new(*storage.ExpiredError)); refused && view().Archive == nil {
				continue
			}
			if err != nil || len(statement.Lines) != importedEachDay || statement.Opening.Balance != int64(day*importedEachDay) {
				t.Errorf("%s, day %d opens with %d and has %d lines: %v", name, day, statement.Opening.Balance, len(statement.Lines), err)
			}
		}
		if day == len(days)-1 {
			continue // the archive does not reach its end
		}
		point, err := inventory.Resolve(t.Context(), archive.Target{Time: time.Unix(0, at)})
		if want := ledger.Position(2 + (day+1)*importedEachDay); err != nil || point.Position != want {
			t.Errorf("a restore to day %d ends at position %d, want %d: %v", day, point.Position, want, err)
		}
	}
}
