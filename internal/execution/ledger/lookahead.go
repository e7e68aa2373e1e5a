package ledger

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A Lookahead is a software pipeline of prefetches. It lists what a run of operations will touch, so that [Accounts.Warm]
// can load each link of a chain of cache misses a few operations before the next link: an account's row, and then its standing.
//
// List the operations, call [Accounts.FindHolds], and then call Warm before each. A Lookahead has only hints, and changes no result.
type Lookahead struct {
	count    int                 // of the operations listed
	marks    []lookaheadMark     // where each [WarmStride] of operations begins, and after FindHolds where the last ends
	parties  []Parties           // of transfers and legs
	lines    []cacheline.Address // of the buckets and cells that new holds and accounts will take
	resolves []listedResolve

	held    []Parties           // of the legs of the open holds that the resolves name
	entries []cacheline.Address // of those holds' buckets and cells, and of their groups in the list
	key     ID                  // working memory
	legs    []shortLeg          // working memory
	scratch []cacheline.Address // working memory
}

// A lookaheadMark has an index into each list of a [Lookahead].
type lookaheadMark struct{ parties, lines, held, entries int }

type listedResolve struct {
	hold holdName
	op   int // its index among the listed operations
}

const (
	// WarmStride is how many operations one call of [Accounts.Warm] serves. A longer burst of prefetches stalls the core.
	WarmStride = 8
	// rowsAhead and standingsAhead are how many strides ahead of execution those are loaded.
	rowsAhead, standingsAhead = 4, 2
	// warmedLegs is how many legs of each transaction are listed. A longer transaction has enough cache misses of its own to overlap.
	warmedLegs  = 8
	linesPerLeg = 6
)

// Reset empties the list.
func (l *Lookahead) Reset() {
	l.count, l.marks, l.parties, l.lines, l.resolves = 0, l.marks[:0], l.parties[:0], l.lines[:0], l.resolves[:0]
	l.held, l.entries = l.held[:0], l.entries[:0]
}

// next begins the listing of an operation.
func (l *Lookahead) next() {
	if l.count%WarmStride == 0 {
		l.marks = append(l.marks, lookaheadMark{parties: len(l.parties), lines: len(l.lines)})
	}
	l.count++
}

// ListPlan lists all the operations of a plan.
func (a *Accounts) ListPlan(l *Lookahead, p *Plan) {
	var op Op
	for i := range p.steps {
		l.next()
		switch s := &p.steps[i]; {
		case s.form == shortTransfer:
			l.parties = append(l.parties, s.named)
		case s.named.Known():
			l.addLegs(p.legsOf(s))
			if p.terms(s)[s.legsSize] != 0 {
				l.lines = append(l.lines, cacheline.Of(a.holds.bucket(nameOf(p.ID(i), p.Party(i)))))
			}
		case Kind(s.form).NamesHold():
			l.resolves = append(l.resolves, listedResolve{holdOf(p.terms(s), p.Party(i)), l.count - 1})
		default:
			a.list(l, &op, p.Op(i, &op))
		}
	}
}

// List lists one operation, given what [DecodeLogged] returned.
func (a *Accounts) List(l *Lookahead, op *Op, named Parties) {
	l.next()
	a.list(l, op, named)
}

func (a *Accounts) listTransaction(l *Lookahead, op *Op) {
	if op.shortLegs {
		l.legs = decodeShortLegs(l.legs[:0], op.terms, warmedLegs)
		l.addLegs(l.legs)
	}
	if op.IsHold() {
		l.lines = append(l.lines, cacheline.Of(a.holds.bucket(nameOf(&op.ID, op.Party))))
	}
}

func (l *Lookahead) addLegs(legs []shortLeg) {
	for i := range legs[:min(len(legs), warmedLegs)] {
		l.parties = append(l.parties, legs[i].Parties)
	}
}

// EndingKeys yields the index of each listed resolve, and the [EndingKey] of the hold that it names. The key is valid until the next.
func (l *Lookahead) EndingKeys(yield func(op int, key *ID) bool) {
	for i := range l.resolves {
		l.resolves[i].hold.putEndingKey(&l.key)
		if !yield(l.resolves[i].op, &l.key) {
			return
		}
	}
}

// FindHolds ends the list. It finds the hold that each listed resolve names, and tells notOpen, if set, of those that are not open.
func (a *Accounts) FindHolds(l *Lookahead, notOpen func(op int, hold ScopedID)) {
	l.marks = append(l.marks, lookaheadMark{parties: len(l.parties), lines: len(l.lines)})
	marked := 0 // how many marks have their indexes of holds
	markThrough := func(last int) {
		for ; marked <= last; marked++ {
			l.marks[marked].held, l.marks[marked].entries = len(l.held), len(l.entries)
		}
	}
	var buckets [Stride]*slot
	for resolves := range slices.Chunk(l.resolves, Stride) {
		for i := range resolves {
			buckets[i] = a.holds.bucket(resolves[i].hold)
		}
		l.scratch = a.holds.warmChains(l.scratch, buckets[:len(resolves)], resolves)
		for i := range resolves {
			r := &resolves[i]
			markThrough(r.op / WarmStride)
			if c := a.holds.listChain(&l.entries, buckets[i], r.hold); c != nil {
				a.listHold(l, c)
			} else if notOpen != nil {
				notOpen(r.op, r.hold.scoped())
			}
		}
	}
	markThrough(len(l.marks) - 1)
}

// listHold lists the first legs of an open hold, the rest of its row, and its group.
func (a *Accounts) listHold(l *Lookahead, c *holdCell) {
	if c.idAt() < len(c.data) {
		l.legs = decodeShortLegs(l.legs[:0], c.data[c.idAt():], warmedLegs)
		for i := range l.legs {
			l.held = append(l.held, l.legs[i].Parties)
		}
	}
	l.entries = append(l.entries, cacheline.Of(&c.data[len(c.data)-1]))
	if a.holds.cells.has(c.more) {
		l.entries = append(l.entries, cacheline.Of(a.holds.cells.at(c.more)))
	}
	l.entries = a.holds.list.appendLine(l.entries, c.place)
}

// Warm begins to load what the listed operations after an index will need. Call it for zero, and then for each multiple of [WarmStride].
func (a *Accounts) Warm(l *Lookahead, op int) {
	stride := op / WarmStride
	from, to := l.between(stride, rowsAhead)
	lines := a.appendRows(a.appendRows(l.scratch[:0], l.parties[from.parties:to.parties]), l.held[from.held:to.held])
	lines = append(append(lines, l.lines[from.lines:to.lines]...), l.entries[from.entries:to.entries]...)
	cacheline.PrefetchForWrite(lines)
	if !a.standings.empty() {
		from, to = l.between(stride, standingsAhead)
		lines = a.appendStandings(a.appendStandings(lines[:0], l.parties[from.parties:to.parties]), l.held[from.held:to.held])
		cacheline.Prefetch(lines)
	}
	l.scratch = lines
}

// between returns the marks around the stride that is some way ahead of a given stride. The first stride also takes all before that one.
func (l *Lookahead) between(stride, ahead int) (from, to *lookaheadMark) {
	last := len(l.marks) - 1
	if stride == 0 {
		return &l.marks[0], &l.marks[min(ahead+1, last)]
	}
	return &l.marks[min(stride+ahead, last)], &l.marks[min(stride+ahead+1, last)]
}

// appendRows appends the addresses of some accounts' rows, and of their nearest two ancestors in the hash tree.
func (a *Accounts) appendRows(lines []cacheline.Address, parties []Parties) []cacheline.Address {
	count := len(lines)
	lines = slices.Grow(lines, linesPerLeg*len(parties))[:count+linesPerLeg*len(parties)]
	leaves, parents, accounts := a.tree.levels[0], a.tree.levels[1], uint(a.directory.count)
	for _, p := range parties {
		if debit, credit := uint(p.Debit-1), uint(p.Credit-1); max(debit, credit) < accounts {
			to := (*[linesPerLeg]cacheline.Address)(lines[count:]) // a literal would be copied by loads that span two stores, which stall
			to[0], to[1], to[2] = cacheline.Of(a.row(p.Debit)), cacheline.At(leaves, debit>>treeFanoutBits), cacheline.At(parents, debit>>(2*treeFanoutBits))
			to[3], to[4], to[5] = cacheline.Of(a.row(p.Credit)), cacheline.At(leaves, credit>>treeFanoutBits), cacheline.At(parents, credit>>(2*treeFanoutBits))
			count += linesPerLeg
		}
	}
	return lines[:count]
}

// appendStandings reads some accounts' rows, and appends the addresses of their standings, and of the owners that those displace. There must be some standing.
func (a *Accounts) appendStandings(lines []cacheline.Address, parties []Parties) []cacheline.Address {
	if owners := &a.directory.table.owners; !owners.empty() {
		for _, p := range parties {
			for _, o := range [...]Ordinal{p.Debit, p.Credit} {
				if a.directory.has(o) && a.row(o).standing() != 0 {
					lines = owners.appendLine(lines, o)
				}
			}
		}
	}
	for _, p := range parties {
		if a.has(p) {
			// An account with no standing loads the first, since a branch would often be mispredicted.
			debit := a.standings.at(min(max(a.row(p.Debit).standing(), 1), a.standings.last))
			credit := a.standings.at(min(max(a.row(p.Credit).standing(), 1), a.standings.last))
			lines = append(lines, cacheline.Of(debit), cacheline.Of(&debit.check), cacheline.Of(credit), cacheline.Of(&credit.check))
		}
	}
	return lines
}

// warmLongTransaction loads the accounts of all a transaction's legs, if a [Lookahead] has not listed them all.
func (a *Accounts) warmLongTransaction(legs []shortLeg) {
	if len(legs) <= warmedLegs {
		return
	}
	parties, lines := make([]Parties, 0, MaxLegs), make([]cacheline.Address, 0, linesPerLeg*MaxLegs)
	for i := range legs {
		parties = append(parties, legs[i].Parties)
	}
	cacheline.Prefetch(a.appendRows(lines, parties))
	if !a.standings.empty() {
		cacheline.Prefetch(a.appendStandings(lines, parties))
	}
}

// listChain returns the first cell of a hold, or nil, and lists the bucket and the cells that lead there.
func (t *holdTable) listChain(lines *[]cacheline.Address, bucket *slot, name holdName) *holdCell {
	*lines = append(*lines, cacheline.Of(bucket))
	for s, left := *bucket, t.list.count; left > 0 && t.cells.has(s); left-- {
		c := t.cells.at(s)
		*lines = append(*lines, cacheline.Of(c))
		if c.id.name() == name {
			return c
		}
		s = c.chained
	}
	return nil
}

// warmChains follows the chains to some holds side by side, so that their cache misses overlap. It returns the working memory that it was given.
func (t *holdTable) warmChains(lines []cacheline.Address, buckets []*slot, resolves []listedResolve) []cacheline.Address {
	var next [Stride]slot
	for i, bucket := range buckets {
		next[i] = *bucket
	}
	for range 3 { // few chains are longer
		lines = lines[:0]
		for _, s := range next[:len(buckets)] {
			lines = t.appendLines(lines, s)
		}
		cacheline.Prefetch(lines)
		for i, s := range next[:len(buckets)] {
			next[i] = 0
			if t.cells.has(s) && t.cells.at(s).id.name() != resolves[i].hold {
				next[i] = t.cells.at(s).chained
			}
		}
	}
	return lines
}

// WarmExpiries loads what the next [Stride] expiries will need, as far as those are due at a time.
func (a *Accounts) WarmExpiries(time int64) {
	l, t := &a.lookahead, &a.holds
	due := slices.DeleteFunc(t.list.appendDue(make([]slot, 0, Stride), time), func(s slot) bool { return !t.cells.has(s) })
	l.Reset()
	l.scratch = l.scratch[:0]
	for _, s := range due {
		l.scratch = append(l.scratch, cacheline.Of(t.cells.at(s)))
	}
	cacheline.Prefetch(l.scratch)
	for _, s := range due {
		l.next()
		l.resolves = append(l.resolves, listedResolve{t.cells.at(s).id.name(), l.count - 1})
	}
	a.FindHolds(l, nil)
	for op := 0; op < l.count; op += WarmStride {
		a.Warm(l, op)
	}
}
