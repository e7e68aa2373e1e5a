package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

func adjustmentOf(t *testing.T, id byte, terms ledger.AdjustTerms) ledger.Op {
	terms.Hold = ledger.ID{3}
	op, err := ledger.NewAdjust(ledger.ID{id}, terms)
	if err != nil {
		t.Fatal(err)
	}
	return op
}

func TestSlowClocksLetNoExpiredHoldBeCapturedIncreasedOrExtended(t *testing.T) {
	t.Parallel()
	c, skews, _ := newHoldingCluster(t, time.Minute)
	skews[0] = -time.Hour
	c.resumeThreeAfter(2 * time.Minute)
	m := c.machines[1]
	for _, terms := range []ledger.AdjustTerms{
		{Changes: []ledger.Change{{Capture: 1}}}, {Changes: []ledger.Change{{Reserve: 1}}}, {Expires: m.Wall().Add(time.Hour).UnixNano()},
	} {
		if receipts, err := m.submitAsAnn(adjustmentOf(t, 10, terms)); !errors.Is(err, ErrTimeInDoubt) {
			t.Errorf("%+v gets %+v and %v", terms, receipts, err)
		}
	}
	m.expectOutcome(adjustmentOf(t, 11, ledger.AdjustTerms{Finish: true}), ledger.Applied)
}

// The log's time has passed the hold's first deadline, which must not make the hold count as overdue for certain.
func TestClocksAreComparedWithAnExtendedDeadline(t *testing.T) {
	t.Parallel()
	for extension, inDoubt := range map[time.Duration]bool{90 * time.Second: true, time.Hour: false} {
		c, skews, post := newHoldingCluster(t, 5*time.Second)
		m := c.primary()
		m.expectOutcome(adjustmentOf(t, 10, ledger.AdjustTerms{Expires: m.Wall().Add(extension).UnixNano()}), ledger.Applied)
		c.runFor(6 * time.Second)
		m.expectOutcome(adjustmentOf(t, 11, ledger.AdjustTerms{Changes: []ledger.Change{{}}}), ledger.Applied)
		skews[0] = -time.Hour
		c.resumeThreeAfter(2 * time.Minute)
		receipts, err := c.machines[1].submitAsAnn(post)
		if errors.Is(err, ErrTimeInDoubt) != inDoubt || !inDoubt && receipts[0].Outcome != ledger.Applied {
			t.Errorf("after an extension of %v, a post gets %+v and %v", extension, receipts, err)
		}
	}
}
