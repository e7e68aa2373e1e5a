package clientflow

import (
	"testing"
	"time"
)

const (
	ms    = time.Millisecond
	start = time.Hour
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
	if limit.FullUntil(99) != 0 || limit.FullUntil(100) != start+250*ms {
		t.Error("the limit is not full at exactly 100 items")
	}
	limit.Increase(80)
	if !limit.Allows(110, start) || limit.Allows(111, start) {
		t.Error("80 answered items did not raise the limit by 10")
	}
	if !limit.Allows(1<<30, start+250*ms) {
		t.Error("the limit did not expire")
	}
	if !limit.Overloaded(start+1249*ms) || limit.Overloaded(start+1250*ms) {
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

func TestQueueDelayIsWhatTheLatestResponseTookBeyondTheBase(t *testing.T) {
	var l Latency
	l.Observe(2*ms, start)
	l.Observe(40*ms, start)
	if l.QueueDelay(start) != 0 {
		t.Error("a small variation counts as a queue")
	}
	l.Observe(402*ms, start)
	if l.QueueDelay(start) != 400*ms || l.QueueDelay(start+delayMemory+ms) != 0 {
		t.Errorf("the delay is %v, or is never forgotten", l.QueueDelay(start))
	}
	now := start
	for ; now < start+15*time.Minute; now += time.Second {
		l.Observe(402*ms, now)
	}
	if l.QueueDelay(now) != 0 {
		t.Errorf("a longer route is still taken for a queue, with a base of %v", l.Base())
	}
}

func TestWhenABatchIsSent(t *testing.T) {
	full := InFlight{Batches: 8, Items: 8000, Since: start}
	for name, test := range map[string]struct {
		batch                    Batch
		inFlight                 InFlight
		far, backlog, overloaded bool
		want                     bool
	}{
		"few requests in flight":            {batch: Batch{Items: 1}, inFlight: InFlight{7, 7000, start}, want: true},
		"under its share":                   {batch: Batch{Items: 999}, inFlight: full},
		"at its share":                      {batch: Batch{Items: 1000}, inFlight: full, want: true},
		"sealed":                            {batch: Batch{Items: 1, Sealed: true}, inFlight: full, backlog: true, want: true},
		"far from the quorum":               {batch: Batch{Items: 1}, inFlight: full, far: true, want: true},
		"small, in a backlog":               {batch: Batch{Items: 31}, inFlight: InFlight{1, 1, start}, backlog: true},
		"small, behind a late request":      {batch: Batch{Items: 31}, inFlight: InFlight{1, 1, start - 60*ms}},
		"not small, in a backlog":           {batch: Batch{Items: 32}, inFlight: InFlight{1, 1, start}, backlog: true, want: true},
		"in a backlog, with none in flight": {batch: Batch{Items: 1}, backlog: true, want: true},
		"large, under overload":             {batch: Batch{Items: 256}, inFlight: full, overloaded: true, want: true},
		"not large, under overload":         {batch: Batch{Items: 255}, inFlight: full, overloaded: true},
	} {
		var latency Latency
		var limit ConcurrencyLimit
		if test.far {
			latency.Observe(15*ms, start)
		}
		if test.backlog {
			latency.Observe(ms, start)
			latency.Observe(time.Second, start)
		}
		if test.overloaded {
			limit.Decrease(0, start)
		}
		if got := ShouldSend(test.batch, test.inFlight, &latency, &limit, start); got != test.want {
			t.Errorf("%s: sent is %v", name, got)
		}
	}
}
