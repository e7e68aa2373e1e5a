package health

import "time"

// A stopwatch measures how long one stage of a pipeline takes, by timing one item at a time.
// Items are numbered in order.
type stopwatch struct {
	item       uint64        // the item being timed; zero if there is none
	began      time.Duration // when the stopwatch first saw that item
	lastTook   time.Duration // the time of the item before
	backToBack bool          // the stage was not idle between the two
}

// read is given the last item that has entered the stage, and the last that has left it. It returns
// the stage's delay: the age of the item being timed, or the previous item's time if that is greater
// and the stage has been busy since.
func (s *stopwatch) read(now time.Duration, entered, left uint64) time.Duration {
	wasIdle := s.item == 0
	if !wasIdle && left >= min(s.item, entered) {
		s.item, s.lastTook = 0, now-s.began
	}
	if left >= entered {
		return 0
	}
	if s.item == 0 {
		s.item, s.began, s.backToBack = entered, now, !wasIdle
	}
	if s.backToBack {
		return max(s.lastTook, now-s.began)
	}
	return now - s.began
}

// movingAverage returns an exponential moving average over about a span, after a value has held for some time.
func movingAverage(average, value float64, elapsed, span time.Duration) float64 {
	return average + (value-average)*min(elapsed.Seconds()/span.Seconds(), 1)
}

// recoveryFactor is how many times longer a verdict takes to end than to begin. Moving the
// clients or the primary is expensive, so neither may move back and forth.
const recoveryFactor = 8

// A verdict is a leaky bucket with hysteresis. It begins once a symptom has been present for a
// given time more than it has been absent, so a brief stall does not begin it.
type verdict struct {
	level time.Duration
	holds bool // set when the bucket is full, and cleared when it is empty
}

// update notes whether the symptom was present for the time that has elapsed.
func (v *verdict) update(symptom bool, elapsed, capacity time.Duration) {
	switch {
	case symptom:
		v.level = min(v.level+elapsed, capacity)
	case v.holds:
		v.level = max(v.level-elapsed/recoveryFactor, 0)
	default:
		v.level = max(v.level-elapsed, 0)
	}
	v.holds = v.level == capacity || v.holds && v.level > 0
}

// A rateMeter measures how fast a count has risen over a sliding window.
type rateMeter struct {
	samples  []countSample // oldest first
	roseAt   time.Duration // when the count last rose
	lastStep int64         // by how much
}

type countSample struct {
	at    time.Duration
	count int64
}

func (m *rateMeter) add(now, window time.Duration, count int64) {
	if n := len(m.samples); n > 0 && count > m.samples[n-1].count {
		m.roseAt, m.lastStep = now, count-m.samples[n-1].count
	}
	m.samples = append(m.samples, countSample{now, count})
	for len(m.samples) > 2 && now-m.samples[1].at >= window {
		m.samples = m.samples[1:]
	}
}

// span returns the time that the samples cover.
func (m *rateMeter) span() time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return m.samples[len(m.samples)-1].at - m.samples[0].at
}

// perSecond returns an upper bound on the rate. The count rises in steps. So if the count has
// stood still for a while, the next step may be nearly complete, and is added. That step is taken
// to be nextStep, or the last step if that is larger and within the window.
func (m *rateMeter) perSecond(nextStep int64) int64 {
	if len(m.samples) < 2 {
		return 0
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	span, rise := last.at-first.at, max(last.count-first.count, 0)
	if m.roseAt > first.at {
		nextStep = max(nextStep, m.lastStep)
	}
	if last.at-m.roseAt > span/8 {
		rise += nextStep
	}
	return int64(float64(rise) / max(span, time.Millisecond).Seconds())
}

// leastPerSecond returns a lower bound on the rate: only what has been counted, over at least a window.
func (m *rateMeter) leastPerSecond(window time.Duration) int64 {
	if len(m.samples) == 0 {
		return 0
	}
	rise := m.samples[len(m.samples)-1].count - m.samples[0].count
	return int64(float64(rise) / max(m.span(), window).Seconds())
}
