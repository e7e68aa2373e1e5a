package transport

import (
	"sync/atomic"
	"time"
)

// The pacer's constants. See [pacer].
const (
	sliceInterval = 500 * time.Microsecond // the intended time between two slices
	minSliceBytes = 2 << 10
	maxSliceBytes = 32 << 10
	// minRate, in bytes a second, keeps slices frequent enough that the receiver never takes the
	// connection for silent.
	minRate = int64(minSliceBytes * time.Second / heartbeatInterval)
	// baseBurstAllowance is how far the pacer may fall behind its schedule and still catch up. It
	// bounds the size of a burst. On a nearly full link, a burst becomes a queue that drains
	// slowly.
	baseBurstAllowance = 500 * time.Microsecond
	// On a saturated machine every sleep lasts too long, and one slice for each sleep would copy
	// more slowly than the log grows. So the allowance doubles, up to maxDoublings times, after
	// each reviewInterval that loses much of its time to oversleeping.
	maxDoublings   = 8
	reviewInterval = 100 * time.Millisecond
)

// A pacer does packet pacing for the bulk connection: it releases small slices of data at even
// intervals. Data that is sent in bursts fills the queue of a shared link, and commits then wait
// behind it, however low the average rate is. The zero pacer sets no limit.
type pacer struct {
	rate  *atomic.Int64 // bytes a second
	due   time.Time     // when the next slice may be sent
	sleep func(time.Duration)

	doublings int           // how many times the burst allowance is doubled now
	lost      time.Duration // oversleeping beyond the allowance, since the last review
	reviewed  time.Time     // the time of the last review
}

// take waits until the next slice is due, and returns how many of n bytes may be sent in it.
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
	} else if wait < -p.burstAllowance() {
		p.due = now.Add(-p.burstAllowance())
	}
	p.due = p.due.Add(time.Duration(int64(n) * int64(time.Second) / rate))
	return n
}

func (p *pacer) burstAllowance() time.Duration { return baseBurstAllowance << p.doublings }

// review is called after each sleep. Once in each reviewInterval, it doubles or halves the burst
// allowance according to the time that was lost.
func (p *pacer) review(now time.Time) {
	p.lost += max(now.Sub(p.due)-p.burstAllowance(), 0)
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
