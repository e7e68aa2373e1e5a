package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// correctTwoOfThreeClocks restarts three replicas with slow clocks, after a hold's deadline, and then corrects replicas 0 and 1.
func correctTwoOfThreeClocks(t *testing.T) (c *restartable, post ledger.Op) {
	const slow = -72 * time.Hour
	c, skews, post := newHoldingCluster(t, time.Minute)
	*skews = [5]time.Duration{slow, slow, slow}
	c.resumeThreeAfter(2 * time.Minute)
	c.runFor(3 * time.Second)
	skews[0], skews[1] = 0, 0
	c.runFor(3 * time.Second)
	return c, post
}

func TestACorrectedClockIsNotSetBackForCertificates(t *testing.T) {
	t.Parallel()
	c, _ := correctTwoOfThreeClocks(t)
	if _, most := c.machines[0].replica.ClockCorrections(); most < -time.Second {
		t.Errorf("a right clock is set back by %v", -most)
	}
}

func TestCorrectedClocksLetNoExpiredHoldBePosted(t *testing.T) {
	c, post := correctTwoOfThreeClocks(t)
	if receipts, err := c.machines[0].submitAsAnn(post); err == nil && receipts[0].Outcome == ledger.Applied {
		t.Error("the hold was posted after its deadline")
	}
}

func TestTheRetryOfAHoldWithItsPostIsAnsweredWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	c, skews, _ := newHoldingCluster(t, time.Minute)
	m := c.primary()
	void, err := ledger.NewResolve(ledger.ID{8}, ledger.ResolveTerms{Hold: ledger.ID{3}, Action: ledger.Void})
	if err != nil {
		t.Fatal(err)
	}
	m.expectOutcome(void, ledger.Applied) // which frees the money for the next hold
	holds := holdsUntil(t, m.Wall().Add(30*time.Minute), 2)
	hold := holds[len(holds)-1]
	post, err := ledger.NewResolve(ledger.ID{9}, ledger.ResolveTerms{Hold: hold.ID, Action: ledger.Post})
	if err == nil {
		_, err = m.submitAsAnn(hold, post)
	}
	if err != nil {
		t.Fatal(err)
	}
	skews[2] = time.Hour
	c.resumeThreeAfter(time.Second)
	receipts, err := c.machines[1].submitAsAnn(hold, post)
	if err != nil || !receipts[1].Duplicate || receipts[1].Outcome != ledger.Applied {
		t.Errorf("the retry gets %+v and %v", receipts, err)
	}
}
