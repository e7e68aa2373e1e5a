package server

import "testing"

func TestGarbageFollowsTheCostOfMarking(t *testing.T) {
	for _, c := range []struct {
		heap          string
		live, scanned uint64
		want          int
	}{
		{"before the first collection", 0, 0, 100},
		{"small", 40 << 20, 4 << 20, 100},
		{"mostly accounts", 1 << 30, 10 << 20, 13},
		{"mostly connections", 1 << 30, 300 << 20, 100},
		{"enormous", 64 << 30, 10 << 20, 1},
	} {
		if got := garbagePercent(c.live, c.scanned); got != c.want {
			t.Errorf("a heap that is %s allows %d%% of garbage, want %d%%", c.heap, got, c.want)
		}
	}
}
