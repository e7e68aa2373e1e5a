package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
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
	for slot := range 3 {
		c, skews, _ := newHoldingCluster(t, time.Minute)
		skews[2] = -time.Hour
		c.resumeThreeAfter(time.Second)
		m := c.machines[slot]
		writes := m.beginWrites(holdAndPost(t, m.Wall().Add(-time.Second)))
		c.runFor(100 * ms)
		if hold := writes[0]; len(hold.receipts) != 1 || hold.receipts[0].Outcome != ledger.Applied {
			t.Errorf("the hold gets %+v and %v", hold.receipts, hold.err)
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

// holdAndPost returns a new hold, always with the same id, and its post.
func holdAndPost(t *testing.T, deadline time.Time) (hold, post ledger.Op) {
	legs := []ledger.Leg{{Debit: ledger.ID{2}, Credit: ledger.ID{1}, Amount: 1}}
	hold, err1 := ledger.NewTransaction(ledger.ID{20}, ledger.TransactionTerms{Legs: legs, Expires: deadline.UnixNano()})
	post, err2 := ledger.NewResolve(ledger.ID{21}, ledger.ResolveTerms{Hold: hold.ID, Action: ledger.Post})
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	return hold, post
}

func TestAnOverdueHoldIsNotPostedByTheWriteThatMakesIt(t *testing.T) {
	t.Parallel()
	c, skews, _ := newHoldingCluster(t, time.Minute)
	skews[2] = -time.Hour
	c.resumeThreeAfter(time.Second)
	for _, m := range c.machines[:3] {
		hold, post := holdAndPost(t, m.Wall().Add(-time.Second))
		transfer := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{22}, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}
		receipts, err := m.submitAsAnn(transfer, hold, transfer, post)
		pendingWrite{receipts, err}.expectTimeInDoubt(t)
	}
}

func TestAHoldInAPostsWriteDoesNotVouchForARivalWithItsID(t *testing.T) {
	t.Parallel()
	for lag := time.Duration(0); lag < 16*ms; lag += 2 * ms { // in some run, the rival commits just after the look-up
		c, skews, _ := newHoldingCluster(t, time.Minute)
		skews[2] = -time.Hour
		c.resumeThreeAfter(time.Second)
		primary := c.primary()
		rival, _ := holdAndPost(t, primary.Wall().Add(-time.Second))
		primary.after(lag, func() { primary.beginWrites(rival) })
		receipts, err := c.machines[(primary.slot+1)%3].submitAsAnn(holdAndPost(t, primary.Wall().Add(time.Hour)))
		if err == nil && receipts[0].Outcome != ledger.Applied && receipts[1].Outcome == ledger.Applied {
			t.Errorf("an overdue hold that was sent %v later is posted", lag)
		}
	}
}

func TestAHalfCutPrimaryWithASlowClockDatesEntriesRightly(t *testing.T) {
	t.Parallel()
	c, skews, _ := newHoldingCluster(t, time.Hour)
	const slow = 2
	skews[slow], c.cutOff, c.bridges = -10*time.Minute, vsr.SetOf(slow), vsr.SetOf(0, 1)
	c.start(slow, c.disks[slow].Clone())
	c.runFor(5 * time.Second)
	old := c.primary()
	old.after(0, func() { old.replica.protocol.HandOver(slow, "the test asks") })
	if !c.within(time.Second, c.machines[slow].replica.protocol.Accepting) {
		t.Fatal("the replica with the slow clock does not lead")
	}
	c.runFor(20 * ms)
	m := c.machines[1]
	sent := m.Wall()
	receipts, err := m.submitAsAnn(holdAndPost(t, sent.Add(-time.Second)))
	if len(receipts) != 2 || receipts[1].Outcome == ledger.Applied {
		t.Fatalf("an overdue hold and its post get %+v and %v", receipts, err)
	}
	if early := sent.Sub(time.Unix(0, receipts[0].Time)); early > clock.MaxLead {
		t.Errorf("a receipt is dated %v before its request", early)
	}
}
