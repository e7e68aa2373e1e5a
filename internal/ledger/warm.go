package ledger

import (
	"runtime"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/cacheline"
)

// Warming is software prefetching, for what changes and so can't be resolved in advance. An operation may follow a
// chain of cache misses: a hold's bucket, its row, its accounts, and their standings. Each link is taken in one tight loop
// over [Stride] operations, whose loads overlap. The functions return sums of words, so that the compiler keeps the loads.

// warmedLegs is how many legs of each transaction [Accounts.Warm] loads. A longer transaction
// has enough cache misses of its own to overlap.
const warmedLegs = 8

// A warmList has what [Accounts.warm] leaves to the loops of [Accounts.warmListed].
type warmList struct {
	holds    []ID
	legs     []shortLeg
	openings []uint64 // the hashes of the new accounts' ids
}

// Warm begins to load into the processor's cache what up to Stride operations will need. It does not wait for
// a transfer's accounts, so call it one stride ahead. If resolved goes on beyond ops, Warm prepares for the next stride too.
func (a *Accounts) Warm(ops []Op, resolved []Resolved) {
	var lines [2 * Stride * linesPerAccount]cacheline.Address
	a.warmPageTables(lines[:0], resolved[len(ops):min(len(ops)+Stride, len(resolved))])
	touched, count := int64(0), 0
	for i := range ops {
		if accounts := &resolved[i]; accounts.Known() {
			a.listLines((*[linesPerAccount]cacheline.Address)(lines[count:]), accounts.Debit)
			a.listLines((*[linesPerAccount]cacheline.Address)(lines[count+linesPerAccount:]), accounts.Credit)
			count += 2 * linesPerAccount
		} else {
			touched += a.warm(&ops[i], Parties{})
		}
	}
	cacheline.Prefetch(lines[:count])
	runtime.KeepAlive(touched + a.warmListed(resolved[:len(ops)]))
}

// warmPageTables begins to load the pointers to some accounts' pages. The lists of pages are too long to stay in a core's cache.
func (a *Accounts) warmPageTables(lines []cacheline.Address, resolved []Resolved) {
	for i := range resolved {
		if p := resolved[i].Parties; p.Known() {
			debit, _ := p.Debit.locate()
			credit, _ := p.Credit.locate()
			lines = append(lines, cacheline.Of(&a.balances[debit]), cacheline.Of(&a.checks[debit]), cacheline.Of(&a.shared[debit]),
				cacheline.Of(&a.balances[credit]), cacheline.Of(&a.checks[credit]), cacheline.Of(&a.shared[credit]))
		}
	}
	cacheline.Prefetch(lines)
}

// warmPageTable does the same for the attributes of up to Stride pairs of accounts.
func (d *Directory) warmPageTable(parties []Parties) {
	lines := make([]cacheline.Address, 0, 2*Stride)
	for _, p := range parties {
		if d.has(p.Debit) && d.has(p.Credit) {
			debit, _ := p.Debit.locate()
			credit, _ := p.Credit.locate()
			lines = append(lines, cacheline.Of(&d.pages[debit]), cacheline.Of(&d.pages[credit]))
		}
	}
	cacheline.Prefetch(lines)
}

// linesPerAccount is how many cache lines a change of a balance may miss: the balance, its check word, and two levels of the hash tree.
const linesPerAccount = 4

func (a *Accounts) listLines(lines *[linesPerAccount]cacheline.Address, o Ordinal) {
	page, row := o.locate()
	lines[0] = cacheline.Of(&present(a.balances[page])[row])
	lines[1] = cacheline.Of(&present(a.checks[page])[row])
	lines[2] = cacheline.Of(&a.tree.levels[0][(o-1)>>treeFanoutBits])
	lines[3] = cacheline.Of(&a.tree.levels[1][(o-1)>>(2*treeFanoutBits)])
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
	for _, hash := range list.openings {
		touched += int64(a.directory.table.touch(hash))
	}
	if !a.standings.empty() {
		for i := range transfers {
			list.legs = append(list.legs, shortLeg{Parties: transfers[i].Parties})
		}
		touched += a.standings.warm(list.legs)
	}
	list.holds, list.legs, list.openings = list.holds[:0], list.legs[:0], list.openings[:0]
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

// warmAttributes begins to load the attributes of up to Stride pairs of accounts. It skips pairs that this directory lacks.
func (d *Directory) warmAttributes(parties []Parties) {
	var lines [2 * Stride]cacheline.Address
	count := 0
	for _, p := range parties {
		if d.has(p.Debit) && d.has(p.Credit) {
			lines[count], lines[count+1] = cacheline.Of(d.attributes(p.Debit)), cacheline.Of(d.attributes(p.Credit))
			count += 2
		}
	}
	cacheline.Prefetch(lines[:count])
}

// WarmRecords loads the attributes that expanding some transfers will need.
func (d Directory) WarmRecords(records []StoredRecord) {
	var parties [Stride]Parties
	for stride := range slices.Chunk(records, Stride) {
		for i := range stride {
			parties[i] = stride[i].Parties
		}
		d.warmAttributes(parties[:len(stride)])
	}
}

// warmCells begins to load the cells at which up to 2*Stride searches begin.
func (t *table) warmCells(hashes []uint64) {
	var lines [2 * Stride]cacheline.Address
	for i, hash := range hashes {
		s := *t.shards[hash%shardCount].Load()
		lines[i] = cacheline.Of(&s[s.home(hash)])
	}
	cacheline.Prefetch(lines[:len(hashes)])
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
	d.table.warmCells(hashes)
	runtime.KeepAlive(touched)
}
