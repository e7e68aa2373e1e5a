package ledger

import "runtime"

// Warming is software prefetching, for what changes and so can't be resolved in advance. An operation may follow a
// chain of cache misses: a hold's bucket, its row, its accounts, and their standings. Each link is taken in one tight loop
// over [Stride] operations, whose loads overlap. The functions return sums of words, so that the compiler keeps the loads.

// warmedLegs is how many legs of each transaction [Accounts.Warm] loads. A longer transaction
// has enough cache misses of its own to overlap.
const warmedLegs = 8

// A warmList has what [Accounts.warm] leaves to the loops of [Accounts.warmListed].
type warmList struct {
	holds []ID
	legs  []shortLeg
}

// Warm loads into the processor's cache what up to Stride operations are about to need.
func (a *Accounts) Warm(ops []Op, resolved []Resolved) {
	touched := int64(0)
	for i := range ops {
		// The shorter this loop is, the more of its loads overlap.
		if accounts := &resolved[i]; accounts.Known() {
			touched += a.touch(accounts.Debit) + a.touch(accounts.Credit)
		} else {
			touched += a.warm(&ops[i], Parties{})
		}
	}
	runtime.KeepAlive(touched + a.warmListed(resolved[:len(ops)]))
}

// WarmHolds loads what [Accounts.IsOpenHold] will need for up to Stride ids.
func (a *Accounts) WarmHolds(ids []ID) { runtime.KeepAlive(a.holds.warm(ids)) }

// warmListed loads the listed holds and legs, and the standings of those and of some transfers.
func (a *Accounts) warmListed(transfers []Resolved) (touched int64) {
	list := &a.warming
	if len(list.holds) > 0 {
		touched = a.holds.warm(list.holds) + a.listHeldLegs(list)
	}
	touched += a.warmLegs(list.legs)
	if !a.standings.empty() {
		for i := range transfers {
			list.legs = append(list.legs, shortLeg{Parties: transfers[i].Parties})
		}
		touched += a.standings.warm(list.legs)
	}
	list.holds, list.legs = list.holds[:0], list.legs[:0]
	return touched
}

// listHeldLegs lists the first legs of each listed hold that is open, and loads the hold's entry in the heap.
func (a *Accounts) listHeldLegs(list *warmList) (touched int64) {
	entries := make([]int, 0, Stride)
	for i := range list.holds {
		if c, _ := a.holds.find(&list.holds[i]); c != nil && int(c.legsAt) < len(c.data) {
			list.legs, entries = decodeShortLegs(list.legs, c.data[c.legsAt:], warmedLegs), append(entries, int(c.heapIndex))
		}
	}
	for _, i := range entries {
		touched += a.holds.touchEntry(i)
	}
	return touched
}

// warmLongTransaction loads the accounts of all a transaction's legs, if [Accounts.Warm] has not.
func (a *Accounts) warmLongTransaction(legs []shortLeg) {
	if len(legs) > warmedLegs {
		runtime.KeepAlive(a.warmLegs(legs) + a.standings.warm(legs))
	}
}

func (a *Accounts) warmLegs(legs []shortLeg) (touched int64) {
	for _, leg := range legs {
		if a.has(leg.Parties) {
			touched += a.touch(leg.Debit) + a.directory.attributes(leg.Debit).overdraft
			touched += a.touch(leg.Credit) + a.directory.attributes(leg.Credit).overdraft
		}
	}
	return touched
}

// touch loads an account's balance, its check word and its parent in the hash tree. No branch depends on them, so many loads can overlap.
func (a *Accounts) touch(o Ordinal) int64 {
	page, row := o.locate()
	return present(a.balances[page])[row] + int64(present(a.checks[page])[row]) + int64(a.tree.levels[0][(o-1)>>treeFanoutBits])
}

// warm loads the slots of the legs' accounts, and then their standings.
func (c *standingColumn) warm(legs []shortLeg) (touched int64) {
	if c.empty() {
		return 0
	}
	for _, leg := range legs {
		touched += int64(c.slotOf(leg.Debit) + c.slotOf(leg.Credit))
	}
	for _, leg := range legs {
		// An account with no standing loads the first row, since a branch would often be mispredicted.
		debit, credit := c.at(min(max(c.slotOf(leg.Debit), 1), c.last)), c.at(min(max(c.slotOf(leg.Credit), 1), c.last))
		touched += debit.overdraft + int64(debit.check) + credit.overdraft + int64(credit.check)
	}
	return touched
}

// WarmRecords loads the attributes that expanding some transfers will need.
func (d Directory) WarmRecords(records []StoredRecord) {
	touched := int64(0)
	for i := range records {
		if p := records[i].Parties; p.Known() && d.Holds(p) {
			touched += d.attributes(p.Debit).overdraft + d.attributes(p.Credit).overdraft
		}
	}
	runtime.KeepAlive(touched)
}

// WarmParties is [Directory.WarmRecords] for legs too, and also loads the cells that [Directory.VerifyParties] will need.
func (d Directory) WarmParties(records []StoredRecord) {
	d.WarmRecords(records)
	legs := make([]shortLeg, 0, 4*Stride)
	for i := range records {
		if r := &records[i]; r.Op.shortLegs && d.Holds(r.Parties) {
			legs = decodeShortLegs(legs, r.Op.terms, MaxLegs)
		}
	}
	touched := int64(0)
	for _, leg := range legs {
		touched += d.attributes(leg.Debit).overdraft + d.attributes(leg.Credit).overdraft
	}
	hashes := make([]uint64, 0, 2*Stride)
	for i := range records {
		if p := records[i].Parties; records[i].Op.Kind == Transfer && p.Known() && d.Holds(p) {
			hashes = append(hashes, d.table.hash(&d.attributes(p.Debit).id), d.table.hash(&d.attributes(p.Credit).id))
		}
	}
	for _, hash := range hashes {
		touched += int64(d.table.first(hash))
	}
	runtime.KeepAlive(touched)
}
