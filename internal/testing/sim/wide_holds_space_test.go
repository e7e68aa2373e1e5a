package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

func TestLessHistoryIsAdvisedOnlyIfItMakesRoomBesideWideHolds(t *testing.T) {
	const maxHolds, legCount = 3000, 256
	c := newFiniteClusterOf(t, steadyPlan(3), 0)
	c.retain(512 << 10)
	leg := ledger.Leg{Debit: c.newID(), Credit: c.newID(), Amount: 1}
	for _, id := range []ledger.ID{leg.Debit, leg.Credit} {
		c.write(c.primary(), c.clients.operation(ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}))
	}
	c.everFinite = true
	for _, m := range c.machines {
		m.disk.fs.SetCapacity(16 * mebibyte)
	}
	holds := 0
	fill := func() {
		for ; holds < maxHolds && !c.outOfSpace(); holds++ {
			hold, err := ledger.NewTransaction(c.newID(), ledger.TransactionTerms{
				Legs: slices.Repeat([]ledger.Leg{leg}, legCount), Expires: epoch.Add(c.now + time.Hour).UnixNano(),
			})
			if err != nil {
				t.Fatal(err)
			}
			c.write(c.primary(), c.clients.operation(hold))
			c.runFor(10 * time.Millisecond)
			c.runUntil(20*time.Second, func() bool { return !c.outOfSpace() })
		}
	}
	fill()
	c.retain(128 << 10) // one segment
	fill()
	advice := strings.Join(c.overview().Advice, "\n")
	if misleads := strings.Contains(advice, "keep less history") || !strings.Contains(advice, "open holds"); c.outOfSpace() && misleads {
		s := c.primary().replica.Status()
		t.Fatalf("%d holds stop writes, with %d bytes of history and the disk at %+v, yet the advice is:\n%s", holds, s.RetainedBytes, s.Disk, advice)
	}
}
