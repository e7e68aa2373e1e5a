package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A pendingWrite gets its fields when the write is answered.
type pendingWrite struct {
	receipts []ledger.Receipt
	err      error
}

// beginWrites submits each operation as a write of its own, all in one step.
func (m *machine) beginWrites(ops ...ledger.Op) []pendingWrite {
	writes := make([]pendingWrite, len(ops))
	m.after(0, func() {
		for i, op := range ops {
			w := m.replica.Prepare(Write{Ops: op.Append(nil), Count: 1, Writer: ann})
			m.replica.Submit(w, func(receipts []ledger.Receipt, err error) { writes[i] = pendingWrite{receipts, err} })
		}
	})
	return writes
}

func (w pendingWrite) expectTimeInDoubt(t *testing.T) {
	t.Helper()
	if !errors.Is(w.err, ErrTimeInDoubt) {
		t.Errorf("the post gets %+v and %v", w.receipts, w.err)
	}
}

func TestAPostThatOverlapsTheMakingOfItsOverdueHoldIsRefusedAlone(t *testing.T) {
	t.Parallel()
	c, skews, _ := newHoldingCluster(t, time.Minute)
	skews[2] = -time.Hour
	c.resumeThreeAfter(time.Second)
	for _, m := range c.machines[:3] {
		legs := []ledger.Leg{{Debit: ledger.ID{2}, Credit: ledger.ID{1}, Amount: 1}}
		overdue := c.machines[0].Wall().Add(-time.Second).UnixNano()
		hold, err1 := ledger.NewTransaction(ledger.ID{20, byte(m.slot)}, ledger.TransactionTerms{Legs: legs, Expires: overdue})
		post, err2 := ledger.NewResolve(ledger.ID{21, byte(m.slot)}, ledger.ResolveTerms{Hold: hold.ID, Action: ledger.Post})
		if err := errors.Join(err1, err2); err != nil {
			t.Fatal(err)
		}
		writes := m.beginWrites(hold, post)
		c.runFor(100 * ms)
		if len(writes[0].receipts) != 1 {
			t.Errorf("the hold gets %v", writes[0].err)
		}
		writes[1].expectTimeInDoubt(t)
	}
}

func TestAPostThatIsDelayedPastItsDeadlineIsNotApplied(t *testing.T) {
	t.Parallel()
	c, skews, post := newHoldingCluster(t, time.Minute)
	deadline := c.now + time.Minute - 100*ms
	skews[2] = -time.Hour
	c.resumeThreeAfter(30 * time.Second)
	c.runFor(deadline - c.now - 10*ms)
	m := c.machines[(c.primary().slot+1)%3]
	m.losesForwards = true
	writes := m.beginWrites(post)
	c.runFor(300 * ms)
	m.losesForwards = false
	c.runFor(2 * time.Second)
	writes[0].expectTimeInDoubt(t)
}

func TestAClockThatThePrimaryCannotHearLetsNoExpiredHoldBePosted(t *testing.T) {
	t.Parallel()
	c, skews, post := newHoldingCluster(t, time.Minute)
	skews[0] = -time.Hour
	c.resumeThreeAfter(2 * time.Minute)
	m := c.machines[(c.primary().slot+1)%3]
	m.after(0, func() {
		fourth := m.replica.clock.Reading()
		fourth.Wall = m.Wall().UnixNano()
		m.replica.clock.Observe(3, 1, fourth)
	})
	c.runFor(20 * ms)
	writes := m.beginWrites(post)
	c.runFor(100 * ms)
	writes[0].expectTimeInDoubt(t)
}

func TestAHoldIsVoidedWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	c, skews, _ := newHoldingCluster(t, 10*time.Minute)
	skews[2] = time.Hour
	c.resumeThreeAfter(time.Minute)
	void, err := ledger.NewResolve(ledger.ID{8}, ledger.ResolveTerms{Hold: ledger.ID{3}, Action: ledger.Void})
	if err != nil {
		t.Fatal(err)
	}
	c.machines[0].expectOutcome(void, ledger.Applied)
}
