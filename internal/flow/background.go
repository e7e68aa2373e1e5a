package flow

import "time"

// An OverloadSignal says whether a replica has lately refused a write as overloaded.
// While the signal is active, background reads leave most of the disk's time to writes.
type OverloadSignal struct {
	hold  time.Duration // how long one refusal keeps the signal active
	until time.Duration // when the signal ends
}

// NewOverloadSignal returns a signal that is not active.
func NewOverloadSignal(t Tuning) OverloadSignal { return OverloadSignal{hold: t.OverloadHold} }

// Raise notes a refusal.
func (s *OverloadSignal) Raise(now time.Duration) { s.until = now + s.hold }

// Active reports whether there has been a refusal within [Tuning.OverloadHold].
func (s *OverloadSignal) Active(now time.Duration) bool { return now < s.until }
