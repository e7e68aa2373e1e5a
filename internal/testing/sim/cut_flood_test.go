package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

func TestTransfersGoOnInAFloodOfSingleCuts(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(*plan) {})
	for _, m := range c.machines {
		m.slowness[work.Flush] = 10 * time.Millisecond
	}
	for range 500 {
		c.write(c.primary(), c.clients.operation(ledger.Op{Kind: ledger.Cut, ID: c.newID()}))
		c.runFor(time.Millisecond)
	}
	transfer := c.write(c.primary(), c.next())
	c.runFor(callDeadline)
	if !transfer.ended || transfer.err != nil {
		t.Errorf("the transfer has ended: %t, with the error %v", transfer.ended, transfer.err)
	}
}
