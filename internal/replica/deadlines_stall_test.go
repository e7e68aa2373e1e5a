package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestOneFastClockInABareQuorumStopsNoPostOfAHold(t *testing.T) {
	knownbug.Open(t, "stall-one-wrong-clock-refuses-a-resolve")
	t.Parallel()
	c, skews, post := newHoldingCluster(t, 10*time.Minute)
	skews[2] = time.Hour
	c.resumeThreeAfter(time.Minute)
	c.machines[0].expectOutcome(post, ledger.Applied)
}

func TestAClockThatIsKnownToBeFastHoldsUpNoPost(t *testing.T) {
	knownbug.Open(t, "stall-one-wrong-clock-refuses-a-resolve")
	t.Parallel()
	c, skews, post := newHoldingCluster(t, time.Minute)
	skews[2], c.cutOff = time.Hour, vsr.SetOf(3, 4)
	c.runFor(5 * time.Second)
	c.machines[2].expectOutcome(post, ledger.Applied)
}
