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
	// maxArrears is how much oversleeping is made up for. It bounds a burst, and
	// on a nearly full link a burst becomes a queue that is slow to drain.
	maxArrears = 500 * time.Microsecond
)

// The zero pacer sets no limit.
type pacer struct {
	rate  *atomic.Int64 // bytes a second
	due   time.Time     // of the next slice
	sleep func(time.Duration)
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
	} else if wait < -maxArrears {
		p.due = now.Add(-maxArrears)
	}
	p.due = p.due.Add(time.Duration(int64(n) * int64(time.Second) / rate))
	return n
}
