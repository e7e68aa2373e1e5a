package rate

import "time"

const (
	// The disk counts as saturated if reads were waiting at saturatedTicks of a period's diskTicks.
	diskTicks      = 32
	saturatedTicks = 29
	// diskShare is the fraction of a saturated disk's throughput that receivers may then have.
	diskShare = 0.75
	// diskAcceleration is added every second to the fraction by which the limit grows in a second.
	// So the limit returns to the disk's old throughput, and tests it, after about ten seconds.
	// If the disk had only stalled, the limit is soon out of the way.
	diskAcceleration = 0.006
)

// A DiskLimit is an adaptive rate limit on a donor's reads for receivers. It keeps part of the
// disk's throughput for the donor's own look-ups and execution, which would otherwise wait
// behind the copy. Neither the [Controller] nor the [LatencyGuard] can see that problem, because
// polls touch no disk and commits need only writes (journal/rate-control-tolerates-jitter.md).
//
// The zero value is ready to use, and sets no limit.
type DiskLimit struct {
	limit    float64       // bytes a second; zero for no limit
	lastRate float64       // bytes a second served in the last period, or the limit if it was set then
	setAt    time.Duration // when the disk was last found saturated
	starved  bool          // see [DiskLimit.Starved]

	periodAt     time.Duration // when this period began
	servedBefore int64         // the total of bytes served at periodAt
	ticks        int           // in this period so far
	waitingTicks int           // those ticks at which reads were waiting
}

// Limit returns the most that the donor should serve in a second, or zero for no limit.
func (d *DiskLimit) Limit() float64 { return d.limit }

// Starved reports whether reads kept waiting in the last period, and yet less than the least limit was served.
func (d *DiskLimit) Starved() bool { return d.starved }

// Observe takes the sample of one tick: whether reads for receivers were waiting for the disk,
// and the total of bytes ever served. The limit is never cut to less than minLimit.
func (d *DiskLimit) Observe(now time.Duration, waiting bool, served int64, minLimit float64) {
	if waiting {
		d.waitingTicks++
	}
	d.ticks++
	if d.ticks < diskTicks {
		return
	}
	seconds := (now - d.periodAt).Seconds()
	rate := float64(served-d.servedBefore) / seconds
	d.starved = d.waitingTicks >= saturatedTicks && rate < minLimit
	switch {
	case d.waitingTicks < saturatedTicks:
		d.lastRate = rate
		if rate == 0 {
			d.limit = 0
		} else if rate > d.limit/2 { // grow only while the limit is in use
			d.limit *= 1 + diskAcceleration*(now-d.setAt).Seconds()*seconds
		}
	case rate > 0:
		// A stall says nothing about the disk's speed. So a period in which nothing was served is
		// ignored, and any other period is judged by the better of its rate and the last period's.
		d.limit = max(diskShare*max(rate, d.lastRate), minLimit)
		d.lastRate = d.limit
		d.setAt = now
	}
	d.ticks, d.waitingTicks = 0, 0
	d.periodAt = now
	d.servedBefore = served
}
