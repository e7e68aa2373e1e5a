package ledger

import "slices"

// Names reports whether a record names an account, whatever its outcome.
func (r *Record) Names(account ID) bool {
	legs := r.HoldLegs
	switch r.Op.Kind {
	case OpenAccount:
		return r.Op.ID == account
	case Transfer:
		return r.Op.Debit == account || r.Op.Credit == account
	case Amend:
		return r.Op.Amend().Account == account
	case Assign:
		return r.Op.Assign().Account == account
	case Transaction:
		legs = r.Op.Transaction().Legs
	case Guarded:
		s := r.Op.sweep()
		legs = append(r.Op.Transaction().Legs, Leg{Debit: s.Debit, Credit: s.Credit})
	case Adjust:
		if r.Remainder != nil {
			legs = slices.DeleteFunc(slices.Concat(legs, r.Moved(), r.Remainder.Legs), func(leg Leg) bool { return leg.Amount == 0 })
		}
	case Resolve, Expiry, Cut, HoldEnd:
	}
	return slices.ContainsFunc(legs, func(leg Leg) bool { return leg.Debit == account || leg.Credit == account })
}

// A Selection says which records a reader of the log gets. The zero value selects all.
type Selection struct {
	Account ID    // unless it is zero, only the records that name it
	Viewer  Party // unless it is zero, only what that party's [Sight] shows
}

// All reports whether every record is selected.
func (s Selection) All() bool { return s == Selection{} }

// Select returns the selected parts of some expanded records, in the same memory.
func (d Directory) Select(records []Record, s Selection) []Record {
	records = d.SightOf(s.Viewer).RedactAll(records)
	if s.Account == (ID{}) {
		return records
	}
	return slices.DeleteFunc(records, func(r Record) bool { return !r.Names(s.Account) })
}

// Prefilter removes from some records most of those that are not selected. It compares ordinals, and so
// avoids the cache misses of expanding each record. If the account is not found it removes nothing, so that
// corruption of the table of accounts cannot hide a record.
func (d Directory) Prefilter(records []StoredRecord, s Selection) []StoredRecord {
	ordinal, sight, kept := d.Find(s.Account), d.SightOf(s.Viewer), records[:0]
	if ordinal == 0 && s.Viewer == 0 {
		return records
	}
	for i := range records {
		if (ordinal == 0 || records[i].mayName(&s.Account, ordinal)) && sight.mayShow(&records[i]) {
			kept = append(kept, records[i])
		}
	}
	return kept
}

func (r *StoredRecord) mayName(account *ID, ordinal Ordinal) bool {
	switch {
	case r.Op.shortLegs && r.Op.Kind == Guarded:
		s := r.Op.sweep()
		return s.Debit == *account || s.Credit == *account || shortLegsName(r.Op.terms, ordinal)
	case r.Op.shortLegs:
		return shortLegsName(r.Op.terms, ordinal)
	case r.Op.Kind == Adjust && r.Outcome == Applied:
		legs, _, _, _ := r.adjustedLegs(make([]adjustedLeg, 0, usualChanges))
		return slices.ContainsFunc(legs, func(l adjustedLeg) bool { return l.Debit == ordinal || l.Credit == ordinal })
	case r.Op.Kind == Resolve || r.Op.Kind == Expiry:
		return shortLegsName(r.details, ordinal)
	case r.Op.Kind == Transfer && r.Parties.Known():
		return r.Parties.Debit == ordinal || r.Parties.Credit == ordinal
	}
	return r.Names(*account)
}

// shortLegsName searches a list that [skipLegs] has accepted, or that is missing.
func shortLegsName(b []byte, account Ordinal) bool {
	count, b, _ := uvarint(b)
	for range count {
		var debit, credit uint64
		debit, b, _ = uvarint(b)
		credit, b, _ = uvarint(b)
		if Ordinal(debit) == account || Ordinal(credit) == account {
			return true
		}
		_, b, _ = uvarint(b)
	}
	return false
}

// Find returns an account's ordinal, or zero.
func (d Directory) Find(account ID) Ordinal { return d.find(&account) }
