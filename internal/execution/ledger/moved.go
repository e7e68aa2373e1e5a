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
		for _, c := range op.Adjust().Changes {
			if c.Capture > 0 && r.Remainder != nil && c.Leg < len(r.Remainder.Legs) {
				leg := r.Remainder.Legs[c.Leg]
				legs = append(legs, Leg{leg.Debit, leg.Credit, c.Capture})
			}
		}
	case OpenAccount, Amend, Cut, Expiry, HoldEnd, Assign:
	}
	return legs
}
