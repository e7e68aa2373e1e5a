package statemachine

import (
	"cmp"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A searchedPlan is a decoded entry, and what a search of history has found of its ids so far.
type searchedPlan struct {
	plan        *ledger.Plan
	searchedTo  ledger.Position // the last position that was searched
	firstRecord ledger.Position // the first position that was not thinned then
	hits        []hit
}

// A hit is an operation whose id was found in history.
type hit struct {
	op      int // its index in the entry
	receipt ledger.Receipt
}

var plans = sync.Pool{New: func() any { return new(ledger.Plan) }}

// parse makes the plan of an entry. It is empty unless the entry has operations.
func (p *searchedPlan) parse(e *vsr.Entry) error {
	p.plan = plans.Get().(*ledger.Plan)
	if e.Kind != vsr.KindOperations {
		return p.plan.Parse(nil)
	}
	return p.plan.Parse(e.Body)
}

// recycle gives up the plan of an entry that has been executed.
func (p *searchedPlan) recycle() {
	p.plan.Release()
	plans.Put(p.plan)
	*p = searchedPlan{}
}

func (p *searchedPlan) forgetSearch() { *p = searchedPlan{plan: p.plan} }

// revalidate drops the hits that no longer hold, and returns the position from which history remains to be searched.
// A duplicate whose id has been forgotten since is new. One that has been thinned since is searched for again.
func (p *searchedPlan) revalidate(h *storage.History) (from ledger.Position) {
	p.hits = slices.DeleteFunc(p.hits, func(found hit) bool {
		at := found.receipt.Position
		thinned := p.firstRecord <= at && at < h.FirstRecord()
		if thinned && at >= h.FirstID() {
			p.searchedTo = min(p.searchedTo, at-1)
		}
		return thinned || at < h.FirstID()
	})
	return max(p.searchedTo+1, h.FirstID())
}

// An entrySearch is the working memory for searching history for the ids of some entries.
type entrySearch struct {
	prefetched []*prefetchedEntry
	plans      []*searchedPlan
	ids        [][16]byte
	starts     []int // of each plan's operations among all
	shares     [maxSearchWorkers]search
	found      [maxSearchWorkers][]foundOp // by each share
}

// A foundOp is a hit among the operations of several plans.
type foundOp struct {
	plan int
	hit
	comparable bool // the directory had the operation's accounts
}

func (w *entrySearch) release() {
	clear(w.prefetched)
	clear(w.plans)
	w.prefetched, w.plans = w.prefetched[:0], w.plans[:0]
}

// searchPlans adds to the hits of some plans each operation whose id is in history at or after from.
//
// Without its accounts' ids, a duplicate can't be told from a conflict. So searchPlans returns how many
// of the plans, from the first, have no hit that names an account which the snapshot lacks.
func (m *Machine) searchPlans(w *entrySearch, snap *snapshot, from ledger.Position, plans []*searchedPlan) (comparable int, err error) {
	w.ids, w.starts = w.ids[:0], w.starts[:0]
	var answered map[int]bool
	var partyOf func(int) ledger.Party
	for _, p := range plans {
		for _, found := range p.hits {
			if answered == nil {
				answered = map[int]bool{}
			}
			answered[len(w.ids)+found.op] = true
		}
		w.starts = append(w.starts, len(w.ids))
		w.ids = p.plan.AppendKeys(w.ids)
		if partyOf == nil && p.plan.Counts().OfParties > 0 {
			partyOf = func(i int) ledger.Party {
				plan, op := w.locate(i)
				return plans[plan].plan.Party(op)
			}
		}
	}
	// An id that has been found can't also be at a later position. Searching for it again
	// would cost a read if one file of the index covers both positions.
	ids, indexes := sought{w.ids, partyOf}, []int(nil)
	if answered != nil {
		ids, indexes = without(ids, func(i int) bool { return answered[i] })
	}
	for share := range w.found {
		w.found[share] = w.found[share][:0]
	}
	err = m.searchInShares(&w.shares, snap, from, ids, func(share, i int, first *firstUse) {
		if indexes != nil {
			i = indexes[i]
		}
		var found foundOp
		found.plan, found.op = w.locate(i)
		var op ledger.Op
		found.comparable = plans[found.plan].plan.Expanded(found.op, &op, snap.accounts)
		found.receipt = first.answer(&op)
		w.found[share] = append(w.found[share], found)
	})
	if err != nil {
		return 0, err
	}
	return w.report(plans, &snap.history), nil
}

// locate returns the plan that has an id, and the id's index in that plan.
func (w *entrySearch) locate(id int) (plan, op int) {
	next, _ := slices.BinarySearch(w.starts, id+1)
	return next - 1, id - w.starts[next-1]
}

// report gives the plans the results of a search that has succeeded.
func (w *entrySearch) report(plans []*searchedPlan, h *storage.History) (comparable int) {
	comparable = len(plans)
	for _, share := range w.found {
		for _, found := range share {
			plans[found.plan].hits = append(plans[found.plan].hits, found.hit)
			if !found.comparable {
				comparable = min(comparable, found.plan)
			}
		}
	}
	for _, p := range plans {
		p.searchedTo, p.firstRecord = h.Last(), h.FirstRecord()
	}
	return comparable
}

// searchInShares is [Machine.search] for many ids. A search waits for the index's files and then for the segments. So a large
// search of a long history is split into shares, whose goroutines wait at the same time, and call found at the same time.
func (m *Machine) searchInShares(memory *[maxSearchWorkers]search, snap *snapshot, from ledger.Position, ids sought, found func(share, i int, first *firstUse)) error {
	shares, thresholds := 1, &m.options.Thresholds
	if snap.history.Last() >= from+thresholds.ParallelSearchPositions {
		shares = min(len(ids.keys)/thresholds.ParallelSearchIDs+1, len(memory))
	}
	searchShare := func(share int) error {
		start, end := share*len(ids.keys)/shares, (share+1)*len(ids.keys)/shares
		err := m.search(&memory[share], snap, from, ids.pick(ids.keys[start:end], start, 1), func(i int, first *firstUse) { found(share, start+i, first) })
		for i := range memory[share].undecided {
			memory[share].undecided[i].id += start
		}
		return err
	}
	if shares == 1 {
		return searchShare(0)
	}
	var errs [maxSearchWorkers]error
	m.options.Scheduler.Parallel("shares of a search", shares, shares, func(_, share int) { errs[share] = searchShare(share) })
	return worstOf(errs[:])
}

// worstOf returns one of some errors. A fatal error matters more to the caller than an error that will pass.
func worstOf(errs []error) error {
	if i := slices.IndexFunc(errs, storage.IsFatal); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs...)
}

func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }
