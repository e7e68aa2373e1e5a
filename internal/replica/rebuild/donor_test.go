package rebuild

import (
	"testing"
	"time"
)

// copyFromOneDonor lets a copy of 16 MB run for six seconds. It returns the copy's rate, and
// the share of the ticks at which the donor's own reads would have waited over 10 ms for its disk.
func copyFromOneDonor(t *testing.T, readTime, readLatency time.Duration) (bytesPerSecond, waiting float64) {
	w := newWorld(t, 1, shape{entryBytes: 400, segmentEntries: 400, retained: 100, stateParts: 2, linkRate: 2e6}, 100)
	donor, receiver := w.nodes[2], w.nodes[3]
	w.nodes[0].down, w.nodes[1].down, w.nodes[4].down = true, true, true
	donor.readTime, donor.readLatency = readTime, readLatency
	receiver.wipe()
	w.runFor(2500 * time.Millisecond) // the first rate is thirty times that of this slow disk
	const ticks = 400
	before := receiver.received()
	for range ticks {
		w.runFor(tick)
		if donor.diskUntil-w.now > 10*time.Millisecond {
			waiting += 1.0 / ticks
		}
	}
	return float64(receiver.received()-before) / (ticks * tick).Seconds(), waiting
}

func TestACopyLeavesASlowDiskNoQueue(t *testing.T) {
	const readTime = 4 * time.Millisecond
	rate, waiting := copyFromOneDonor(t, readTime, 0)
	if use := rate * readTime.Seconds() / chunkBytes; use < 0.6 || waiting > 0.05 {
		t.Errorf("the copy took %.2f of the disk, which had a queue at %.2f of the ticks", use, waiting)
	}
}

// Some read is always outstanding, but none waits for another.
func TestADiskThatKeepsUpSetsNoLimit(t *testing.T) {
	if rate, _ := copyFromOneDonor(t, 0, 3*time.Millisecond); rate < 1.5e6 {
		t.Errorf("the copy ran at %.0f bytes a second", rate)
	}
}

// As after a failover, commits slow down for a reason that is not the copy.
func TestOnePauseClearsACopyOfSlowingCommits(t *testing.T) {
	w := newWorld(t, 1, shape{entryBytes: 400, segmentEntries: 400, retained: 100, stateParts: 2, linkRate: 1e6}, 100)
	w.commitLatency = 5 * time.Millisecond
	w.runFor(time.Second)
	receiver := w.nodes[3]
	receiver.wipe()
	copied := func(span time.Duration) float64 {
		before := receiver.received()
		w.runFor(span)
		return float64(receiver.received()-before) / span.Seconds()
	}
	w.runFor(3 * time.Second)
	before := copied(2 * time.Second)
	w.commitLatency *= 5
	after := copied(4 * time.Second)
	if pauses := w.probes["rebuild: paused to test an alarm"]; pauses != 1 || after < 0.85*before {
		t.Errorf("the copy paused %d times, and went from %.0f to %.0f bytes a second", pauses, before, after)
	}
}
