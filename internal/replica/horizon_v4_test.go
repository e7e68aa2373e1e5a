package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// version4 returns a release that supports no later cluster version.
func version4() *statemachine.Release {
	release := statemachine.ThisRelease()
	release.Rules = release.Rules[:4-release.Oldest+1]
	return release
}

// retain commits a limit on history's age, with a segment and a checkpoint for every entry.
func (c *cluster) retain(age time.Duration) {
	primary := c.primary()
	next := primary.replica.machineState.Settings.Successor(1)
	next.RetainAge, next.SegmentBytes, next.CheckpointBytes = age, 64, 64
	primary.after(0, func() {
		primary.replica.Configure(next, func(err error) {
			if err != nil {
				c.t.Fatal(err)
			}
		})
	})
	c.runFor(100 * ms)
}

// writeEverySecond commits that many operations.
func (c *cluster) writeEverySecond(count int) {
	for range count {
		c.primary().write(func(time.Duration) {})
		c.runFor(time.Second)
	}
}

// A client or a connection remembers a horizon from a replica that knew only the old retention. The replica may
// go on recommending such horizons for as long as it lags.
func TestADelayedRetryRunsOnceAfterRetentionIsLengthened(t *testing.T) {
	for name, lag := range map[string]func(*machine){
		"from before the change":            nil,
		"from a replica that is stuck":      func(m *machine) { m.hangs = true },
		"from a replica that lacks entries": func(m *machine) { m.losesEntries = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, version4(), evenDistances)
			primary, follower := c.primary(), c.machines[1]
			c.retain(40 * time.Second)
			c.writeEverySecond(43) // the first operation is now in its grace period
			horizon := follower.replica.Horizons().Recommended()
			if lag != nil {
				lag(follower)
			}
			c.retain(80 * time.Second)
			for range 25 {
				c.writeEverySecond(1)
				if lag != nil {
					horizon = max(horizon, follower.replica.Horizons().Recommended())
				}
			}
			if first := primary.replica.Horizons().Recommended(); first != 1 || horizon == 1 {
				t.Fatalf("the window begins at %d, and the old horizon is %d", first, horizon)
			}

			// The retry is sent now, and arrives as soon as its id has expired.
			for i := 0; i < 100 && primary.replica.machineState.Oldest == 1; i++ {
				c.writeEverySecond(1)
			}
			retry := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{1, 0, 1}, Debit: ledger.ID{2}, Credit: ledger.ID{3}, Amount: 1}
			var receipts []ledger.Receipt
			var answer error
			primary.after(0, func() {
				write := primary.replica.Prepare(Write{Ops: retry.Append(nil), Count: 1, Horizon: Horizon{Position: horizon}})
				primary.replica.Submit(write, func(r []ledger.Receipt, err error) { receipts, answer = r, err })
			})
			c.runFor(time.Second)
			if !errors.Is(answer, ErrStale) {
				t.Errorf("the retry got %+v and %v, want %v", receipts, answer, ErrStale)
			}
		})
	}
}

// A new view does not count the idle time before it, and the expiry hold allows for only one idle period at a time.
// A handover can be so quick that no tick finds the replica without a primary.
func TestAHorizonDoesNotAddUpTheIdleTimeOfTwoViews(t *testing.T) {
	c := newClusterOf(t, version4(), [5]time.Duration{})
	c.retain(40 * time.Second)
	c.writeEverySecond(1)
	c.runFor(25 * time.Second)
	first := c.primary()
	first.after(0, func() { first.replica.protocol.HandOver((first.slot+1)%5, "the test asks") })
	c.runFor(25 * time.Second)
	if c.primary() == first {
		t.Fatal("the primary has not changed")
	}
	for _, m := range c.machines {
		if horizon := m.replica.Horizons().Recommended(); horizon != 1 {
			t.Errorf("replica %d gives horizon %d, though the first operation is 25 s old by the log's age", m.slot, horizon)
		}
	}
}
