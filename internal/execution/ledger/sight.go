package ledger

import "slices"

// A Sight is row-level security: it decides what a [Party] may read. Party zero sees everything. Any other sees:
//
//   - the accounts that it owns now, with their whole past;
//   - the records in its own space of ids, whatever their outcome;
//   - the applied records of others that touch those accounts, with only the legs that do, and without the writer's name.
//
// A kind of record is hidden from others until [Sight.Redact] has a case for it.
type Sight struct {
	directory *Directory
	party     Party
	also      ID // an account that counts as the party's, or zero
}

// SightOf returns what a party may read of these accounts.
func (d *Directory) SightOf(party Party) Sight { return Sight{directory: d, party: party} }

// With returns the sight with one more account. It is for a read that has seen that the party owned the account when the read began.
func (s Sight) With(account ID) Sight {
	s.also = account
	return s
}

// Owns reports whether the party may read an account.
func (s Sight) Owns(account ID) bool {
	return s.party == 0 || account == s.also && account != ID{} || s.directory.owner(s.directory.find(&account)) == s.party
}

func (s Sight) touches(leg Leg) bool { return s.Owns(leg.Debit) || s.Owns(leg.Credit) }

// ownLegs returns the legs that the party may see, in memory of their own.
func (s Sight) ownLegs(legs []Leg) []Leg {
	return slices.DeleteFunc(slices.Clone(legs), func(leg Leg) bool { return !s.touches(leg) })
}

// Redact removes from an expanded record what the party may not see. It reports false if the party may not see the record at all.
func (s Sight) Redact(r *Record) (visible bool) {
	if s.party == 0 || r.Op.Party == s.party {
		return true
	}
	if r.Outcome != Applied {
		return false
	}
	r.Writer = Writer{Party: r.Op.Party}
	switch op := &r.Op; op.Kind {
	case OpenAccount:
		return s.Owns(op.ID)
	case Amend:
		return s.Owns(op.Amend().Account)
	case Assign:
		return op.Assign().Party == s.party && s.Owns(op.Assign().Account)
	case Transfer:
		return s.touches(Leg{Debit: op.Debit, Credit: op.Credit})
	case Transaction, Guarded:
		return s.redactTransaction(r)
	case Resolve, Adjust, Expiry:
		if op.Kind != Expiry && op.Hold().Party == s.party {
			return true // the party has written these legs, and must learn what becomes of its hold
		}
		r.HoldLegs = s.ownLegs(r.HoldLegs)
		return op.Kind == Adjust && s.redactAdjust(r) || len(r.HoldLegs) > 0
	case Cut, HoldEnd:
	}
	return false
}

// redactTransaction also turns a [Guarded] into a [Transaction], with its sweep as a leg. Conditions and a sweep's terms show balances.
func (s Sight) redactTransaction(r *Record) (visible bool) {
	t := r.Op.Transaction()
	t.Legs = s.ownLegs(t.Legs)
	if r.Op.Kind == Guarded {
		sweep := r.Op.sweep()
		leg := Leg{sweep.Debit, sweep.Credit, r.Swept}
		visible = s.touches(leg)
		if visible && leg.Amount > 0 {
			t.Legs = append(t.Legs, leg)
		}
	}
	if r.Remainder != nil {
		r.Remainder = &Remainder{Legs: s.ownLegs(r.Remainder.Legs), Expires: r.Remainder.Expires, Captured: r.Remainder.Captured}
	}
	terms := AppendLegs(nil, t.Legs)
	r.Op.Kind, r.Op.legsBytes, r.Op.shortLegs, r.Swept = Transaction, uint16(len(terms)), false, 0
	r.Op.terms = t.appendAfterLegs(terms)
	return visible || len(t.Legs) > 0
}

// redactAdjust keeps the changes of the legs that the party may see, and numbers those legs as the redacted hold does.
func (s Sight) redactAdjust(r *Record) (visible bool) {
	t, all := r.Op.Adjust(), r.Remainder
	r.Remainder = &Remainder{Expires: all.Expires, Captured: all.Captured}
	changes := t.Changes
	t.Changes = nil
	for i, leg := range all.Legs {
		if !s.touches(leg) {
			continue
		}
		if at := slices.IndexFunc(changes, func(c Change) bool { return c.Leg == i }); at >= 0 {
			t.Changes = append(t.Changes, Change{len(r.Remainder.Legs), changes[at].Reserve, changes[at].Capture})
		}
		r.Remainder.Legs = append(r.Remainder.Legs, leg)
	}
	if len(t.Changes) == 0 && len(changes) > 0 {
		t.Changes = []Change{{}} // an adjustment with no change at all may be invalid
	}
	r.Op.terms = t.encode()
	return len(r.Remainder.Legs) > 0
}

// RedactAll is Redact for a list, from which it removes the records that the party may not see.
func (s Sight) RedactAll(records []Record) []Record {
	if s.party == 0 {
		return records
	}
	visible := records[:0]
	for i := range records {
		if s.Redact(&records[i]) {
			visible = append(visible, records[i])
		}
	}
	return visible
}

// RedactCut removes from a page of a cut what the party may not see. The page may then be empty without being the last.
func (s Sight) RedactCut(page *CutPage) {
	if s.party == 0 {
		return
	}
	page.OpenHolds = s.RedactAll(page.OpenHolds)
	page.Accounts = slices.DeleteFunc(page.Accounts, func(a Account) bool { return !s.Owns(a.ID) })
	for i := range page.Accounts {
		if a := &page.Accounts[i]; a.Party != s.party {
			a.Party = 0 // who had the account before is not the party's business
		}
	}
}

// mayShow is false for most of the records that Redact would hide. It compares ordinals, and so avoids expanding each record.
func (s Sight) mayShow(r *StoredRecord) bool {
	touches := func(p Parties) bool {
		return s.directory.owner(p.Debit) == s.party || s.directory.owner(p.Credit) == s.party
	}
	switch {
	case s.party == 0 || r.Op.Party == s.party:
		return true
	case r.Op.Kind == Transfer && r.Parties.Known():
		return touches(r.Parties)
	case r.Op.shortLegs && r.Op.Kind == Transaction:
		legs := decodeShortLegs(make([]shortLeg, 0, warmedLegs), r.Op.terms, MaxLegs)
		return slices.ContainsFunc(legs, func(leg shortLeg) bool { return touches(leg.Parties) })
	}
	return r.Outcome == Applied
}
