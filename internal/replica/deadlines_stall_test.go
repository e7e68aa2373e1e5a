package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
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
