package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A version5Sender fails the test if its machine sends a field about the time that version 5 lacks.
type version5Sender struct{ skewed }

func (m version5Sender) SendUrgent(to vsr.Slot, parts ...[]byte) { m.Send(to, parts...) }

func (m version5Sender) Send(to vsr.Slot, parts ...[]byte) {
	_, reading, message, _ := decodeFrame(m.slot, bytes.Join(parts, nil))
	forward, _ := message.(gateway.Forward)
	result, _ := message.(gateway.Result)
	if forward.PostsBy != 0 || result.Latest != 0 || reading.Reached != 0 {
		m.c.t.Errorf("replica %d sends %+v with %+v", m.slot, message, reading)
	}
	m.machine.Send(to, parts...)
}

func TestInVersion5PostsAreJudgedWithNoNewField(t *testing.T) {
	t.Parallel()
	c, skews, post := newHoldingCluster(t, time.Hour)
	c.env = func(m *machine) Env { return version5Sender{skewed{m, skews}} }
	skews[2] = -time.Hour
	c.resumeThreeAfter(2 * time.Minute)
	c.machines[(c.primary().slot+1)%3].expectOutcome(post, ledger.Applied)
	c.machines[3].distance, c.machines[4].distance = ms, ms // so that the slow clock is known to be slow
	c.runFor(3 * time.Second)
}

// The gateway of release e27a0155 forwards a post as it is, and would take a refusal for overload.
func TestInVersion5ThePrimaryRefusesNoForwardForItsPosts(t *testing.T) {
	t.Parallel()
	c, skews, post := newHoldingCluster(t, time.Hour)
	skews[2] = -time.Hour
	c.resumeThreeAfter(2 * time.Minute)
	m := c.machines[(c.primary().slot+1)%3]
	var got pendingWrite
	m.after(0, func() {
		r := m.replica
		w := r.Prepare(Write{Ops: post.Append(nil), Count: 1, Writer: ann})
		r.gateway.Submit(c.now, r.Position(), w, func(receipts []ledger.Receipt, err error) { got = pendingWrite{receipts, err} })
	})
	c.runFor(100 * ms)
	if len(got.receipts) != 1 || got.receipts[0].Outcome != ledger.Applied {
		t.Errorf("the post gets %+v and %v", got.receipts, got.err)
	}
}

func TestInVersion5AReplicaThatHearsTooFewClocksSendsAPostElsewhere(t *testing.T) {
	t.Parallel()
	c, _, post := newHoldingCluster(t, time.Hour)
	primary := c.primary()
	m := c.machines[(primary.slot+1)%5]
	c.cutOff, c.bridges = vsr.SetOf(m.slot), vsr.SetOf(primary.slot)
	c.runFor(time.Second)
	if receipts, err := m.submitAsAnn(post); !errors.Is(err, ErrNotReady) || errors.Is(err, ErrTimeInDoubt) {
		t.Errorf("the post gets %+v and %v", receipts, err)
	}
	primary.expectOutcome(post, ledger.Applied)
}

func TestInVersion5TheReplicaThatTakesAPostJudgesIt(t *testing.T) {
	t.Parallel()
	t.Run("slow clocks", TestSlowClocksInABareQuorumLetNoExpiredHoldBePosted)
	t.Run("corrected clocks", TestCorrectedClocksLetNoExpiredHoldBePosted)
	t.Run("overlap", TestAPostThatOverlapsTheMakingOfItsOverdueHoldIsRefusedAlone)
	t.Run("one write", TestAnOverdueHoldIsNotPostedByTheWriteThatMakesIt)
	t.Run("rival hold", TestAHoldInAPostsWriteDoesNotVouchForARivalWithItsID)
	t.Run("retry", TestTheRetryOfAHoldWithItsPostIsAnsweredWhateverTheClocksSay)
	t.Run("void", TestAHoldIsVoidedWhateverTheClocksSay)
}

func TestInVersion5APostThatIsDelayedPastItsDeadlineIsNotApplied(t *testing.T) {
	knownbug.Open(t, "core-version-5-judges-a-post-only-on-arrival")
	TestAPostThatIsDelayedPastItsDeadlineIsNotApplied(t)
}

func TestInVersion5AHalfCutPrimaryWithASlowClockDatesEntriesRightly(t *testing.T) {
	knownbug.Open(t, "core-version-5-judges-a-post-only-on-arrival")
	TestAHalfCutPrimaryWithASlowClockDatesEntriesRightly(t)
}
