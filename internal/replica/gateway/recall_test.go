package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// idle lets time pass, and returns what the gateway sends meanwhile.
func (f *fixture) idle(span time.Duration) []Forward {
	f.sent = nil
	for end := f.now + span; f.now < end; {
		f.now += tuning.Tick
		f.Tick(f.now, &f.state, Route{Measured: true, LeastRTT: 100 * time.Millisecond, LatestRTT: 100 * time.Millisecond})
		f.SendDue(f.now, &f.state, true)
	}
	return f.sent
}

func TestASlowAnswerBringsRecallsAndNoCopy(t *testing.T) {
	f := newFixture(t)
	f.submit(prepare(1))
	first := f.forward()
	if sent := f.idle(100 * time.Millisecond); len(sent) > 0 {
		t.Errorf("within a round trip, the gateway sent %+v", sent)
	}
	sent := f.idle(300 * time.Millisecond)
	if len(sent) == 0 {
		t.Error("the attempt was never recalled")
	}
	for _, m := range sent {
		if !m.IsRecall() || m.Attempt != first.Attempt || len(m.Body) > 0 {
			t.Errorf("the gateway sent %+v", m)
		}
	}
}

func TestOnlyARefusedRecallClearsAnAttemptOfDoubt(t *testing.T) {
	for verdict, want := range map[Verdict]error{NotPrimary: ErrNoSpace, Proposed: ErrUnknown} {
		f := newFixture(t)
		outcome := f.submit(prepare(1))
		first := f.forward()
		f.idle(200 * time.Millisecond)
		f.OnResult(f.now, &f.state, Result{Attempt: first.Attempt, Verdict: verdict})
		second := f.forward()
		f.OnResult(f.now, &f.state, Result{Attempt: second.Attempt, Verdict: NoSpace})
		if second.Serial == first.Serial || !errors.Is(outcome.err, want) {
			t.Errorf("after verdict %d, attempt %+v ended with %v, want %v", verdict, second.Attempt, outcome.err, want)
		}
	}
}

func TestARecallThatCrossesThePlacementBringsNoCopy(t *testing.T) {
	f := newFixture(t)
	f.submit(prepare(1))
	placed := Result{Attempt: f.forward().Attempt, Verdict: Proposed}
	placed.Placement.Entry.Index = 5
	f.idle(200 * time.Millisecond)
	f.OnResult(f.now, &f.state, placed)
	f.OnResult(f.now, &f.state, Result{Attempt: placed.Attempt, Verdict: Proposed})
	if sent := f.idle(200 * time.Millisecond); len(sent) > 0 {
		t.Errorf("the gateway sent %+v", sent)
	}
}

// besideAQueue is idle for a cluster in which another gateway always holds 1 MiB, and whose log grows at a steady pace.
func (f *fixture) besideAQueue(ticks int, bytesPerTick int64) (sent []Forward) {
	for range ticks {
		f.OnUsage(f.now, 2, Usage{Holdings: []flow.Holding{{Tenant: 1, Bytes: 1 << 20}}})
		f.state.AppendedBytes += bytesPerTick
		sent = append(sent, f.idle(tuning.Tick)...)
	}
	return sent
}

func TestInABusyClusterABatchIsRecalledOnceItsTurnHasPassed(t *testing.T) {
	knownbug.Open(t, "stall-lost-forwards-depose-no-primary")
	const ticksOfQueue = 32
	f := newFixture(t)
	f.besideAQueue(1, 0)
	f.submit(prepare(1))
	lost := f.forward()
	if sent := f.besideAQueue(ticksOfQueue-1, 1<<20/ticksOfQueue); len(sent) > 0 {
		t.Errorf("while the batch may have been queued, the gateway sent %+v", sent)
	}
	if sent := f.besideAQueue(1, 1<<20/ticksOfQueue); len(sent) != 1 || !sent[0].IsRecall() || sent[0].Attempt != lost.Attempt {
		t.Errorf("after the batch's turn, the gateway sent %+v", sent)
	}
}

func TestABatchIsRecalledIfTheQueueAheadOfItNeverReachesTheLog(t *testing.T) {
	f := newFixture(t)
	f.besideAQueue(1, 0)
	f.submit(prepare(1))
	f.forward()
	if sent := f.idle(200 * time.Millisecond); len(sent) == 0 {
		t.Error("the attempt was never recalled")
	}
}

func TestALargeBatchIsRecalled(t *testing.T) {
	knownbug.Open(t, "stall-lost-forwards-depose-no-primary")
	f := newFixture(t)
	f.submit(prepare(2000))
	f.forward()
	if sent := f.idle(200 * time.Millisecond); len(sent) == 0 {
		t.Error("the attempt was never recalled")
	}
}

func TestNoBatchIsRecalledWithinAHeartbeat(t *testing.T) {
	f := newFixture(t)
	f.submit(prepare(1))
	f.forward()
	route := Route{Heartbeat: 100 * time.Millisecond, Measured: true, LeastRTT: time.Millisecond, LatestRTT: time.Millisecond}
	for want, wait := range []time.Duration{route.Heartbeat, route.Heartbeat + tuning.Tick} {
		f.sent = nil
		f.Tick(f.now+wait, &f.state, route)
		if len(f.sent) != want {
			t.Errorf("after %v, the gateway sent %+v", wait, f.sent)
		}
	}
}
