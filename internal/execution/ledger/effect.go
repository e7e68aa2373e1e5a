package ledger

import "slices"

// An Effect is what one record does to one account. An account's records with an effect are the lines of its statement.
type Effect struct {
	Account       Ordinal
	Balance, Held int64 // the changes, in minor units
	Opened        int64 // 1 if the record opens the account, and otherwise 0
}

// EffectsFormat numbers the rule for which effects a record has, and so the format of posting lists. In format 0, assignments and conditions had none.
const EffectsFormat = 1

// An EffectFinder is the working memory that finds the effects of records.
type EffectFinder struct {
	netting
	effects  []Effect
	adjusted []adjustedLeg
	opened   Ordinal // by the last record that opened an account
	// Legs counts the legs of all the records so far. A leg takes about as long as a whole transfer.
	Legs int
}

// Effects returns one effect for each account that an applied record [Record.Names], even if nothing changes. A declined record has none.
// The record must not be expanded, and the result is valid until the next call. An ordinal is zero if the directory lacks the account.
func (f *EffectFinder) Effects(r *StoredRecord, d *Directory) []Effect {
	f.effects = f.effects[:0]
	if r.Outcome != Applied {
		return nil
	}
	switch op := &r.Op; op.Kind {
	case OpenAccount:
		f.effects = append(f.effects, Effect{Account: f.findOpened(&op.ID, d), Opened: 1})
	case Amend, Assign:
		f.effects = append(f.effects, Effect{Account: d.Find(op.subject())})
	case Transfer:
		p := r.Parties
		if !p.Known() {
			p = Parties{d.find(&op.Debit), d.find(&op.Credit)}
		}
		f.effects = append(f.effects, Effect{Account: p.Debit, Balance: -op.Amount}, Effect{Account: p.Credit, Balance: op.Amount})
	case Transaction, Guarded:
		if op.shortLegs {
			f.legs = decodeShortLegs(f.legs[:0], op.terms, MaxLegs)
		} else {
			f.legs = d.findLegs(f.legs[:0], []Op{*op})
		}
		if r.details != nil && op.Kind == Guarded {
			s := op.sweep()
			f.legs = append(f.legs, shortLeg{Parties{d.find(&s.Debit), d.find(&s.Credit)}, r.Swept})
		}
		if op.IsHold() {
			f.addNets(0, 1)
		} else {
			f.addNets(1, 0)
		}
		for _, c := range op.conditions() {
			if o := d.Find(c.Account); !slices.ContainsFunc(f.effects, func(e Effect) bool { return e.Account == o }) {
				f.effects = append(f.effects, Effect{Account: o})
			}
		}
	case Resolve, Expiry:
		f.legs = decodeShortLegs(f.legs[:0], r.details, MaxLegs)
		if op.Ending() == HoldPosted {
			f.addNets(1, -1)
		} else {
			f.addNets(0, -1)
		}
	case Adjust:
		f.addAdjusted(r)
	case Cut, HoldEnd:
	}
	return f.effects
}

// findOpened saves a scan the search's cache misses, because accounts get their ordinals in the order of their records.
func (f *EffectFinder) findOpened(id *ID, d *Directory) Ordinal {
	f.opened++
	if !d.has(f.opened) || d.checked(f.opened).id != *id {
		f.opened = d.find(id)
	}
	return f.opened
}

// addNets adds the effects of the legs, given how many times they move money, and how many times they reserve it.
func (f *EffectFinder) addNets(moved, reserved int64) {
	f.Legs += len(f.legs)
	f.sumLegs()
	for _, n := range f.nets {
		effect := Effect{Account: n.account, Balance: moved * int64(n.change.low)}
		if n.change.negative() {
			effect.Held = -reserved * int64(n.change.low)
		}
		f.effects = append(f.effects, effect)
	}
}

// addAdjusted adds the effects of an [Adjust]. It leaves out the legs that were spent before, and stay so.
func (f *EffectFinder) addAdjusted(r *StoredRecord) {
	f.adjusted, _, _, _ = r.adjustedLegs(f.adjusted[:0])
	f.Legs += len(f.adjusted)
	legs := slices.DeleteFunc(f.adjusted, func(l adjustedLeg) bool { return !l.touched() })
	f.sumAdjusted(legs, func(*adjustedLeg) int64 { return 1 })
	for _, n := range f.nets {
		f.effects = append(f.effects, Effect{Account: n.account, Held: n.change.high}) // for now, -1 for a payer and 0 for a payee
	}
	f.sumAdjusted(legs, func(l *adjustedLeg) int64 { return l.after - l.before })
	for i, n := range f.nets {
		f.effects[i].Held *= int64(n.change.low)
	}
	f.sumAdjusted(legs, func(l *adjustedLeg) int64 { return l.moved })
	for i, n := range f.nets {
		f.effects[i].Balance = int64(n.change.low)
	}
}

// NetFits reports whether the net of an expanded record's legs for an account fits in 64 bits. If not, its [Effect] has wrapped.
func (r *Record) NetFits(account ID) bool {
	var net int128
	for _, leg := range r.Moved() {
		switch account {
		case leg.Debit:
			net = net.minus(wide(leg.Amount))
		case leg.Credit:
			net = net.plus(wide(leg.Amount))
		}
	}
	return net.fitsInt64()
}
