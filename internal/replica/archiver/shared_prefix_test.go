package archiver

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// The branches fork within the disputed segment, so the receipt of its first payment matches in both.
func TestASharedRecordInADisputedSegmentShowsNoOwner(t *testing.T) {
	late, owner := newFixtureAt(t, beforeTimelines), newFixtureAt(t, beforeTimelines)
	late.bucket = owner.bucket
	shared := ledger.Op{ID: ledger.ID{15: 99}, Kind: ledger.Transfer, Debit: bank, Credit: alice, Amount: 1}
	for _, f := range []*fixture{owner, late} {
		f.execute(vsr.Entry{Kind: vsr.KindOperations}, shared.Append(nil))
		f.pay(1)
	}
	owner.backUp()
	if err := late.catchUp(); !errors.Is(err, archive.ErrForked) {
		t.Fatalf("the second branch gets %v", err)
	}
	late.configure(func(a *statemachine.Archive) { a.URL = "" })
	late.expireAll()
	state := late.machine.State()
	owned, err := late.inventory().OwnedThrough(t.Context(), state.Oldest, late.machine.Records, late.machine.LookupScoped)
	late.must(err)
	if err := late.inventory().CheckAdoptable(t.Context(), owned, state.Position); !errors.Is(err, archive.ErrForked) {
		t.Errorf("the second branch owns the archive through %d, and turning it on gets %v", owned, err)
	}
}
