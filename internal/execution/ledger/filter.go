package ledger

import "slices"

// This file has the one rule for which accounts a record names, [Record.Names], and the filters of the log that follow from it.
// [EffectFinder.Effects] is the same rule for applied records that are not expanded. Each faster filter must accept a superset.

// subject returns the account of an operation that is about one account, or else zero.
func (op *Op) subject() ID {
	switch op.Kind {
	case OpenAccount:
		return op.ID
	case Amend:
		return op.Amend().Account
	case Assign:
		return op.Assign().Account
	case Transfer, Transaction, Guarded, Resolve, Adjust, Expiry, Cut, HoldEnd:
	}
	return ID{}
}

// touchedLegs returns the legs on which an expanded record acts, or would have if it is declined. A sweep counts even if it moves nothing.
// A leg of a hold does not count if it was spent before the record, and stays so. Only the accounts of the result have a meaning.
func (r *Record) touchedLegs() []Leg {
	switch op := &r.Op; op.Kind {
	case Transfer:
		return []Leg{{Debit: op.Debit, Credit: op.Credit}}
	case Transaction:
		return op.Transaction().Legs
	case Guarded:
		if s := op.sweep(); s.Exists() {
			return append(op.Transaction().Legs, Leg{Debit: s.Debit, Credit: s.Credit})
		}
		return op.Transaction().Legs
	case Adjust:
		if r.Remainder != nil {
			return slices.DeleteFunc(slices.Concat(r.HoldLegs, r.Moved(), r.Remainder.Legs), func(leg Leg) bool { return leg.Amount == 0 })
		}
	case Resolve, Expiry, OpenAccount, Amend, Assign, Cut, HoldEnd:
	}
	return r.HoldLegs
}

// endedLegs returns the spent legs of the hold that an expanded record has ended, and perhaps its other legs. Only their accounts have a meaning.
func (r *Record) endedLegs() []Leg {
	switch {
	case r.spent != nil:
		return *r.spent
	case r.Op.Kind == Adjust && r.Remainder != nil && !r.Remainder.Partial && !slices.ContainsFunc(r.Remainder.Legs, Leg.remains):
		return r.Remainder.Legs
	}
	return nil
}

// EndsHoldWithoutSpentLegs returns the hold that an applied [Resolve] or an [Expiry] has ended, if the record names no spent leg.
// Before [HoldRules.NamesSpentLegs], that hold may have had some.
func (r *StoredRecord) EndsHoldWithoutSpentLegs() (hold ScopedID, _ bool) {
	switch {
	case r.Op.Kind != Resolve && r.Op.Kind != Expiry, r.Outcome != Applied, r.spentLegs() != nil:
		return hold, false
	case r.Op.Kind == Expiry:
		return r.Op.Scoped(), true
	}
	return r.Op.Hold(), true
}

// NameLegsOf makes up for the spent legs that such a record lacks, given the expanded record of its hold.
func (r *StoredRecord) NameLegsOf(hold *Record) {
	if legs := hold.touchedLegs(); len(legs) > 1 { // a hold's last leg is never spent
		r.spent = &legs
	}
}

func (leg Leg) remains() bool { return leg.Amount > 0 }

// conditions returns those of a [Guarded], and nothing for any other kind.
func (op *Op) conditions() []Condition {
	if op.Kind != Guarded {
		return nil
	}
	return op.Guard().Conditions
}

// Names reports whether an expanded record names an account, whatever its outcome: as its subject, in a leg that it touches, in a
// condition, or as the reason for its decline.
func (r *Record) Names(account ID) bool {
	return account != ID{} && (r.Op.subject() == account || r.DeclinedAccount == account ||
		slices.ContainsFunc(r.touchedLegs(), func(leg Leg) bool { return leg.Debit == account || leg.Credit == account }) ||
		slices.ContainsFunc(r.Op.conditions(), func(c Condition) bool { return c.Account == account }))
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
	sight := d.SightOf(s.Viewer)
	if s.Account == (ID{}) {
		return sight.RedactAll(records)
	}
	keepNaming := func(records []Record) []Record {
		return slices.DeleteFunc(records, func(r Record) bool { return !r.Names(s.Account) })
	}
	if sight.Owns(s.Account) { // as in the account's statement
		return sight.RedactAll(keepNaming(records))
	}
	return keepNaming(sight.RedactAll(records)) // so that the filter reveals no hidden leg
}

// Prefilter removes from some records most of those that are not selected. It compares ordinals, and so
// avoids the cache misses of expanding each record. If the account is not found it removes nothing, so that
// corruption of the table of accounts cannot hide a record.
func (d Directory) Prefilter(records []StoredRecord, s Selection) []StoredRecord {
	ordinal, sight, kept := d.Find(s.Account), d.SightOf(s.Viewer), records[:0]
	if ordinal == 0 && s.Viewer == 0 {
		return records
	}
	var finder EffectFinder
	isFiltered := func(o Ordinal) bool { return o == ordinal }
	isOwned := func(o Ordinal) bool { return d.owner(o) == s.Viewer }
	for i := range records {
		r := &records[i]
		if ordinal != 0 && !finder.mayName(r, &d, isFiltered) {
			continue
		}
		if sight.seesWhole(&r.Op) || r.Outcome == Applied && (finder.mayName(r, &d, isOwned) || finder.mayEndHoldOf(r, isOwned)) {
			kept = append(kept, *r)
		}
	}
	return kept
}

// mayName is true for every record that [Record.Names] an account that is wanted, and for few others.
func (f *EffectFinder) mayName(r *StoredRecord, d *Directory, wanted func(Ordinal) bool) bool {
	switch {
	case r.Op.Kind == Transfer && r.Parties.Known():
		return wanted(r.Parties.Debit) || wanted(r.Parties.Credit)
	case r.Op.Kind == Transaction && r.Op.shortLegs: // this spares the netting
		f.legs = decodeShortLegs(f.legs[:0], r.Op.terms, MaxLegs)
		return slices.ContainsFunc(f.legs, func(leg shortLeg) bool { return wanted(leg.Debit) || wanted(leg.Credit) })
	case r.Outcome != Applied:
		return true
	}
	return slices.ContainsFunc(f.Effects(r, d), func(e Effect) bool { return e.Account == 0 || wanted(e.Account) })
}

// mayEndHoldOf is true for every applied record whose [Record.endedLegs] name an account that is wanted.
func (f *EffectFinder) mayEndHoldOf(r *StoredRecord, wanted func(Ordinal) bool) bool {
	if r.Op.Kind == Adjust {
		f.adjusted, _, _, _ = r.adjustedLegs(f.adjusted[:0])
		return slices.ContainsFunc(f.adjusted, func(leg adjustedLeg) bool { return wanted(leg.Debit) || wanted(leg.Credit) })
	}
	spent := r.spentLegs()
	if spent == nil {
		return r.spent != nil
	}
	f.legs = decodeShortLegs(f.legs[:0], spent, MaxLegs)
	return slices.ContainsFunc(f.legs, func(leg shortLeg) bool { return wanted(leg.Debit) || wanted(leg.Credit) })
}

// Find returns an account's ordinal, or zero.
func (d Directory) Find(account ID) Ordinal { return d.find(&account) }
