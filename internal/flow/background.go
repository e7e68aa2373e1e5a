package flow

import "time"

// An OverloadSignal says whether a replica has lately refused a write as overloaded.
// Once the overload has lasted, background reads leave most of the disk's time to writes.
type OverloadSignal struct {
	hold  time.Duration // how long one refusal keeps the signal active
	until time.Duration // when the signal ends
	since time.Duration // when it became active
}

// NewOverloadSignal returns a signal that is not active.
func NewOverloadSignal(t Tuning) OverloadSignal { return OverloadSignal{hold: t.OverloadHold} }

// Raise notes a refusal.
func (s *OverloadSignal) Raise(now time.Duration) {
	if !s.Active(now) {
		s.since = now
	}
	s.until = now + s.hold
}

// Active reports whether there has been a refusal within [Tuning.OverloadHold].
func (s *OverloadSignal) Active(now time.Duration) bool { return now < s.until }

// Lasting reports whether the signal is active, and its refusals span half of [Tuning.OverloadHold]. The refusals
// that follow a failover or a pause end sooner, and clients retry those writes. Throttling look-ups then would fail thousands of them for nothing.
func (s *OverloadSignal) Lasting(now time.Duration) bool {
	return s.Active(now) && s.until-s.hold-s.since >= s.hold/2
}
