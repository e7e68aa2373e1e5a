package history

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestAStatementMayBeginInTheQuietSpellAfterPrunedHistory(t *testing.T) {
	checkStatementAfterPruning(t, true, true)
}

// An earlier release's pruning has deleted the time of its last record, so only a start at the first record is known to be whole.
func TestAStatementMayNotBeginInTheQuietSpellAfterAnEarlierReleasesPruning(t *testing.T) {
	checkStatementAfterPruning(t, false, false)
}

func TestAWholeStatementIsServedAfterAnEarlierReleasesPruning(t *testing.T) {
	knownbug.Open(t, "archive-statement-just-after-pruned-history-is-expired")
	checkStatementAfterPruning(t, false, true)
}

func checkStatementAfterPruning(t *testing.T, gapHasTime, served bool) {
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.list(1 << 30)
	pruned := 1
	for first := f.uploaded[pruned].First; f.records[first-1].Time-f.records[first-2].Time < 2; first = f.uploaded[pruned].First {
		pruned++
	}
	f.lose(f.uploaded[:pruned]...)
	gap := archive.Gap{Range: archive.Range{First: 1, Last: f.first - 1}}
	if gapHasTime {
		gap.LastTime = f.records[f.first-2].Time
	}
	f.must(f.reader.Archive.RecordGap(t.Context(), gap))
	f.listArchive(1<<30, 0)

	lastPruned, firstKept := f.records[f.first-2].Time, f.records[f.first-1].Time
	for _, from := range []int64{firstKept, lastPruned + 1} { // both include the same records
		statement := NewStatement(f.anchor(f.accounts[0]), AtTime(from), Point{}, PageLimits{10, 1 << 20})
		err := finish(statement.Step, f.view)
		expired, refused := errors.AsType[*storage.ExpiredError](err)
		if known := served || from == firstKept; known && err != nil || !known && (!refused || expired.Oldest != f.first) {
			t.Errorf("a statement from %d ns before the archive's first record gives %v", firstKept-from, err)
		}
	}
	statement := NewStatement(f.anchor(f.accounts[0]), AtTime(lastPruned), Point{}, PageLimits{10, 1 << 20})
	if err := finish(statement.Step, f.view); !errors.As(err, new(*storage.ExpiredError)) {
		t.Errorf("a statement that needs a pruned record gives %v", err)
	}
}
