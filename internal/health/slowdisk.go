package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// The scenario "slow-follower" called for this detector.
const (
	// An entry is late once it has waited lateFactor times as long for this disk as for its
	// commit. Both waits are counted in ticks, so that takes at least three ticks.
	lateFactor = 3
	// Moving every client is expensive, so a brief stall must not cause it. The disk is slow once
	// its lateness adds up to slowAfter. Lateness drains recoveryFactor times as slowly as it builds.
	slowAfter      = time.Second
	recoveryFactor = 8
)

// A slowDiskDetector is a leaky bucket with hysteresis, which tells whether this replica's disk
// keeps falling behind a quorum's.
//
// Writes through this replica do not wait for its disk, but reads do. A client cannot tell that
// from a slow cluster without asking elsewhere, so the replica reports itself as degraded.
//
// The detector times the log, which is written whether or not this replica has clients. So the
// verdict holds after they have left. If all disks are slow then commits are too, and no entry is late.
type slowDiskDetector struct {
	entry       vsr.Index     // the entry being timed
	diskTicks   int           // how long it has waited for this disk
	commitTicks int           // how long it waited for its commit; at least one
	lateness    time.Duration // the bucket's level
	slow        bool          // set when the bucket is full, and cleared when it is empty
}

func (d *slowDiskDetector) tick(interval time.Duration, state *vsr.State, serving, cpuStarved bool) {
	d.diskTicks++
	if state.Durable >= d.entry || !serving {
		d.entry = state.Head.Index
		d.diskTicks, d.commitTicks = 0, 0
	}
	if state.Commit.Index < d.entry || d.diskTicks == 0 {
		d.commitTicks++
	}
	// When processors are scarce, every replica is late now and then, whatever its disk.
	if d.diskTicks >= lateFactor*d.commitTicks && !cpuStarved {
		d.lateness = min(d.lateness+interval, slowAfter)
	} else {
		d.lateness = max(d.lateness-interval/recoveryFactor, 0)
	}
	d.slow = d.lateness == slowAfter || d.slow && d.lateness > 0
}
