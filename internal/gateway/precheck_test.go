package gateway

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// Each job of look-ups takes 55 ms, so the batch takes longer than a batch may wait.
func TestAFullBatchOfOldRetriesOnASlowDiskIsAnswered(t *testing.T) {
	knownbug.Open(t, "client-full-batch-of-old-retries-is-always-refused")
	const count = 8192
	places := make([]int, count)
	for i := range places {
		places[i] = i
	}
	found := make([]ledger.Receipt, lookupsPerJob)
	for i := range found {
		found[i].Position = 50
	}
	f := newFixture(t)
	o := f.submit(prepare(count, places...))
	for job := range count / lookupsPerJob {
		f.StartPrecheck(f.now)
		f.now += 55 * time.Millisecond
		f.lookups[job](found)
	}
	f.SendDue(f.now, &f.state, true)
	for _, m := range f.sent {
		f.answer(m, Committed)
	}
	if o.err != nil || len(o.positions) != count {
		t.Errorf("every look-up succeeded, and the client got %d receipts and %v", len(o.positions), o.err)
	}
}
