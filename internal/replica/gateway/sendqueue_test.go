package gateway

import (
	"testing"
	"time"
)

// fillWindow submits and sends a write that is larger than an idle cluster's window.
func (f *fixture) fillWindow() Forward {
	f.submit(prepare(fullBatch))
	return f.forward()
}

func TestABurstWaitsAtTheGatewayAndDelaysNoOtherTenant(t *testing.T) {
	f := newFixture(t)
	first := f.fillWindow()
	queued := f.submit(prepare(2))
	w := prepare(1)
	w.Tenant = 1
	modest := f.submit(w)
	f.answer(f.forward(), Committed, 101)
	f.expect(modest, nil, 101)

	f.answer(first, Overloaded)
	f.answer(f.forward(), Committed, 102, 103)
	f.expect(queued, nil, 102, 103)
	if !f.Idle() || f.shares.LocalBytes() != 0 || f.batched.Total() != 0 {
		t.Errorf("%d bytes are unanswered, and %d in batches", f.shares.LocalBytes(), f.batched.Total())
	}
}

func TestAWriteThatNeverLeavesItsSendQueueIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*fixture)
		want error
	}{
		"its deadline passes": {func(f *fixture) { f.tick(time.Second) }, ErrDeadline},
		"the primary is lost": {func(f *fixture) { f.Tick(f.now, &f.state, Route{Lost: true}) }, ErrNotReady},
		"the gateway closes":  {(*fixture).FailAll, ErrNotReady},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.fillWindow()
			queued := f.submitWithin(time.Second)
			c.end(f)
			f.expect(queued, c.want)
		})
	}
}

func TestTimeInASendQueueCountsTowardsAWritesLifetime(t *testing.T) {
	f := newFixture(t)
	first := f.fillWindow()
	queued := f.submit(prepare(1))
	f.now += tuning.BatchLifetime / 2
	f.answer(first, Overloaded)
	f.forward()
	f.tick(tuning.BatchLifetime/2 + 1)
	f.expect(queued, ErrUnknown)
}
