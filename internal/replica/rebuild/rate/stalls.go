package rate

import "time"

const (
	// tickInterval is how often [Scheduler.Tick] is due.
	tickInterval = 10 * time.Millisecond
	// stallMemory is the time constant with which a stall is forgotten.
	stallMemory = 2 * time.Second
)

// A stallMeter detects the spells in which the receiver had no processor, as under a container's quota
// or on a busy host. A stall is a gap between ticks in which a whole tick was missed.
type stallMeter struct {
	tickedAt time.Duration // when the latest tick came
	latest   time.Duration // the length of the latest stall
	endedAt  time.Duration // when that stall ended
	longest  time.Duration // a decaying maximum of the stalls' lengths
}

// tick returns the time since the tick before.
func (m *stallMeter) tick(now time.Duration) (gap time.Duration) {
	gap, m.tickedAt = now-m.tickedAt, now
	m.longest -= time.Duration(float64(m.longest) * min(gap.Seconds()/stallMemory.Seconds(), 1))
	if gap >= 2*tickInterval {
		m.latest, m.endedAt, m.longest = gap, now, max(m.longest, gap)
	}
	return gap
}

// since returns the length of the latest stall, if that stall ended after a time. Otherwise it returns zero.
func (m *stallMeter) since(now, then time.Duration) time.Duration {
	switch {
	case now-m.tickedAt >= 2*tickInterval: // a message has overtaken the late tick
		return now - m.tickedAt
	case then < m.endedAt:
		return m.latest
	}
	return 0
}
