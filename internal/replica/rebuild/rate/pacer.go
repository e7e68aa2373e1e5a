package rate

import "time"

// A Pacer is the rate control for a source that cannot pace its own replies or answer polls, such as an object store.
// It is a token bucket at the receiver. Its [Controller] takes the round trips to the primary, which show any queue that commits would meet.
type Pacer struct {
	controller Controller
	nextAt     time.Duration // when the rate allows the next request
	cappedAt   time.Duration // when Limits.MaxRate does, given the requests to all donors too
	askedAt    time.Duration // when the latest request was made
	limitedAt  time.Duration // when the rate last held a request back
}

// Observe takes one sample of the round-trip time.
func (p *Pacer) Observe(now, trip time.Duration) { p.controller.observe(now, trip) }

// Rate returns the present rate, which is zero while the source is not in use.
func (p *Pacer) Rate() float64 { return p.controller.rate }

// TakePaced reports whether the paced source may be asked for so many bytes now. If so, it counts the request.
func (s *Scheduler) TakePaced(now time.Duration, bytes int) bool {
	p := &s.Paced
	if now < p.cappedAt {
		return false
	}
	if now < p.nextAt && !s.Limits.Unthrottled {
		p.limitedAt = now
		return false
	}
	if c := &p.controller; c.rate == 0 {
		c.rate, c.lastMax, c.backedOff = initialGain+s.LogRate(now), 0, false
	}
	p.askedAt, p.nextAt = now, afterSending(now, p.nextAt, bytes, p.controller.rate)
	s.chargeMaxRate(now, bytes)
	return true
}

// chargeMaxRate leaves the paced source only what the other requests leave of MaxRate.
func (s *Scheduler) chargeMaxRate(now time.Duration, bytes int) {
	if s.Limits.MaxRate > 0 {
		s.Paced.cappedAt = afterSending(now, min(s.Paced.cappedAt, now+IdleTime), bytes, float64(s.Limits.MaxRate))
	}
}

// afterSending advances a token bucket's clock. The bucket saves up the tokens of a few ticks.
func afterSending(now, clock time.Duration, bytes int, rate float64) time.Duration {
	return max(clock, now-maxElapsed/2) + time.Duration(float64(bytes)/rate*float64(time.Second))
}

func (p *Pacer) tick(now, elapsed time.Duration, backOff bool, minRate float64) {
	c := &p.controller
	switch {
	case c.rate == 0 || now-p.askedAt >= IdleTime:
		c.rate = 0
		return
	case backOff:
		c.backOff(1 - decay*elapsed.Seconds())
	case now-p.limitedAt <= elapsed:
		c.adjust(now, elapsed, 1)
	default:
		c.adjust(now, elapsed, 0)
	}
	c.rate = max(c.rate, minRate)
}
