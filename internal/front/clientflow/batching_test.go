package clientflow

import (
	"testing"
	"time"
)

func TestSmallBatchesWaitOnlyWhileAQueueStands(t *testing.T) {
	for name, test := range map[string]struct {
		base  time.Duration
		cycle []time.Duration
		lasts time.Duration
		waits bool
	}{
		"a queue of 10 ms":           {ms, []time.Duration{11 * ms}, 240 * ms, true},
		"one response in four quick": {ms, []time.Duration{11 * ms, 11 * ms, 11 * ms, ms}, 240 * ms, true},
		"one response in three slow": {ms, []time.Duration{2 * ms, 2 * ms, 40 * ms}, 240 * ms, false},
		"a queue of 1 ms":            {ms / 2, []time.Duration{3 * ms / 2}, 240 * ms, false},
		"a stall that is soon over":  {ms, []time.Duration{11 * ms}, 48 * ms, false},
		"jitter on a long link":      {60 * ms, []time.Duration{90 * ms}, 240 * ms, false},
	} {
		var latency Latency
		now := start
		waits := func() bool {
			return !ShouldSend(Batch{Items: 3}, InFlight{1, 1, now}, &latency, &ConcurrencyLimit{}, now)
		}
		latency.Observe(test.base, start)
		for i := range 24 {
			now += test.lasts / 24
			latency.Observe(test.cycle[i%len(test.cycle)], now)
		}
		if waits() != test.waits {
			t.Errorf("%s: waiting is %v", name, waits())
		}
		for range 4 {
			latency.Observe(test.base, now)
		}
		if waits() {
			t.Errorf("%s: the batch still waits once the queue has gone", name)
		}
	}
}

func TestFewerRequestsAreInFlightTheLongerAQueueStands(t *testing.T) {
	for took, want := range map[time.Duration]int{6 * ms: 8, 9 * ms: 5, 12 * ms: 4, 24 * ms: 2, 30 * ms: 1} {
		var latency Latency
		latency.Observe(3*ms, start)
		now := start
		for range 24 {
			now += 10 * ms
			latency.Observe(took, now)
		}
		sent := 0
		for ShouldSend(Batch{Items: 1}, InFlight{sent, 3 * sent, now}, &latency, &ConcurrencyLimit{}, now) {
			sent++
		}
		if sent != want {
			t.Errorf("at a latency of %v, %d requests are in flight, and not %d", took, sent, want)
		}
		if !ShouldSend(Batch{Items: smallBatch}, InFlight{minInFlight - 1, 10_000, now}, &latency, &ConcurrencyLimit{}, now) {
			t.Errorf("at a latency of %v, a batch that is not small waits", took)
		}
	}
}
