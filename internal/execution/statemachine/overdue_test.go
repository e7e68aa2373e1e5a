package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

func TestAHoldHasEndedOnceAResolveIsToldThatItHasExpired(t *testing.T) {
	s, log, disk := withWideHolds(t, DefaultSettings(), 100)
	log.wait(2 * time.Hour)
	last := numbered(199)
	void := func(n uint64) ledger.Op {
		return must(ledger.NewResolve(numbered(n), ledger.ResolveTerms{Hold: last, Action: ledger.Void}))
	}
	for _, got := range applyAll(t, s, log.operations(void(1000), void(1001))) {
		if got.Outcome != ledger.HoldExpired {
			t.Errorf("a void is %v", got.Outcome)
		}
	}
	if _, endings, _, err := s.Holds(ledger.Party(0).Scoped(last)); err != nil || endings[0] == nil || s.State().OpenHolds == 0 {
		t.Errorf("the hold's end is %+v, behind %d open holds: %v", endings, s.State().OpenHolds, err)
	}
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	if report := must(Verify(disk.Clone())); !report.Replayed || len(report.Problems) > 0 {
		t.Errorf("verify finds %q", report.Problems)
	}
}
