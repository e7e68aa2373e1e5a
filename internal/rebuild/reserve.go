package rebuild

import "time"

const (
	// A disk is taken for full if reads were waiting at saturatedTicks of reserveTicks.
	reserveTicks   = 32
	saturatedTicks = 29
	// The limit is then this part of what was being read. Its growth in a second rises
	// by reserveGrowth every second, so that it is put to the test after ten or so, and
	// is soon out of the way if the disk had only stalled.
	reserveShare  = 0.75
	reserveGrowth = 0.006
)

// A reserve keeps part of a donor's disk for the donor itself. A receiver can't see
// the need: its probes touch no disk, and commits need only writes. But look-ups and
// execution read, and would wait behind a copy that took all there was.
type reserve struct {
	limit float64 // bytes a second; zero if the disk has not been found full
	rate  float64 // in the last period, or the limit that was set then
	setAt time.Duration

	ticks, waits int
	began        time.Duration
	served       int64 // in all, when the period began
}

// observe takes one tick, at which reads for peers were waiting or not. Served counts
// all their bytes so far. The limit is never set below least.
func (r *reserve) observe(now time.Duration, waiting bool, served int64, least float64) {
	if waiting {
		r.waits++
	}
	r.ticks++
	if r.ticks < reserveTicks {
		return
	}
	seconds := (now - r.began).Seconds()
	rate := float64(served-r.served) / seconds
	switch {
	case r.waits < saturatedTicks:
		r.rate = rate
		if rate == 0 {
			r.limit = 0
		} else if rate > r.limit/2 {
			r.limit *= 1 + reserveGrowth*(now-r.setAt).Seconds()*seconds
		}
	case rate > 0: // A stall says nothing of the disk's speed, so one period counts for little.
		r.limit = max(reserveShare*max(rate, r.rate), least)
		r.rate, r.setAt = r.limit, now
	}
	r.ticks, r.waits, r.began, r.served = 0, 0, now, served
}
