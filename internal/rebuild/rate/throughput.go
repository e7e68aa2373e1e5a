package rate

import (
	"slices"
	"time"
)

const (
	// throughputPeriod is the time over which one sample of the throughput is taken.
	throughputPeriod = 500 * time.Millisecond
	// tooSlowPeriods is how many periods in a row a copy must be slow before that counts.
	tooSlowPeriods = 6
)

// A Throughput is a moving average of the rate at which data reaches the receiver. It also
// detects a copy that is too slow to end in good time. The zero value is ready to use.
type Throughput struct {
	rate        float64       // bytes a second, over about the last second
	periodAt    time.Duration // when this period began
	periodBytes int64         // received in this period

	losingRun int // periods in a row with requests outstanding, and a rate below the log's growth
	slowRun   int // periods in a row with a window full, and a rate below the log's growth plus half of MinRate
}

// Add counts bytes that have arrived.
func (t *Throughput) Add(bytes int) { t.periodBytes += int64(bytes) }

// Rate returns the bytes that arrived in about the last second.
func (t *Throughput) Rate() float64 { return t.rate }

// FallingBehind reports whether the log has been growing faster than data arrives.
func (t *Throughput) FallingBehind() bool { return t.losingRun >= tooSlowPeriods }

// Tick ends the period if it is over, and then reports whether the donors are too slow. They
// are not blamed for a rate that the receiver's own MaxRate explains, nor judged at all unless
// the receiver is rebuilding. Tick only reads s.
func (t *Throughput) Tick(now time.Duration, s *Scheduler, rebuilding bool) (donorsTooSlow bool) {
	elapsed := now - t.periodAt
	if elapsed < throughputPeriod {
		return false
	}
	t.rate = (t.rate + float64(t.periodBytes)/elapsed.Seconds()) / 2
	t.periodAt = now
	t.periodBytes = 0

	logRate := s.LogRate(now)
	outstanding := slices.ContainsFunc(s.flows, (*Flow).Busy)
	if rebuilding && outstanding && t.rate < logRate {
		t.losingRun++
	} else {
		t.losingRun = 0
	}

	// This second test matters in an idle cluster, where no donor is slower than the log.
	acceptable := logRate + float64(s.Limits.MinRate)/2
	windowFull := slices.ContainsFunc(s.flows, func(f *Flow) bool { return !f.HasRoom() })
	if rebuilding && windowFull && t.rate < acceptable {
		t.slowRun++
	} else {
		t.slowRun = 0
	}

	allowed := func(rate float64) bool { return s.Limits.MaxRate <= 0 || float64(s.Limits.MaxRate) > rate }
	losing := t.FallingBehind() && allowed(logRate)
	slow := t.slowRun >= tooSlowPeriods && allowed(acceptable)
	return losing || slow
}
