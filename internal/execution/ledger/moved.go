package ledger

// Moved returns the legs along which an expanded record has moved money.
func (r *Record) Moved() (legs []Leg) {
	op := &r.Op
	if r.Outcome != Applied || op.IsHold() {
		return nil
	}
	switch op.Kind {
	case Transfer:
		return []Leg{{op.Debit, op.Credit, op.Amount}}
	case Transaction, Guarded:
		legs = op.Transaction().Legs
		if r.Swept > 0 {
			s := op.sweep()
			legs = append(legs, Leg{s.Debit, s.Credit, r.Swept})
		}
	case Resolve:
		if op.IsPost() {
			return r.HoldLegs
		}
	case Adjust:
		for place, c := range op.Adjust().Changes {
			if leg, listed := r.Remainder.LegOf(place, c); listed && c.Capture > 0 {
				legs = append(legs, Leg{leg.Debit, leg.Credit, c.Capture})
			}
		}
	case OpenAccount, Amend, Cut, Expiry, HoldEnd, Assign:
	}
	return legs
}
