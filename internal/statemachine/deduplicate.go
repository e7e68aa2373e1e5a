package statemachine

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Deduplication is the second stage of execution: see stages.go. It is the only stage that can wait for the disk.

// lookups are all that can be known of a group's operations before any is executed.
type lookups struct {
	sealed bool // receipts get check words, since they will wait in memory for a peer

	// These have an element for each operation.
	receipts  []ledger.Receipt // zero if the operation may be new; the third stage fills those in
	firstCopy []int32          // index of the group's first unanswered operation with the same id; usually its own
	resolved  []ledger.Resolved

	endings map[ledger.ID]ledger.Outcome // see [ledger.Context]; the third stage adds the group's own

	// These are working memory.
	prefetched []*prefetchedEntry // for every entry, or empty
	table      []int32            // findRepeats's hash table: an operation's index plus one, or zero
	searches   [maxSearchWorkers]search
}

// reset makes room for the results of a group.
func (l *lookups) reset(g *group) {
	l.firstCopy, l.receipts = resize(l.firstCopy, len(g.ops)), resize(l.receipts, len(g.ops))
	l.resolved = resize(l.resolved, len(g.ops))
	clear(l.receipts)
	clear(l.endings)
	if l.endings == nil {
		l.endings = map[ledger.ID]ledger.Outcome{}
	}
}

func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// deduplicate fills in the lookups of a group that directly follows a snapshot.
func (m *Machine) deduplicate(l *lookups, g *group, snap *snapshot) error {
	l.reset(g)
	mayExpireHolds := snap.openHolds > 0 && slices.ContainsFunc(g.entries, func(e groupEntry) bool { return e.Kind == vsr.KindOperations })
	if len(g.ops) == 0 && !mayExpireHolds {
		return nil
	}
	index, err := m.store.OpenIndex(snap.applied.Roster.Log)
	if err != nil {
		return err
	}
	if index.Full() {
		return storage.ErrBusy
	}
	m.prefetch.dropBefore(g.entries[len(g.entries)-1].Index + 1)
	if err := m.resolve(l, g, snap, l.adoptPrefetched(g, &snap.history)); err != nil {
		return err
	}
	for i := range g.ops {
		snap.spent.refuseIfClosed(&g.ops[i], &l.receipts[i], snap.rules)
	}
	l.findRepeats(g)
	return nil
}

// adoptPrefetched takes over the prefetch's results, and returns the position from which history remains to be searched.
// A duplicate whose id has been forgotten since is new. One that has been thinned since is searched for again.
func (l *lookups) adoptPrefetched(g *group, h *storage.History) ledger.Position {
	if len(l.prefetched) == 0 {
		return h.FirstID()
	}
	searchedTo := l.prefetched[0].searchedTo
	for i, e := range g.entries {
		searchedTo = min(searchedTo, l.prefetched[i].searchedTo)
		copy(l.resolved[e.from:e.to], l.prefetched[i].resolved)
		for _, found := range l.prefetched[i].hits {
			switch p := found.receipt.Position; {
			case p < h.FirstID():
			case l.prefetched[i].firstRecord <= p && p < h.FirstRecord():
				searchedTo = min(searchedTo, p-1)
			default:
				l.receipts[e.from+found.op] = found.receipt
			}
		}
	}
	return max(searchedTo+1, h.FirstID())
}

// resolve gives a receipt to each of a group's operations whose id is in history at or after from.
// It also resolves the operations' accounts, unless the prefetch has done so.
//
// A search waits for the index's files and then for the segments. So a large group that must search
// a long history is split into shares, whose goroutines wait at the same time.
func (m *Machine) resolve(l *lookups, g *group, snap *snapshot, from ledger.Position) error {
	shares, thresholds := 1, &m.options.Thresholds
	if snap.history.Last() >= from+thresholds.ParallelSearchPositions {
		shares = min(len(g.ids)/thresholds.ParallelSearchIDs+1, len(l.searches))
	}
	resolveShare := func(share int) error {
		start, end := share*len(g.ids)/shares, (share+1)*len(g.ids)/shares
		if len(l.prefetched) == 0 {
			g.accounts.Resolve(g.ops[start:end], g.named[start:end], l.resolved[start:end])
		}
		// An id that the prefetch has found can't also be at a later position. Searching for it again
		// would cost a read if one file of the index covers both positions.
		ids, opIndex := g.ids[start:end], func(i int) int { return start + i }
		if len(l.prefetched) > 0 && from < snap.history.OpenStart() {
			var indexes []int
			ids, indexes = without(ids, func(i int) bool { return l.receipts[start+i].Position != 0 })
			opIndex = func(i int) int { return start + indexes[i] }
		}
		return m.search(&l.searches[share], snap, from, ids, func(i int, first *firstUse) {
			l.receipts[opIndex(i)] = first.answer(g.expanded(opIndex(i)))
		})
	}
	if shares == 1 {
		return resolveShare(0)
	}
	var errs [maxSearchWorkers]error
	m.options.Scheduler.Parallel("shares of a search", shares, shares, func(_, share int) { errs[share] = resolveShare(share) })
	return worstOf(errs[:])
}

// worstOf returns one of some errors. A fatal error matters more to the caller than an error that will pass.
func worstOf(errs []error) error {
	if i := slices.IndexFunc(errs, storage.IsFatal); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs...)
}

// repeatSeed is secret, so that a client can't choose ids that collide. The result of findRepeats does
// not depend on the seed.
var repeatSeed = maphash.MakeSeed()

// findRepeats sets firstCopy. It finds the duplicates within the group, which the id index can't know.
func (l *lookups) findRepeats(g *group) {
	l.table = resize(l.table, 4<<bits.Len(uint(len(g.ids))))
	clear(l.table)
	mask := uint64(len(l.table) - 1)
	for i := range g.ids {
		if l.receipts[i].Outcome != 0 {
			continue // it will not run, although an opening with the same id may
		}
		at := maphash.Bytes(repeatSeed, g.ids[i][:]) & mask
		for l.table[at] != 0 && g.ids[l.table[at]-1] != g.ids[i] {
			at = (at + 1) & mask
		}
		if l.table[at] == 0 {
			l.table[at] = int32(i + 1)
		}
		l.firstCopy[i] = l.table[at] - 1
	}
}
