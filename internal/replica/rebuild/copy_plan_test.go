package rebuild

import (
	"testing"
	"time"
)

func TestTheDownloadQueueStaysShortHoweverManySegmentsAreMissing(t *testing.T) {
	const segments = 5 * queueWindow
	w := newWorld(t, 1, shape{entryBytes: 100, segmentEntries: 1, retained: segments, stateParts: 2, linkRate: 500_000}, 1)
	for range segments {
		w.appendEntry()
	}
	w.entryBytes = 0
	w.runFor(time.Second)
	n := w.nodes[3]
	n.wipe()
	longest, leastKnown := 0, int64(1<<62)
	w.runUntil("rejoining", time.Minute, func() bool {
		r := n.agent.receiver
		longest = max(longest, len(r.downloads.list))
		if r.copy.hasPlan() && n.received() < 10_000 {
			leastKnown = min(leastKnown, r.bytesLeft())
		}
		return !n.behind
	})
	if longest > 2*queueWindow+4 || leastKnown < segments*90 {
		t.Errorf("the queue held up to %d downloads, and the copy began with %d bytes left", longest, leastKnown)
	}
}
