package clientflow

import (
	"slices"
	"testing"
	"time"
)

// Many connections share one server, whose cost is in its requests. It could take a fifth of their calls one by one.
func TestBusyConnectionsKeepANearServersQueueShort(t *testing.T) {
	const (
		connections = 300
		callGap     = 300 * time.Microsecond // on each connection, which is a million calls a second in all
		requestCost = 5 * time.Microsecond
		roundTrip   = ms
	)
	type connection struct {
		latency  Latency
		inFlight InFlight
		gathered int
	}
	type request struct {
		from           *connection
		items          int
		sent, answered time.Duration
	}
	all := make([]connection, connections)
	for i := range all {
		all[i].latency.Observe(roundTrip, start)
	}
	var queue []request
	var latencies []time.Duration
	var busyUntil time.Duration
	trySend := func(c *connection, now time.Duration) {
		if c.gathered > 0 && ShouldSend(Batch{Items: c.gathered}, c.inFlight, &c.latency, &ConcurrencyLimit{}, now) {
			busyUntil = max(busyUntil, now) + requestCost
			queue = append(queue, request{c, c.gathered, now, busyUntil + roundTrip})
			c.inFlight, c.gathered = InFlight{c.inFlight.Batches + 1, c.inFlight.Items + c.gathered, now}, 0
		}
	}
	for call, now := 0, start; now < start+time.Second; call, now = call+1, now+callGap/connections {
		for ; len(queue) > 0 && queue[0].answered <= now; queue = queue[1:] {
			r := queue[0]
			r.from.latency.Observe(now-r.sent, now)
			r.from.inFlight = InFlight{r.from.inFlight.Batches - 1, r.from.inFlight.Items - r.items, now}
			if now > start+300*ms {
				latencies = append(latencies, now-r.sent)
			}
			trySend(r.from, now)
		}
		all[call%connections].gathered++
		trySend(&all[call%connections], now)
	}
	slices.Sort(latencies)
	if p99 := latencies[len(latencies)*99/100]; p99 > 12*ms {
		t.Errorf("requests take %v at the median, and %v at p99", latencies[len(latencies)/2], p99)
	}
}
