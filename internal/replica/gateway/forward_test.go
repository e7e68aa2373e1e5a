package gateway

import (
	"testing"
	"time"
)

func TestAnOvertakenBatchIsSentAgain(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		gap, took time.Duration // between the two batches, and until the second is answered
		resends   int
	}{
		"lost":                     {gap: 200 * ms, took: 10 * ms, resends: 1},
		"lost, and soon overtaken": {gap: 100 * ms, took: 10 * ms, resends: 1},
		"barely overtaken":         {gap: 20 * ms, took: 10 * ms},
		"on a full link":           {gap: 200 * ms, took: 300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.submit(prepare(1))
			first := f.forward()
			f.now += c.gap
			f.submit(prepare(1))
			second := f.forward()
			f.now += c.took
			f.OnResult(f.now, &f.state, Result{Attempt: second.Attempt, Receipts: receiptsAt(101)})
			f.sent = nil
			for range 10 {
				f.now += 10 * ms
				f.Tick(f.now, &f.state, Route{})
				f.SendDue(f.now, &f.state, true)
			}
			if len(f.sent) != c.resends || c.resends > 0 && f.sent[0].Batch != first.Batch {
				t.Errorf("the gateway sent %+v", f.sent)
			}
		})
	}
}

func TestResendingALostBatchDoesNotHideItsWait(t *testing.T) {
	f := newFixture(t)
	f.submit(prepare(1))
	f.forward()
	f.now += 200 * time.Millisecond
	f.submit(prepare(1))
	f.OnResult(f.now, &f.state, Result{Attempt: f.forward().Attempt, Receipts: receiptsAt(101)})
	f.Tick(f.now, &f.state, Route{})
	f.forward()
	if wait := f.OldestWait(f.now); wait != 200*time.Millisecond {
		t.Errorf("after the copy, the wait is %v", wait)
	}
	f.OnNewView()
	if wait := f.OldestWait(f.now); wait > time.Millisecond {
		t.Errorf("a new primary is blamed for a wait of %v", wait)
	}
}

// The primary proposes a batch whatever its window, so no pause of a gateway may make one large.
func TestRequestsThatArriveTogetherMakeSmallBatches(t *testing.T) {
	f := newFixture(t)
	const requests, each = 20, 100
	for range requests {
		f.submit(prepare(each))
	}
	f.SendDue(f.now, &f.state, true)
	count := 0
	for _, m := range f.sent {
		count += m.Count
		if len(m.Body) > 32<<10 || m.Count <= each && count < requests*each {
			t.Errorf("a batch has %d operations in %d bytes", m.Count, len(m.Body))
		}
	}
	if count != requests*each || len(f.sent) < 2 {
		t.Errorf("%d batches have %d operations", len(f.sent), count)
	}
}
