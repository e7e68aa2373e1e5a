package ledger

import "slices"

// A Sight is row-level security: it decides what a [Party] may read. Party zero sees everything. Any other sees:
//
//   - the accounts that it owns now, with their whole past;
//   - the records in its own space of ids, whatever their outcome;
//   - the applied records of others that touch those accounts, with only the legs that do, and without the writer's name;
//   - the ending of each hold that it sees.
//
// A kind of record is hidden from others until [Op.subject] or [Record.touchedLegs] has a case for it.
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
	return s.party == 0 || account != ID{} && (account == s.also || s.directory.owner(s.directory.find(&account)) == s.party)
}

func (s Sight) touches(leg Leg) bool { return s.Owns(leg.Debit) || s.Owns(leg.Credit) }

// ownLegs returns the legs that the party may see, in memory of their own.
func (s Sight) ownLegs(legs []Leg) []Leg {
	return slices.DeleteFunc(slices.Clone(legs), func(leg Leg) bool { return !s.touches(leg) })
}

// seesWhole reports whether the party sees all of an operation's record, if it sees the record. That is so for its own operations. It is also
// so for those on its own holds, since the party has written their legs, and must learn what becomes of them.
func (s Sight) seesWhole(op *Op) bool {
	return s.party == 0 || op.Party == s.party || op.Kind.NamesHold() && op.Hold().Party == s.party
}

// sees is the one rule for whether the party may read an expanded record.
func (s Sight) sees(r *Record) bool {
	switch op := &r.Op; {
	case s.party == 0 || op.Party == s.party:
		return true
	case r.Outcome != Applied, op.Kind == Assign && op.Assign().Party != s.party:
		return false
	}
	return s.seesWhole(&r.Op) || s.Owns(r.Op.subject()) || slices.ContainsFunc(r.touchedLegs(), s.touches)
}

// Redact removes from an expanded record what the party may not see. It reports false if the party may not see the record at all.
func (s Sight) Redact(r *Record) (visible bool) {
	if !s.sees(r) {
		if !slices.ContainsFunc(r.endedLegs(), s.touches) {
			return false
		}
		r.Op.Memo = nil // the party learns only that the hold has ended
	}
	s.trim(r)
	return true
}

// RedactHold is Redact for a hold and the record that ended it, either of which may be nil. It returns copies, or nil for what is hidden.
// A hold without an ending reads as open. So a party that sees the hold sees its ending too, even if that record names none of its accounts.
func (s Sight) RedactHold(hold, end *Record) (shownHold, shownEnd *Record) {
	if hold != nil && s.sees(hold) {
		shownHold = new(*hold)
		s.trim(shownHold)
	}
	switch {
	case end == nil:
		return shownHold, nil
	case s.sees(end):
		shownEnd = new(*end)
	case shownHold != nil || slices.ContainsFunc(end.endedLegs(), s.touches):
		shownEnd = new(*end)
		shownEnd.Op.Memo = nil
	default:
		return nil, nil
	}
	s.trim(shownEnd)
	return shownHold, shownEnd
}

// trim removes the writer's name from another's record, and the legs that do not touch the party's accounts.
func (s Sight) trim(r *Record) {
	if s.party == 0 || r.Op.Party == s.party {
		return
	}
	r.Writer = Writer{Party: r.Op.Party}
	if s.seesWhole(&r.Op) {
		return
	}
	r.HoldLegs, r.spent = s.ownLegs(r.HoldLegs), nil
	switch r.Op.Kind {
	case Transaction, Guarded:
		s.trimTransaction(r)
	case Adjust:
		s.trimAdjust(r)
	case OpenAccount, Amend, Assign, Transfer, Resolve, Expiry, Cut, HoldEnd:
	}
}

// trimTransaction also turns a [Guarded] into a [Transaction], with its sweep as a leg. Conditions and a sweep's terms show balances.
func (s Sight) trimTransaction(r *Record) {
	t := r.Op.Transaction()
	if r.Swept > 0 {
		sweep := r.Op.sweep()
		t.Legs = append(t.Legs, Leg{sweep.Debit, sweep.Credit, r.Swept})
	}
	t.Legs = s.ownLegs(t.Legs)
	if r.Remainder != nil {
		r.Remainder = s.ownRemainder(r.Remainder)
	}
	terms := AppendLegs(nil, t.Legs)
	r.Op.Kind, r.Op.legsBytes, r.Op.shortLegs, r.Swept = Transaction, uint16(len(terms)), false, 0
	r.Op.terms = t.appendAfterLegs(terms)
}

// ownRemainder keeps the party's legs. The result is partial if only the other legs keep the hold open, since zeros alone say that it has ended.
func (s Sight) ownRemainder(all *Remainder) *Remainder {
	own := *all
	own.Legs = s.ownLegs(all.Legs)
	own.Partial = all.Partial || slices.ContainsFunc(all.Legs, Leg.remains) && !slices.ContainsFunc(own.Legs, Leg.remains)
	return &own
}

// trimAdjust keeps the changes of the party's legs. A change's leg is then an index into the record's own remainder, which is numbered as the redacted hold is unless it is partial.
func (s Sight) trimAdjust(r *Record) {
	t, all := r.Op.Adjust(), r.Remainder
	r.Remainder = s.ownRemainder(all)
	ownBefore := make([]int, len(all.Legs)+1) // by a leg's index
	for i, leg := range all.Legs {
		ownBefore[i+1] = ownBefore[i] + int(flagIf(s.touches(leg), 1))
	}
	changes, changedLegs := t.Changes, []Leg(nil)
	t.Changes = nil
	for place, c := range changes {
		if leg, _ := all.LegOf(place, c); s.touches(leg) {
			if r.Remainder.Partial {
				c.Leg = len(changedLegs)
			} else {
				c.Leg = ownBefore[c.Leg]
			}
			t.Changes, changedLegs = append(t.Changes, c), append(changedLegs, leg)
		}
	}
	if r.Remainder.Partial {
		r.Remainder.Legs = changedLegs
	} else if len(t.Changes) == 0 && len(changes) > 0 {
		t.Changes = []Change{{}} // an adjustment with no change at all may be invalid
	}
	r.Op.terms = t.encode()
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
