package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// A receiptsRace is a wiped replica whose copy is limited to a multiple of the log's rate. The ids are random
// and there are no memos, so each record leaves a kept receipt of about its own size.
type receiptsRace struct {
	*overloadCluster
	wiped     *machine
	perSecond int // transfers
}

func newReceiptsRace(t *testing.T, timesTheLog float64, perSecond int, beforeWipe time.Duration, settings statemachine.Settings) receiptsRace {
	c := receiptsRace{perSecond: perSecond, overloadCluster: newOverloadCluster(t, func(p *plan) {
		p.settings = settings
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
	before := c.primary().state.AppendedBytes
	c.payUntil(beforeWipe, func() bool { return false })
	logRate := float64(c.primary().state.AppendedBytes-before) / beforeWipe.Seconds()

	c.wiped = c.machines[(c.primary().slot+1)%3]
	c.wipe(c.wiped)
	c.plan.replica.Rebuild.MaxRate = int64(timesTheLog * logRate)
	c.start(c.wiped, 0)
	return c
}

func (c receiptsRace) payUntil(limit time.Duration, holds func() bool) bool {
	for deadline := c.now + limit; c.now < deadline && !holds(); c.runFor(100 * time.Millisecond) {
		ops := make([]*operation, c.perSecond/10)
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
			c := newReceiptsRace(t, timesTheLog, 1000, 12*time.Second,
				statemachine.Settings{SegmentBytes: 32 << 10, CheckpointBytes: 32 << 10, ChunkBytes: 4 << 10, RetainBytes: 64 << 10})
			began := c.now
			if !c.payUntil(2*time.Minute, func() bool { return c.seated(c.wiped.slot) }) {
				t.Fatalf("the replica has no vote: %+v", c.wiped.process.replica.Status().Rebuild)
			}
			t.Logf("it voted after %v", c.now-began)
		})
	}
}

// Without retention, the same rebuild ends in about a minute.
func TestARebuildEndsAlthoughManySegmentsAreRetained(t *testing.T) {
	t.Parallel()
	c := newReceiptsRace(t, 1.4, 3000, 25*time.Second,
		statemachine.Settings{SegmentBytes: 64 << 10, CheckpointBytes: 256 << 10, ChunkBytes: 16 << 10, RetainAge: 15 * time.Second})
	if !c.payUntil(150*time.Second, func() bool { return c.seated(c.wiped.slot) }) {
		t.Fatalf("the replica has no vote: %+v", c.wiped.process.replica.Status().Rebuild)
	}
}

// The peers hold 14 MB when this rebuild ends, so they need over 20 MB to take writes. The receiver stages a minute of log.
// It can execute that on its disk only if its checkpoints are confirmed, and free space, while it is still far behind.
func TestASlowRebuildNeedsNoMoreDiskThanItsPeers(t *testing.T) {
	checkSlowRebuildFits(t, 18*mebibyte, mebibyte)
}

func TestASlowRebuildNeverRunsOutOfSpaceWithTheSimulatorsUsualMargin(t *testing.T) {
	checkSlowRebuildFits(t, 17*mebibyte, spaceMarginBytes)
}

func checkSlowRebuildFits(t *testing.T, diskBytes, marginBytes int64) {
	t.Parallel()
	c := newReceiptsRace(t, 1.6, 3000, 30*time.Second,
		statemachine.Settings{SegmentBytes: 64 << 10, CheckpointBytes: 256 << 10, ChunkBytes: 16 << 10, RetainAge: 15 * time.Second})
	c.kill(c.wiped, killed)
	c.plan.replica.Rebuild.StageMemoryBytes, c.plan.replica.SpaceMarginBytes = 64<<10, marginBytes
	c.everFinite = true
	c.wiped.disk.fs.SetCapacity(diskBytes)
	c.start(c.wiped, 0)
	if !c.payUntil(100*time.Second, func() bool { return c.seated(c.wiped.slot) }) {
		s := c.wiped.process.replica.Status()
		t.Fatalf("the replica has no vote: %+v, with %+v", s.Rebuild, s.Disk)
	}
}
