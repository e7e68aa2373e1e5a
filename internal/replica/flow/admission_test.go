package flow

import (
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	tick = 10 * ms
)

var tuning = Tuning{Tick: tick}.WithDefaults()

// runQueue offers batches to a gateway that forwards them to one server with a FIFO queue.
// Rates are in batches a tick. It describes the batches of the last two of ten seconds.
func runQueue(offered, capacity int) (served, refused int, worstLatency time.Duration) {
	const batchBytes, warmUp, end = 4 << 10, 8 * time.Second, 10 * time.Second
	a := NewAdmission(tuning)
	var queue []Batch
	var logBytes int64
	for now := tick; now <= end; now += tick {
		if now == warmUp+tick {
			served, refused, worstLatency = 0, 0, 0
		}
		for range min(capacity, len(queue)) {
			logBytes += batchBytes
			a.Answered(now, queue[0], Log{Bytes: logBytes})
			served++
			worstLatency = max(worstLatency, now-queue[0].SentAt)
			queue = queue[1:]
		}
		a.ObserveRoundTrip(tick, tick, false)
		if len(queue) > 0 {
			a.Unanswered(now, queue[0], Log{Bytes: logBytes})
		}
		a.Tick(logBytes, true)
		for range offered {
			if len(queue)*batchBytes > a.Limit() {
				refused++
			} else {
				queue = append(queue, Batch{Bytes: batchBytes, SentAt: now, LogBytes: logBytes})
			}
		}
	}
	return served, refused, worstLatency
}

func TestAdmissionKeepsAnOverloadedServerBusyAndItsQueueShort(t *testing.T) {
	for _, offered := range []int{15, 30, 100} {
		served, _, worst := runQueue(offered, 10)
		if served != 2000 || worst > tuning.QueueDelayTarget*3/2 {
			t.Errorf("%d offered a tick: %d of 2000 served, in up to %v", offered, served, worst)
		}
	}
}

func TestAdmissionRefusesNothingBelowCapacity(t *testing.T) {
	if _, refused, _ := runQueue(9, 10); refused > 0 {
		t.Errorf("%d batches were refused", refused)
	}
}

// Limits in bytes would leave a faster cluster less time. The rates are 30 to 200 MB/s.
func TestAdmissionRidesOutAPauseAtAnyThroughput(t *testing.T) {
	const pause = 500 * ms
	for _, bytesPerTick := range []int{300_000, 1_400_000, 2_000_000} {
		a, log := NewAdmission(tuning), Log{}
		for now := tick; now < 10*time.Second; now += tick {
			log.Bytes += int64(bytesPerTick)
			a.Answered(now, Batch{Bytes: bytesPerTick, SentAt: now - tick}, log)
		}
		if arrivals := bytesPerTick * int(pause/tick); a.Limit() < arrivals || a.Window() > maxSendWindowBytes {
			t.Errorf("%d bytes arrive in the pause, the limit is %d, and the window %d", arrivals, a.Limit(), a.Window())
		}
	}
}

func TestAdmissionResetsToItsMinimum(t *testing.T) {
	a := NewAdmission(tuning)
	a.Reset()
	if a.Limit() != admissionMinBytes {
		t.Errorf("the limit is %d bytes", a.Limit())
	}
}

// Lost frames delay a light load, which then looks saturated at a tiny throughput.
func TestADeadlineNeverCutsTheLimitBelowItsMinimum(t *testing.T) {
	a := NewAdmission(tuning)
	a.StillSaturated(time.Minute)
	if bytes := a.FractionFor(time.Minute, time.Second) * float64(a.Limit()); bytes < admissionMinBytes-1 {
		t.Errorf("the limit is %.0f bytes", bytes)
	}
}

func TestEntriesThatWaitForExecutionAreNotThroughput(t *testing.T) {
	const tick, batchBytes = 10 * time.Millisecond, 10_000
	throughput := func(waitingPerTick int64) float64 {
		a := NewAdmission(Tuning{QueueDelayTarget: 300 * time.Millisecond})
		var log Log
		for now := tick; now < 2*time.Second; now += tick {
			log.Bytes += batchBytes + waitingPerTick
			log.UnexecutedBytes += waitingPerTick
			a.Answered(now, Batch{Bytes: batchBytes, SentAt: now - tick}, log)
		}
		return a.doneBytes
	}
	want := throughput(0)
	for _, waiting := range []int64{batchBytes / 10, batchBytes, 10 * batchBytes} {
		if got := throughput(waiting); got != want || got == 0 {
			t.Errorf("with %d more bytes waiting at each tick, the throughput is %v and not %v", waiting, got, want)
		}
	}
}

// At 45 MB/s and 100 ms, the other gateways' writes alone are more than the limit of an idle cluster.
func TestAGatewayWithoutClientsKnowsTheClustersThroughput(t *testing.T) {
	const bytesPerTick, inFlightBytes = 450_000, 4_500_000
	a, log := NewAdmission(tuning), Log{Bytes: 1 << 30} // it has pulled that much
	for now := tick; now < time.Second; now += tick {
		log.Bytes += bytesPerTick
		a.Idle(now, log)
		a.Tick(log.Bytes, true)
		if a.Window() > 4*inFlightBytes {
			t.Fatalf("after %v the window is %d bytes", now, a.Window())
		}
	}
	if a.Window() < 2*inFlightBytes {
		t.Errorf("the window is %d bytes, and the limit %d", a.Window(), a.Limit())
	}
}
