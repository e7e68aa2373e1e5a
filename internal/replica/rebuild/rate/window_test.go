package rate

import (
	"testing"
	"time"
)

// A timeout that went by the old rate would let one lost request hold up a whole pull for seconds.
func TestARequestMadeAtALowRateIsNotAwaitedAtThatRate(t *testing.T) {
	w := Window{controller: Controller{rate: MinFlowRate}, timeout: timeout}
	w.add(0, 512<<10)
	w.controller.rate = 10e6
	for now := tick; now < time.Second; now += tick {
		w.expire(now)
	}
	if w.Busy() {
		t.Errorf("it is awaited until %v", w.pending[0].Deadline)
	}
}

// fill sends requests of 1 KiB while there is room, and returns how many are then outstanding.
func fill(w *Window, now time.Duration) int {
	for w.HasRoom() {
		w.add(now, 1<<10)
	}
	return len(w.pending)
}

func TestTheWindowShrinksWhileRepliesQueueAndThenRecovers(t *testing.T) {
	w, now := Window{controller: Controller{rate: 10e6}, timeout: timeout}, time.Duration(0)
	exchange := func(replies int, gap time.Duration) int {
		for range replies {
			w.controller.rate = 10e6 // the least total rate undoes any cut
			fill(&w, now)
			now += gap
			w.Answered(now, w.pending[0].RequestID, 1<<10)
		}
		return fill(&w, now)
	}
	if got := exchange(30, time.Second); got != minRequests || w.rateLimited(now) {
		t.Errorf("behind a thin link, %d requests are outstanding; the rate may grow: %t", got, w.rateLimited(now))
	}
	if got := exchange(200, time.Microsecond); got != MaxRequests || !w.rateLimited(now) {
		t.Errorf("afterwards %d requests are outstanding; the rate may grow: %t", got, w.rateLimited(now))
	}
}

func TestRepliesThatOnlyThePaceDelaysLetTheRateGrow(t *testing.T) {
	const bytes = 8 * MinFlowRate
	w := Window{controller: Controller{rate: MinFlowRate}, timeout: timeout}
	w.Answered(16*time.Second, w.add(0, bytes).RequestID, bytes)
	if w.queued {
		t.Error("the reply counts as queued")
	}
}

func TestAWindowThatTimedOutIsNotRequestedAgainAtOnce(t *testing.T) {
	w := Window{controller: Controller{rate: 10e6}, timeout: timeout}
	fill(&w, 0)
	w.expire(2 * timeout)
	if got := fill(&w, 2*timeout); got != minRequests {
		t.Errorf("%d requests are outstanding", got)
	}
}
