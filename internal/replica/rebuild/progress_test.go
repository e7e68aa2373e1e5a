package rebuild

import (
	"testing"
	"time"
)

func TestTheLogLeftIsEstimatedWhateverTheSizesOfItsEntries(t *testing.T) {
	type run struct{ entries, bytes int }
	batches, singles := run{100, 400 << 10}, run{3000, 60}
	for name, runs := range map[string][]run{"batches first": {batches, singles}, "singles first": {singles, batches}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, shape{entryBytes: 60, segmentEntries: 1 << 20, retained: 2, stateParts: 2, linkRate: 4e6}, 0)
			for _, r := range runs {
				w.entryBytes = r.bytes
				for range r.entries {
					w.appendEntry()
				}
			}
			w.entryBytes = 0
			w.runFor(time.Second)
			n, samples := w.nodes[3], 0
			n.wipe()
			w.runUntil("rejoining", time.Minute, func() bool {
				r := n.agent.receiver
				if have := r.pull.ranges.first() - 1; r.pull.active && have > 0 {
					samples++
					got, want := r.report().BytesLeft, int64(sizeOf(w.entries[have:]))
					if max(got-want, want-got) > 1<<20 {
						t.Fatalf("after entry %d, %d bytes are said to be left, and %d are", have, got, want)
					}
				}
				return !n.behind
			})
			if samples < 100 {
				t.Fatalf("the log was pulled in only %d steps", samples)
			}
		})
	}
}
