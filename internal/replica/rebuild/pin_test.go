package rebuild

import "testing"

func TestHistoryThatShrinksOnceIsNotProjectedAsAGain(t *testing.T) {
	var g backlogGrowth
	g.observe(growthSampleTime, 100<<20, 0)
	g.observe(2*growthSampleTime, 20<<20, 1<<20)
	if got := g.amplification(); got != 0 {
		t.Errorf("after 80 MiB expired, the amplification is %v", got)
	}
	g.observe(3*growthSampleTime, 30<<20, 2<<20)
	if got := g.amplification(); got < 5 {
		t.Errorf("history grows ten times as fast as the log, and the amplification is %v", got)
	}
}
