package health

import "testing"

func TestALateLinkToTheSpareDeposesAPrimaryWhoseWritesWaitForIt(t *testing.T) {
	b := newBench(true)
	b.sample.WaitsForSpare = true
	b.run(3*b.tuning.Patience, b.committing(1e6, 1))
	if b.reason != LinksAreSlow || !b.requests[0].WithSpare {
		t.Errorf("the reason is %q, after %+v", b.reason, b.requests)
	}
}
