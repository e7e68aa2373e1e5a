package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// stop keeps a machine from running for a while. It returns the frames that were sent to the machine meanwhile, by sender.
func (m *machine) stop(length time.Duration) map[vsr.Slot][][]byte {
	absent := &machine{c: m.c, slot: m.slot, replica: m.replica, stalled: map[vsr.Slot][][]byte{}}
	m.c.machines[m.slot] = absent
	m.c.runFor(length)
	m.c.machines[m.slot] = m
	m.tick()
	return absent.stalled
}

// deliver has a machine read some senders' frames after a delay, one connection after another.
func (m *machine) deliver(delay time.Duration, frames map[vsr.Slot][][]byte, senders ...vsr.Slot) {
	for _, from := range senders {
		for _, frame := range frames[from] {
			m.after(delay, func() { m.replica.Receive(from, frame, nil) })
		}
	}
}

// The last frames of two failed peers include answers to an earlier read, and arrive at each stage of the post's way.
func TestFramesThatWaitedOutASuspensionLetNoExpiredHoldBePosted(t *testing.T) {
	t.Parallel()
	const suspension = 3 * time.Second
	for gateway := range 2 {
		for delay := time.Duration(0); delay <= 12*ms; delay += ms {
			c, lost := &restartable{cluster: cluster{t: t, now: time.Second}}, new([5]time.Duration)
			c.env = func(m *machine) Env { return suspendable{m, lost} }
			m := c.found().primary()
			post := m.openHold(time.Second)
			m.after(0, func() { m.replica.Read(Query{}, func(Answer, error) {}) })
			c.runFor(0)
			c.machines[1].after(50*ms, func() { c.cutOff = vsr.SetOf(3, 4) })
			frames := m.stop(suspension)
			lost[m.slot] = suspension
			m.deliver(delay, frames, 3, 4)
			c.machines[gateway].expectNotPosted(post)
		}
	}
}

// beginHoldAndPost submits a hold with its post after a delay. The primary refuses such a write if it has any doubt.
func (m *machine) beginHoldAndPost(delay time.Duration) *pendingWrite {
	hold, post := holdAndPost(m.c.t, m.Wall().Add(time.Minute))
	got := new(pendingWrite)
	m.after(delay, func() {
		w := m.replica.Prepare(Write{Ops: post.Append(hold.Append(nil)), Count: 2, Writer: ann})
		m.replica.Submit(w, func(receipts []ledger.Receipt, err error) { *got = pendingWrite{receipts, err} })
	})
	return got
}

func (w pendingWrite) expectPosted(t *testing.T) {
	t.Helper()
	if len(w.receipts) != 2 || w.receipts[1].Outcome != ledger.Applied {
		t.Errorf("a hold and its post get %+v and %v", w.receipts, w.err)
	}
}

// The post reaches the primary before the pause, or at some point of the backlog.
func TestOneFastClockAndAPauseOfThePrimaryRefuseNoPost(t *testing.T) {
	t.Parallel()
	for fast := 1; fast < 5; fast++ {
		for _, delay := range []time.Duration{0, 4 * ms, 6 * ms, 100 * ms, 230 * ms} {
			c, skews, _ := newHoldingCluster(t, time.Hour)
			skews[fast] = 2 * time.Hour
			c.runFor(time.Second)
			write, m := c.machines[1].beginHoldAndPost(delay), c.primary()
			c.runFor(8 * ms)
			m.deliver(0, m.stop(240*ms), 4, 3, 2, 1)
			c.runFor(time.Second)
			write.expectPosted(t)
		}
	}
}

// The quorum that answers first has the fast clock. The member that decides is distant, and answers no read.
func TestAMemberThatDoesNotVoteHelpsToOutvoteAFastClock(t *testing.T) {
	t.Parallel()
	c, skews, _ := newHoldingCluster(t, time.Hour)
	skews[1], c.cutOff = 2*time.Hour, vsr.SetOf(4)
	c.start(3, memfs.New())
	c.machines[3].losesBulk, c.machines[3].hangs, c.machines[3].distance = true, true, 20*ms
	c.runFor(3 * time.Second)
	if c.machines[3].replica.state.Voter {
		t.Fatal("the blank member votes")
	}
	write := c.primary().beginHoldAndPost(0)
	c.runFor(time.Second)
	write.expectPosted(t)
}

func TestAMemberThatIsHeardAndNeverAnswersHoldsUpAPostOnlyBriefly(t *testing.T) {
	t.Parallel()
	c, skews, post := newHoldingCluster(t, time.Minute)
	skews[1], c.cutOff = 2*time.Hour, vsr.SetOf(4)
	c.machines[3].stalled = map[vsr.Slot][][]byte{}
	c.runFor(time.Second)
	writes := c.primary().beginWrites(post)
	c.runFor(time.Second)
	writes[0].expectTimeInDoubt(t)
}

// A post waits for the hop from its witness to the primary.
func TestAPostWaitsOnlyForItsWitnessAndNoOtherWriteWaitsWithIt(t *testing.T) {
	t.Parallel()
	const near, far = ms, 20 * ms
	c := newCluster(t, [5]time.Duration{near, near, near, near, far})
	post := c.primary().openHold(time.Hour)
	m := c.machines[4]
	var alone, beside, posted time.Duration
	m.write(func(latency time.Duration) { alone = latency })
	c.runFor(time.Second)
	began := c.now
	m.after(0, func() {
		m.replica.Submit(m.replica.Prepare(Write{Ops: post.Append(nil), Count: 1, Writer: ann}), func(_ []ledger.Receipt, err error) {
			if err == nil {
				posted = c.now - began
			}
		})
		transfer := ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{22}, Debit: ledger.ID{1}, Credit: ledger.ID{2}, Amount: 1}
		m.replica.Submit(m.replica.Prepare(Write{Ops: transfer.Append(nil), Count: 1}), func([]ledger.Receipt, error) { beside = c.now - began })
	})
	c.runFor(time.Second)
	if alone == 0 || beside != alone || posted != alone+2*near {
		t.Errorf("a transfer takes %v alone and %v beside a post, which takes %v", alone, beside, posted)
	}
}
