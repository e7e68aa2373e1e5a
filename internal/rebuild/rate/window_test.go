package rate

import (
	"testing"
	"time"
)

// Found by the simulator: a lost request held up a whole pull for eight seconds.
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
