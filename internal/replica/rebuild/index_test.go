package rebuild

import (
	"testing"
	"time"
)

func TestACopyPausesWhileCompactionIsBehind(t *testing.T) {
	const segments = 5 * queueWindow
	w := newWorld(t, 1, shape{entryBytes: 100, segmentEntries: 1, retained: segments, stateParts: 2, linkRate: usual.linkRate}, 1)
	for range segments {
		w.appendEntry()
	}
	w.entryBytes = 0
	w.runFor(time.Second)
	n := w.nodes[3]
	n.indexCrowded = true
	n.wipe()
	w.runFor(2 * time.Second)
	if missing := len(n.agent.receiver.copy.plan.missing); missing < segments-2*queueWindow {
		t.Errorf("only %d of %d segments are left to copy", missing, segments)
	}
	n.indexCrowded = false
	n.rejoin(time.Minute)
}

func TestTheInstallWaitsForCompactionAndCountsItsTime(t *testing.T) {
	const compaction = 5 * time.Minute
	w := newWorld(t, 1, usual, 50)
	n := w.nodes[3]
	r := func() *Receiver { return n.agent.receiver }
	n.indexBacklogBytes = int64(compaction.Seconds() * compactionBytesPerSecond)
	n.wipe()
	w.runUntil("the segments have arrived", time.Minute, func() bool { return r().copy.hasPlan() && r().copy.hasSegments() })
	w.runFor(time.Second)
	if left := r().report().TimeLeft; r().copy.pinned || left < compaction {
		t.Errorf("before a long compaction, %v are left, and the target is pinned: %v", left, r().copy.pinned)
	}

	n.indexBacklogBytes = 1
	w.runUntil("the state has arrived", time.Minute, func() bool {
		c := &r().copy
		n.indexCrowded = c.final() && len(r().downloads.list) == 0 && c.indexer.running == 0 && !c.indexer.due
		return n.indexCrowded || !n.behind
	})
	w.runFor(time.Second)
	if !r().copy.active() {
		t.Fatal("the checkpoint was installed before the index had settled")
	}
	n.indexCrowded, n.indexBacklogBytes = false, 0
	n.rejoin(20 * time.Second)
}
