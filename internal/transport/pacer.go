package transport

import (
	"sync/atomic"
	"time"
)

// A copy that is sent in bursts fills the queue of a shared link in bursts, and
// every commit that arrives meanwhile waits behind it, however low the average
// rate. So a pacer lets out small slices at even intervals.
const (
	sliceInterval = 500 * time.Microsecond
	minSliceBytes = 2 << 10
	maxSliceBytes = 32 << 10
	// minRate keeps slices frequent enough to pass for heartbeats.
	minRate = int64(minSliceBytes * time.Second / heartbeatInterval)
	// usualArrears is how much oversleeping is made up for. It bounds a burst, and
	// on a nearly full link a burst becomes a queue that is slow to drain.
	usualArrears = 500 * time.Microsecond
	// On a saturated machine every sleep runs over, and one slice for each would be
	// less than the log grows by. So the bound doubles, up to maxDoublings times,
	// for as long as oversleeping costs much of a reviewInterval.
	maxDoublings   = 8
	reviewInterval = 100 * time.Millisecond
)

// The zero pacer sets no limit.
type pacer struct {
	rate  *atomic.Int64 // bytes a second
	due   time.Time     // of the next slice
	sleep func(time.Duration)

	doublings int
	lost      time.Duration // to oversleeping, since the last review
	reviewed  time.Time
}

// take waits for the next slice's turn, and returns how many of n bytes it holds.
func (p *pacer) take(n int) int {
	if p.rate == nil {
		return n
	}
	rate := p.rate.Load()
	if rate <= 0 {
		return n
	}
	rate = max(rate, minRate)
	n = min(n, int(min(max(rate/int64(time.Second/sliceInterval), minSliceBytes), maxSliceBytes)))
	now := time.Now()
	if wait := p.due.Sub(now); wait > 0 {
		p.sleep(wait)
		p.review(time.Now())
	} else if wait < -p.arrears() {
		p.due = now.Add(-p.arrears())
	}
	p.due = p.due.Add(time.Duration(int64(n) * int64(time.Second) / rate))
	return n
}

func (p *pacer) arrears() time.Duration { return usualArrears << p.doublings }

// review follows a sleep.
func (p *pacer) review(now time.Time) {
	p.lost += max(now.Sub(p.due)-p.arrears(), 0)
	elapsed := now.Sub(p.reviewed)
	if elapsed < reviewInterval {
		return
	}
	switch {
	case p.lost > elapsed/8:
		p.doublings = min(p.doublings+1, maxDoublings)
	case p.lost < elapsed/64:
		p.doublings = max(p.doublings-1, 0)
	}
	p.lost, p.reviewed = 0, now
}
