package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// A receiptsRace is a wiped replica whose copy is limited to a multiple of the log's rate. The ids are random
// and there are no memos, so each record leaves a kept receipt of about its own size.
type receiptsRace struct {
	*overloadCluster
	wiped *machine
}

func newReceiptsRace(t *testing.T, timesTheLog float64) receiptsRace {
	c := receiptsRace{overloadCluster: newOverloadCluster(t, func(p *plan) {
		p.settings = statemachine.Settings{SegmentBytes: 32 << 10, CheckpointBytes: 32 << 10, ChunkBytes: 4 << 10, RetainBytes: 64 << 10}
		p.replica = replica.Config{Cluster: "sim", Sites: p.replica.Sites}
		p.replica.Log.FileBytes, p.replica.Protocol.WindowBytes = 32<<10, 32<<10
	})}
	opening := func() *operation {
		return c.clients.operation(ledger.Op{Kind: ledger.OpenAccount, ID: c.newID(), Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited})
	}
	debit, credit := opening(), opening()
	c.write(c.primary(), debit, credit)
	c.next = func() *operation {
		return c.clients.operation(ledger.Op{Kind: ledger.Transfer, ID: c.newID(), Debit: debit.ID, Credit: credit.ID, Amount: 1})
	}
	const seconds = 12
	before := c.primary().state.AppendedBytes
	c.payUntil(seconds*time.Second, func() bool { return false })
	logRate := float64(c.primary().state.AppendedBytes-before) / seconds

	c.wiped = c.machines[(c.primary().slot+1)%3]
	c.wipe(c.wiped)
	c.plan.replica.Rebuild.MaxRate = int64(timesTheLog * logRate)
	c.start(c.wiped, 0)
	return c
}

func (c receiptsRace) payUntil(limit time.Duration, holds func() bool) bool {
	for deadline := c.now + limit; c.now < deadline && !holds(); c.runFor(100 * time.Millisecond) {
		ops := make([]*operation, 100)
		for i := range ops {
			ops[i] = c.next()
		}
		c.write(c.primary(), ops...)
	}
	return holds()
}

func TestARebuildEndsAlthoughEveryRecordLeavesAReceipt(t *testing.T) {
	t.Parallel()
	for _, timesTheLog := range []float64{1.3, 1.6, 2.2} {
		t.Run(fmt.Sprint(timesTheLog), func(t *testing.T) {
			t.Parallel()
			c := newReceiptsRace(t, timesTheLog)
			began := c.now
			if !c.payUntil(2*time.Minute, func() bool { return c.seated(c.wiped.slot) }) {
				t.Fatalf("the replica has no vote: %+v", c.wiped.process.replica.Status().Rebuild)
			}
			t.Logf("it voted after %v", c.now-began)
		})
	}
}
