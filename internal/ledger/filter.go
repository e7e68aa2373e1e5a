package ledger

import "slices"

// Names reports whether a record names an account, whatever its outcome. Those records are the account's statement.
func (r *Record) Names(account ID) bool {
	legs := r.HoldLegs
	switch r.Op.Kind {
	case OpenAccount:
		return r.Op.ID == account
	case Transfer:
		return r.Op.Debit == account || r.Op.Credit == account
	case Amend:
		return r.Op.Amend().Account == account
	case Transaction:
		legs = r.Op.Transaction().Legs
	case Resolve, Expiry, Cut, HoldEnd:
	}
	return slices.ContainsFunc(legs, func(leg Leg) bool { return leg.Debit == account || leg.Credit == account })
}
