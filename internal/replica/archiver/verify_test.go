package archiver

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestVerifyExecutesInheritedHistory(t *testing.T) {
	first, last := twiceRestored(t)
	// Once the first log is pruned, execution starts from the second log's first snapshot.
	for _, want := range []int64{855, 855 - 655} {
		scratch, err := blob.Open(memfs.New())
		last.must(err)
		report, err := last.inventory().Verify(t.Context(), scratch, func(ledger.Position) {})
		if err != nil || len(report.Problems) > 0 || report.Replayed != want {
			t.Errorf("%d records were executed, want %d: %v %v", report.Replayed, want, err, report.Problems)
		}
		first.prune(-1, nil)
	}
}

func TestVerifyNamesADamagedGapOrEndOfABatch(t *testing.T) {
	f := archived(t)
	f.prune(-1, nil)
	names := f.bucket.Names()
	for _, dir := range []string{"/gaps/", "/batches/"} {
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, dir) })]
		f.bucket.Object(name)[25] ^= 1
		if problems := f.problems(); !strings.Contains(fmt.Sprint(problems), name) {
			t.Errorf("with %s damaged, the problems are %v", name, problems)
		}
	}
}
