package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

func (c receiptsRace) copyReport() status.Rebuild { return c.wiped.process.replica.Status().Rebuild }

// requireVote keeps the load up until the wiped replica votes, and otherwise says how its copy went.
func (c receiptsRace) requireVote(t *testing.T, limit time.Duration) {
	t.Helper()
	var first, last status.Rebuild
	began, lostPins := c.now, 0
	voted := c.payUntil(limit, func() bool {
		report := c.copyReport()
		if last.Phase == status.Checkpoint && report.Phase == status.Segments {
			lostPins++
		}
		if first.BytesDone == 0 {
			first = report
		}
		last = report
		return c.seated(c.wiped.slot)
	})
	if !voted {
		t.Fatalf("the replica has no vote; its copy began with %d bytes left, and lost %d pinned targets: %+v", first.BytesLeft, lostPins, last)
	}
	t.Logf("it voted after %v, and lost %d pinned targets", c.now-began, lostPins)
}

// newHoldsRace is like newReceiptsRace. Its load is holds of 16 legs, each posted some seconds later.
func newHoldsRace(t *testing.T, timesTheLog float64, retainAge time.Duration, changes ...func(*plan)) receiptsRace {
	const accountCount, legCount, openHolds, measuredSpan = 100, 16, 200, 12 * time.Second
	c := receiptsRace{perSecond: 100, overloadCluster: newOverloadCluster(t, func(p *plan) {
		p.settings = statemachine.Settings{SegmentBytes: 32 << 10, CheckpointBytes: 128 << 10, ChunkBytes: 4 << 10, RetainAge: retainAge}
		p.replica = replica.Config{Cluster: "sim", Sites: p.replica.Sites}
		p.replica.Log.FileBytes, p.replica.Protocol.WindowBytes = 32<<10, 32<<10
		for _, change := range changes {
			change(p)
		}
	})}
	var accounts, holds []ledger.ID
	for i := range accountCount {
		accounts = append(accounts, c.newID())
		c.write(c.primary(), c.clients.operation(ledger.Op{
			Kind: ledger.OpenAccount, ID: accounts[i], Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited,
		}))
	}
	valid := func(op ledger.Op, err error) *operation {
		if err != nil {
			t.Fatal(err)
		}
		return c.clients.operation(op)
	}
	c.next = func() *operation {
		id := c.newID()
		if len(holds) > openHolds {
			oldest := holds[0]
			holds = holds[1:]
			return valid(ledger.NewResolve(id, ledger.ResolveTerms{Hold: oldest, Action: ledger.Post}))
		}
		terms := ledger.TransactionTerms{Expires: epoch.Add(c.now + time.Hour).UnixNano()}
		parties := c.rand.Perm(accountCount)
		for i := range legCount {
			terms.Legs = append(terms.Legs, ledger.Leg{Debit: accounts[parties[2*i]], Credit: accounts[parties[2*i+1]], Amount: 1 + c.rand.Int64N(99999)})
		}
		holds = append(holds, id)
		return valid(ledger.NewTransaction(id, terms))
	}
	c.payUntil(4*time.Second, func() bool { return false })
	before := c.primary().state.AppendedBytes
	c.payUntil(measuredSpan, func() bool { return false })
	logRate := float64(c.primary().state.AppendedBytes-before) / measuredSpan.Seconds()

	c.wiped = c.machines[(c.primary().slot+1)%3]
	c.wipe(c.wiped)
	c.plan.replica.Rebuild.MaxRate = int64(timesTheLog * logRate)
	c.start(c.wiped, 0)
	return c
}

func TestARebuildEndsAlthoughSegmentsStoreEachHoldTwice(t *testing.T) {
	t.Parallel()
	newHoldsRace(t, 1.35, 0).requireVote(t, 150*time.Second)
}

func TestAnEarlyPinOutlastsARestartOfEachDonor(t *testing.T) {
	t.Parallel()
	c := newHoldsRace(t, 1.35, 0)
	if !c.payUntil(60*time.Second, func() bool { return c.copyReport().Phase == status.Checkpoint }) {
		t.Fatalf("the copy has pinned no target: %+v", c.copyReport())
	}
	c.payUntil(30*time.Second, func() bool { return false }) // until only the lease keeps the target
	for _, donor := range c.machines[:3] {
		if donor != c.wiped {
			c.payUntil(5*time.Second, func() bool { return false })
			c.kill(donor, killed)
			c.start(donor, 0)
			c.runFor(5 * time.Second)
		}
	}
	if report := c.copyReport(); report.Phase != status.Checkpoint {
		t.Fatalf("the copy should still be under way, with its target pinned: %+v", report)
	}
	c.payUntil(150*time.Second, func() bool { return c.copyReport().Phase != status.Checkpoint })
	if report := c.copyReport(); report.Phase == status.Segments {
		t.Fatalf("the copy has lost its pinned target: %+v", report)
	}
	c.requireVote(t, 30*time.Second)
}

func TestARebuildEndsAlthoughHoldsOutrunItAndExpire(t *testing.T) {
	t.Parallel()
	newHoldsRace(t, 1.25, 15*time.Second).requireVote(t, 300*time.Second)
}

func TestStatusGivesTheTrueTimeLeftOfARebuildUnderHoldsThatExpire(t *testing.T) {
	t.Parallel()
	c := newHoldsRace(t, 1.25, 15*time.Second)
	c.payUntil(45*time.Second, func() bool { return false })
	reports := map[time.Duration]status.Rebuild{}
	c.payUntil(60*time.Second, func() bool { reports[c.now] = c.copyReport(); return false })
	c.requireVote(t, 200*time.Second)
	for at, report := range reports {
		if left := c.now - at; report.FallingBehind || report.MaxLogRate != 0 || report.TimeLeft < left*2/3 || report.TimeLeft > left*3/2 {
			t.Fatalf("with %v left, status said %+v", left, report)
		}
	}
}

// Without retention, the same rebuild ends in under half of the time allowed.
func TestARebuildEndsWithAFewCheckpointsOfRetention(t *testing.T) {
	t.Parallel()
	c := newReceiptsRace(t, 1.2, 500, 24*time.Second,
		statemachine.Settings{SegmentBytes: 16 << 10, CheckpointBytes: 128 << 10, ChunkBytes: 4 << 10, RetainAge: 15 * time.Second})
	c.requireVote(t, 300*time.Second)
}

// The link brings a checkpoint's segments only just before the next checkpoint, so it has no time to spare for receipts.
func TestARebuildKeepsItsPinWithTwoCheckpointsOfRetention(t *testing.T) {
	t.Parallel()
	c := newReceiptsRace(t, 1.15, 500, 24*time.Second,
		statemachine.Settings{SegmentBytes: 16 << 10, CheckpointBytes: 128 << 10, ChunkBytes: 4 << 10, RetainAge: 10 * time.Second})
	c.requireVote(t, 500*time.Second)
}

func TestStatusSaysThatARebuildFallsBehindWritesInBatches(t *testing.T) {
	requireFallingBehind(t, 20)
}

func TestStatusSaysThatARebuildFallsBehindEvenWrites(t *testing.T) { requireFallingBehind(t, 1) }

// requireFallingBehind reads the status of a copy that can never end, ten times a second.
func requireFallingBehind(t *testing.T, reportsPerBatch int) {
	t.Parallel()
	const reports = 400
	c := newReceiptsRace(t, 0.75, 500, 12*time.Second, statemachine.Settings{SegmentBytes: 32 << 10, CheckpointBytes: 64 << 10, ChunkBytes: 4 << 10})
	c.payUntil(5*time.Second, func() bool { return false })
	before := c.copyReport().BytesLeft
	var warnings, estimates int
	for n := range reports {
		if n%reportsPerBatch == 0 {
			ops := make([]*operation, reportsPerBatch*c.perSecond/10)
			for i := range ops {
				ops[i] = c.next()
			}
			c.write(c.primary(), ops...)
		}
		c.runFor(100 * time.Millisecond)
		if report := c.copyReport(); report.FallingBehind {
			warnings++
		} else if report.TimeLeft > 0 {
			estimates++
		}
	}
	after := c.copyReport().BytesLeft
	t.Logf("the bytes left went from %d to %d; of %d reports, %d said falling behind and %d gave a time left", before, after, reports, warnings, estimates)
	if after <= before {
		t.Fatal("the copy should have lost ground")
	}
	if warnings < reports/2 {
		t.Error("most reports hide that the copy is falling behind")
	}
}

// Memos make the log about four times as large as the receipts that it leaves. On a large disk, this rebuild ends within 180 s.
func TestASlowRebuildEndsWithoutRoomForTheLogThatGrowsMeanwhile(t *testing.T) {
	t.Parallel()
	newRaceOnAFiniteDisk(t, 1.25, 9*mebibyte).requireVote(t, 210*time.Second)
}

// On a large disk, this rebuild ends within 300 s.
func TestASlowRebuildEndsWithoutRoomForTheLogOfItsLastPin(t *testing.T) {
	t.Parallel()
	c := newRaceOnAFiniteDisk(t, 1.15, 13*mebibyte)
	if c.payUntil(330*time.Second, func() bool { return c.seated(c.wiped.slot) }) {
		return
	}
	t.Errorf("the replica has no vote: %+v", c.copyReport())
	c.kill(c.wiped, killed) // a faster copy shows that the state itself fits
	c.plan.replica.Rebuild.MaxRate *= 3
	c.start(c.wiped, 0)
	c.requireVote(t, 60*time.Second)
}

// newRaceOnAFiniteDisk is like newReceiptsRace. Its transfers have memos, and the wiped replica's disk has a limit.
func newRaceOnAFiniteDisk(t *testing.T, timesTheLog float64, diskBytes int64) receiptsRace {
	const retainAge = 20 * time.Second
	c := newReceiptsRace(t, 1, 1000, 30*time.Second,
		statemachine.Settings{SegmentBytes: 16 << 10, CheckpointBytes: 64 << 10, ChunkBytes: 4 << 10, RetainAge: retainAge})
	c.wipe(c.wiped)
	transfer := c.next().Op
	c.perSecond = 300
	c.next = func() *operation {
		transfer.ID, transfer.Memo = c.newID(), make([]byte, 80)
		for i := range transfer.Memo {
			transfer.Memo[i] = byte(c.rand.Uint32())
		}
		return c.clients.operation(transfer)
	}
	before := c.primary().state.AppendedBytes
	c.payUntil(retainAge, func() bool { return false })
	c.plan.replica.Rebuild.MaxRate = int64(timesTheLog * float64(c.primary().state.AppendedBytes-before) / retainAge.Seconds())
	c.plan.replica.Rebuild.StageMemoryBytes, c.plan.replica.SpaceMarginBytes = 64<<10, 2*spaceMarginBytes
	c.everFinite = true
	c.wiped.disk.fs.SetCapacity(diskBytes)
	c.start(c.wiped, 0)
	return c
}
