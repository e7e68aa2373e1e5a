package history

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestAStatementMayBeginInTheQuietSpellAfterPrunedHistory(t *testing.T) {
	knownbug.Open(t, "archive-statement-just-after-pruned-history-is-expired")
	f := newArchivedFixture(t, 1)
	f.grow(150)
	f.list(1 << 30)
	pruned := 1
	for first := f.uploaded[pruned].First; f.records[first-1].Time-f.records[first-2].Time < 2; first = f.uploaded[pruned].First {
		pruned++
	}
	f.giveUp(f.uploaded[:pruned]...)
	f.listArchive(1<<30, 0)

	lastPruned, firstKept := f.records[f.first-2].Time, f.records[f.first-1].Time
	for _, from := range []int64{firstKept, lastPruned + 1} { // both include the same records
		statement := NewStatement(f.anchor(f.accounts[0]), AtTime(from), Point{}, PageLimits{10, 1 << 20})
		if err := finish(statement.Step, f.view); err != nil {
			t.Errorf("a statement from %d ns before the archive's first record fails: %v", firstKept-from, err)
		}
	}
}
