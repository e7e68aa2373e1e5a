package gateway

import (
	"errors"
	"testing"
	"time"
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
