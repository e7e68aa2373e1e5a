package flowcontrol

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

const (
	ms    = time.Millisecond
	start = timing.Instant(time.Hour)
)

func TestALimitIsCutByARefusalGrowsWithResponsesAndExpires(t *testing.T) {
	var limit ConcurrencyLimit
	if !limit.Allows(1<<30, start) || limit.Overloaded(start) {
		t.Fatal("there is a limit before any refusal")
	}
	limit.Decrease(100, start)
	if !limit.Allows(100, start) || limit.Allows(101, start) {
		t.Error("the limit is not what the cluster had accepted")
	}
	if limit.FullUntil(99) != 0 || limit.FullUntil(100) != start.Add(250*ms) {
		t.Error("the limit is not full at exactly 100 items")
	}
	limit.Increase(80)
	if !limit.Allows(110, start) || limit.Allows(111, start) {
		t.Error("80 answered items did not raise the limit by 10")
	}
	if !limit.Allows(1<<30, start.Add(250*ms)) {
		t.Error("the limit did not expire")
	}
	if !limit.Overloaded(start.Add(1249*ms)) || limit.Overloaded(start.Add(1250*ms)) {
		t.Error("the overload did not end a second after the limit expired")
	}
}

func TestRetriesAreATenthOfWhatWasAnswered(t *testing.T) {
	budget := NewRetryBudget()
	if budget.Spend(257) || !budget.Spend(256) || budget.Spend(1) {
		t.Fatal("a new budget does not hold exactly 256 retries")
	}
	budget.Earn(1000)
	if budget.Spend(101) || !budget.Spend(100) {
		t.Error("1,000 answered items did not earn exactly 100 retries")
	}
	budget.Earn(1 << 30)
	if budget.Spend(16385) {
		t.Error("the budget has no bound")
	}
	if !budget.SpendOnRefused(1, 3) || budget.SpendOnRefused(1, 4) {
		t.Error("a refused batch does not get exactly four attempts")
	}
}

// observe gives b a response every 10 ms for a while, and returns the instant after the last.
func observe(b *Backlog, from timing.Instant, span, latency time.Duration, wasted bool) (now timing.Instant) {
	for now = from; now.Since(from) < span; now = now.Add(10 * ms) {
		b.Observe(latency, wasted, now)
	}
	return now
}

func TestOnlyASustainedBacklogRefusesCalls(t *testing.T) {
	var b Backlog
	now := observe(&b, start, time.Second, 2*ms, false)
	now = observe(&b, now, 200*ms, 400*ms, false)
	if b.Delay(now) < 390*ms || b.Sustained(now) || b.WouldMiss(now.Add(ms), now) {
		t.Fatalf("after one burst: delay %v, sustained %v", b.Delay(now), b.Sustained(now))
	}
	now = observe(&b, now, time.Second, 400*ms, false)
	if !b.Sustained(now) || !b.WouldMiss(now.Add(750*ms), now) || b.WouldMiss(now.Add(800*ms), now) {
		t.Error("a call does not need twice the sustained delay")
	}
	if later := now.Add(refusalMemory); b.Sustained(later) || b.Delay(later) == 0 {
		t.Error("with no more responses, refusals should end before timeouts shrink")
	}
	if b.Delay(now.Add(delayMemory)) != 0 {
		t.Error("the delay is never forgotten")
	}
}

func TestDeadlineModeRefusesCallsThatAPromptReplicaWouldAnswerTooLate(t *testing.T) {
	var b Backlog
	now := observe(&b, start, time.Second, 10*ms, false)
	if b.WouldMiss(now.Add(ms), now) {
		t.Fatal("a call was refused though no response had been wasted")
	}
	now = observe(&b, now, time.Second, 10*ms, true)
	if !b.WouldMiss(now.Add(19*ms), now) || b.WouldMiss(now.Add(20*ms), now) || b.Delay(now) != 0 {
		t.Error("in deadline mode, a call does not need twice the latency")
	}
	now = observe(&b, now, deadlineModeFor+backlogPeriod, 10*ms, false)
	if b.WouldMiss(now.Add(ms), now) {
		t.Error("deadline mode did not end")
	}
}

func TestWhenABatchIsSent(t *testing.T) {
	full := InFlight{Batches: 8, Items: 8000}
	for name, test := range map[string]struct {
		batch                    Batch
		inFlight                 InFlight
		far, backlog, overloaded bool
		want                     bool
	}{
		"few requests in flight":            {batch: Batch{Items: 1}, inFlight: InFlight{7, 7000}, want: true},
		"under its share":                   {batch: Batch{Items: 999}, inFlight: full},
		"at its share":                      {batch: Batch{Items: 1000}, inFlight: full, want: true},
		"sealed":                            {batch: Batch{Items: 1, Sealed: true}, inFlight: full, backlog: true, want: true},
		"far from the quorum":               {batch: Batch{Items: 1}, inFlight: full, far: true, want: true},
		"small, in a backlog":               {batch: Batch{Items: 31}, inFlight: InFlight{1, 1}, backlog: true},
		"not small, in a backlog":           {batch: Batch{Items: 32}, inFlight: InFlight{1, 1}, backlog: true, want: true},
		"in a backlog, with none in flight": {batch: Batch{Items: 1}, backlog: true, want: true},
		"large, under overload":             {batch: Batch{Items: 256}, inFlight: full, overloaded: true, want: true},
		"not large, under overload":         {batch: Batch{Items: 255}, inFlight: full, overloaded: true},
	} {
		var backlog Backlog
		var limit ConcurrencyLimit
		batching := NewBatching()
		if test.far {
			batching.SetBaseLatency(15 * ms)
		}
		if test.backlog {
			backlog.Observe(ms, false, start)
			backlog.Observe(time.Second, false, start)
		}
		if test.overloaded {
			limit.Decrease(0, start)
		}
		if got := batching.ShouldSend(test.batch, test.inFlight, &backlog, &limit, start); got != test.want {
			t.Errorf("%s: sent is %v", name, got)
		}
	}
}
