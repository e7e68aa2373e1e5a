package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/headroom"
)

// newClusterWithWideHold returns a cluster with an open hold of the most legs, and a write that releases a little of that hold.
func newClusterWithWideHold(t *testing.T) (*cluster, Write) {
	c := newCluster(t, [5]time.Duration{ms, ms, ms, ms, ms})
	for _, id := range []ledger.ID{{1}, {2}} {
		c.primary().expectOutcome(ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'U', 'S', 'D'}, Overdraft: ledger.Unlimited}, ledger.Applied)
	}
	legs := slices.Repeat([]ledger.Leg{{Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 5}}, ledger.MaxLegs)
	hold, err := ledger.NewTransaction(ledger.ID{20}, ledger.TransactionTerms{Legs: legs, Expires: c.primary().Wall().Add(time.Hour).UnixNano()})
	if err != nil {
		t.Fatal(err)
	}
	c.primary().expectOutcome(hold, ledger.Applied)
	c.runFor(time.Second)
	release, err := ledger.NewAdjust(ledger.ID{21}, ledger.AdjustTerms{Hold: hold.ID, Changes: []ledger.Change{{Reserve: -1}}})
	if err != nil {
		t.Fatal(err)
	}
	return c, Write{Ops: release.Append(nil), Count: 1}
}

func TestAnAdjustmentOfAWideHoldIsChargedAtItsGatewayAndAtThePrimary(t *testing.T) {
	t.Parallel()
	c, write := newClusterWithWideHold(t)
	primary, gateway := c.primary().replica, c.machines[1]
	prepared := gateway.replica.Prepare(write)
	surcharge := prepared.Surcharge
	if surcharge.WorkBytes < ledger.MaxLegs || surcharge.DiskBytes < ledger.MaxLegs {
		t.Fatalf("the surcharge is %+v", surcharge)
	}
	for _, m := range c.machines {
		m.hangs = true
	}
	gateway.after(0, func() { gateway.replica.Submit(prepared, func([]ledger.Receipt, error) {}) })
	c.runFor(50 * ms)

	var credit status.Credit
	primary.sequencer.Describe(&credit)
	if admitted := gateway.replica.gateway.UnansweredBytes(); admitted < surcharge.WorkBytes || credit.UnconfirmedBytes < int64(surcharge.WorkBytes) {
		t.Errorf("admission counts %d bytes and the window %d, for %+v", admitted, credit.UnconfirmedBytes, surcharge)
	}
	entryCost := headroom.EntryCost(1, int64(len(prepared.Ops)))
	rest := primary.space.Report().RoomBytes() + headroom.DefaultMarginBytes - entryCost - int64(surcharge.DiskBytes)/2
	if got := primary.space.Judge(int(rest)); got != headroom.Wait {
		t.Errorf("an entry that needs room which the adjustment may take gets the decision %d", got)
	}
}

func TestAWriteWhoseSurchargeDoesNotFitTheDisksIsRefused(t *testing.T) {
	t.Parallel()
	c, write := newClusterWithWideHold(t)
	m := c.primary()
	for _, fits := range []bool{false, true} {
		prepared, got := m.replica.Prepare(write), ErrUnknown
		if !fits {
			prepared.Surcharge.DiskBytes = int(m.replica.space.Report().FreeBytes)
		}
		m.after(0, func() { m.replica.Submit(prepared, func(_ []ledger.Receipt, err error) { got = err }) })
		c.runFor(time.Second)
		if fits && got != nil || !fits && !errors.Is(got, ErrNoSpace) {
			t.Errorf("a write with %+v ends with %v", prepared.Surcharge, got)
		}
	}
	if work := m.replica.machine.WorkBytes(); work != int64(m.replica.Prepare(write).Surcharge.WorkBytes) {
		t.Errorf("the machine has counted %d bytes of work", work)
	}
}

func TestAWriteThatDoesNotFitTheDisksJoinsNoOtherWritesEntry(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithWideHold(t)
	primary := c.primary()
	var large []error
	for round := range byte(20) {
		for _, m := range c.machines { // each gateway sends a batch of its own, and all arrive together
			op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{99, round, byte(m.slot)}, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}
			prepared, done := m.replica.Prepare(Write{Ops: op.Append(nil), Count: 1}), func([]ledger.Receipt, error) {}
			if m.slot == 4 {
				prepared.Surcharge.DiskBytes = int(primary.replica.space.Report().FreeBytes)
				done = func(_ []ledger.Receipt, err error) { large = append(large, err) }
			}
			m.after(0, func() { m.replica.Submit(prepared, done) })
		}
		c.runFor(100 * ms)
	}
	if len(large) != 20 || slices.ContainsFunc(large, func(err error) bool { return !errors.Is(err, ErrNoSpace) }) {
		t.Errorf("the writes that do not fit end with %v", large)
	}
}

func TestAWriteThatDoesNotFitTheDisksTakesNoOtherWriteOfItsGatewayWithIt(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithWideHold(t)
	m, got := c.machines[4], slices.Repeat([]error{ErrUnknown}, 5)
	m.after(0, func() {
		for i := range got {
			op := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{99, byte(i)}, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}
			prepared := m.replica.Prepare(Write{Ops: op.Append(nil), Count: 1})
			if i == 3 {
				prepared.Surcharge.DiskBytes = int(c.primary().replica.space.Report().FreeBytes)
			}
			m.replica.Submit(prepared, func(_ []ledger.Receipt, err error) { got[i] = err })
		}
	})
	c.runFor(time.Second)
	if !errors.Is(got[3], ErrNoSpace) {
		t.Errorf("the write that does not fit ends with %v", got[3])
	}
	if err := errors.Join(slices.Delete(got, 3, 4)...); err != nil {
		t.Errorf("the writes that fit end with %v", err)
	}
}
