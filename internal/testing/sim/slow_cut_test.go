package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// The slow lane stands for many open holds, with which a cut takes longer to write than the pause before the next.
func TestTransfersGoOnWhileCutsComeFasterThanTheyAreWritten(t *testing.T) {
	knownbug.Open(t, "limits-cuts-of-many-holds-stop-all-writes")
	c := newOverloadCluster(t, func(*plan) {})
	for _, m := range c.machines {
		m.slowness[work.Checkpoint] = 10 * time.Second
	}
	for cuts := 1; cuts <= 4; cuts++ {
		c.write(c.primary(), c.clients.operation(ledger.Op{Kind: ledger.Cut, ID: c.newID()}))
		c.runFor(100 * time.Millisecond)
		transfer := c.write(c.primary(), c.next())
		c.runFor(callDeadline)
		if !transfer.ended || transfer.err != nil {
			t.Fatalf("after %d cuts, the transfer has ended: %t, with the error %v", cuts, transfer.ended, transfer.err)
		}
	}
}
