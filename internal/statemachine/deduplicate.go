package statemachine

import (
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
	receipts  []ledger.Receipt  // zero if the operation may be new; the third stage fills those in
	firstCopy []int32           // index of the group's first unanswered operation with the same id; usually its own
	resolved  []ledger.Resolved // the third stage sets these
	lookahead ledger.Lookahead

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
	from := h.End()
	for i, e := range g.entries {
		from = min(from, l.prefetched[i].revalidate(h))
		for _, found := range l.prefetched[i].hits {
			l.receipts[e.from+found.op] = found.receipt
		}
	}
	return from
}

// resolve gives a receipt to each of a group's operations whose id is in history at or after from.
func (m *Machine) resolve(l *lookups, g *group, snap *snapshot, from ledger.Position) error {
	// An id that the prefetch has found can't also be at a later position. Searching for it again
	// would cost a read if one file of the index covers both positions.
	ids, opIndex := g.ids, func(i int) int { return i }
	if len(l.prefetched) > 0 && from < snap.history.OpenStart() {
		var indexes []int
		ids, indexes = without(ids, func(i int) bool { return l.receipts[i].Position != 0 })
		opIndex = func(i int) int { return indexes[i] }
	}
	return m.searchInShares(&l.searches, snap, from, ids, func(_, i int, first *firstUse) {
		l.receipts[opIndex(i)] = first.answer(g.expanded(opIndex(i)))
	})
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
