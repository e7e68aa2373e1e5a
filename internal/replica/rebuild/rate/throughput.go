package rate

import (
	"math"
	"slices"
	"time"
)

const (
	// throughputPeriod is the time over which one sample of the throughput is taken.
	throughputPeriod = 500 * time.Millisecond
	// tooSlowPeriods is how many periods in a row a copy must be slow before that counts.
	tooSlowPeriods = 6
	// meanTime is the time constant of the mean rates. It spans many batches of a client that writes every few seconds.
	meanTime = 30 * time.Second
)

// A Throughput is a moving average of the rate at which data reaches the receiver. It also
// detects a copy that is too slow to end in good time. The zero value is ready to use.
type Throughput struct {
	rate        float64       // bytes a second, over about the last second
	periodAt    time.Duration // when this period began
	periodBytes int64         // received in this period

	logBytes float64 // the log's growth over all periods
	mean     meanRates
	free     meanRates // like mean, but leaves out the periods in which writes were slowed
	slowed   bool

	losingRun int // periods in a row with requests outstanding, and a present or mean rate below the log's growth
	slowRun   int // periods in a row with a window full, and a rate below the log's growth plus half of MinRate
}

// meanRates holds exponentially weighted sums over the present rebuild.
type meanRates struct{ copiedBytes, logBytes, seconds float64 }

func (m *meanRates) add(elapsed time.Duration, copiedBytes, logBytes float64) {
	weight := math.Exp(-elapsed.Seconds() / meanTime.Seconds())
	m.copiedBytes = weight*m.copiedBytes + copiedBytes
	m.logBytes = weight*m.logBytes + logBytes
	m.seconds = weight*m.seconds + elapsed.Seconds()
}

func (m meanRates) rates() (copyRate, logRate float64) {
	if m.seconds == 0 {
		return 0, 0
	}
	return m.copiedBytes / m.seconds, m.logBytes / m.seconds
}

// MeanRates returns how fast data has arrived and the log has grown, over about the last meanTime of this rebuild.
func (t *Throughput) MeanRates() (copyRate, logRate float64) { return t.mean.rates() }

// SetSlowed says whether writes are being slowed for the sake of this rebuild.
func (t *Throughput) SetSlowed(slowed bool) { t.slowed = slowed }

// FreeLogRate returns the log's mean rate while writes were not slowed.
func (t *Throughput) FreeLogRate() float64 {
	_, logRate := t.free.rates()
	return logRate
}

// LogBytes returns the total growth of the log that donors have reported.
func (t *Throughput) LogBytes() float64 { return t.logBytes }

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
	logRate := s.LogRate(now)
	t.logBytes += logRate * elapsed.Seconds()
	t.mean.add(elapsed, float64(t.periodBytes), logRate*elapsed.Seconds())
	if !t.slowed {
		t.free.add(elapsed, float64(t.periodBytes), logRate*elapsed.Seconds())
	}
	if !rebuilding {
		t.mean, t.free = meanRates{}, meanRates{}
	}
	t.periodAt = now
	t.periodBytes = 0

	// The present rates show a sudden change within seconds. The mean rates see through writes that come in batches.
	meanRate, meanLogRate := t.MeanRates()
	losesNow, losesOnAverage := t.rate < logRate, meanRate < meanLogRate
	outstanding := slices.ContainsFunc(s.flows, (*Flow).Busy)
	if rebuilding && outstanding && (losesNow || losesOnAverage) {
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
	losing := t.FallingBehind() && allowed(max(logRate, meanLogRate))
	slow := t.slowRun >= tooSlowPeriods && allowed(acceptable)
	return losing || slow
}
