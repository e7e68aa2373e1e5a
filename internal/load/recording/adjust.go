package recording

import "time"

// An Adjustment changes one leg of a hold.
type Adjustment struct {
	Leg              int
	Reserve, Capture int64
	Finish           bool
	Expires          int64 // in Unix nanoseconds, or zero
}

// A Guard is the condition that an account's unheld balance is not negative, and perhaps a sweep of that account. The zero value is no guard.
type Guard struct {
	Account, SweepTo ID
	SweepAtMost      int64
}

// IsAdjusted reports whether the load sends an adjustment of a hold, just before any resolves.
func (s *Script) IsAdjusted(hold uint64) bool {
	return s.Shape.Payments.Adjusted > 0 && s.fraction(hold, 4) < s.Shape.Payments.Adjusted
}

// adjustment draws amounts that leave a part of the leg, leave nothing, or exceed the leg.
func (s *Script) adjustment(hold uint64, legs []Leg) (a Adjustment) {
	draw, amount := Hash(s.termsKey, Sequel(hold, Adjust)), int64(1)
	if len(legs) > 0 {
		a.Leg = int(Below(draw, uint64(len(legs))))
		amount = min(legs[a.Leg].Amount, 1<<40)
	}
	half := (amount + 1) / 2
	a.Reserve = [...]int64{0, 0, half, -half}[draw&3]
	a.Capture = [...]int64{0, half, half, amount}[draw>>2&3]
	if a.Reserve|a.Capture == 0 {
		a.Leg = 0
	}
	a.Finish = draw>>4&7 == 0
	if !a.Finish && (draw>>7&3 == 0 || a.Reserve|a.Capture == 0) {
		a.Expires = s.deadline(hold) + int64(time.Second)
	}
	return a
}

func (s *Script) guard(n uint64, p *Payment) (g Guard) {
	if share := s.Shape.Payments.Guarded; share == 0 || len(p.Legs) == 0 || s.fraction(n, 5) >= share {
		return g
	}
	g.Account = p.Legs[0].Debit
	if p.Kind == Transaction && len(p.Legs) < maxLegs && s.fraction(n, 6) < 0.5 {
		g.SweepTo, g.SweepAtMost = p.Legs[0].Credit, p.Legs[0].Amount
	}
	return g
}

// Legs returns the legs of transaction n, or of the hold that operation n follows from.
func (s *Script) Legs(n uint64) []Leg { return s.appendLegs(nil, HoldOf(n)) }
