package statemachine

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// groupBytes bounds the entries that are executed together, unless one entry alone is larger. Their
// operations and accounts then stay in a core's own cache from one pass to the next. A reader of
// balances waits for at most one group.
const groupBytes = 96 << 10

// A group is a batch of consecutive entries that Apply executes together. Each step is a pass over
// all their operations, so many small entries cost no more than one large entry. The next group
// reuses the memory.
type group struct {
	entries    []groupEntry
	prefetched []*prefetchedEntry // for every entry, or empty
	accounts   ledger.Directory   // as they were before the first entry

	// These have an element for each operation.
	ops       []ledger.Op
	ids       [][16]byte
	named     []ledger.Parties // zero unless the operation has the short form
	firstCopy []int32          // index of the group's first unanswered operation with the same id; usually its own
	resolved  []ledger.Resolved
	receipts  []ledger.Receipt // zero until the operation is found in history or executed

	table     []int32 // findRepeats's hash table: an operation's index plus one, or zero
	searches  [maxSearchWorkers]search
	unindexed [][16]byte // ids that are in history, but not yet in the id index
}

// A groupEntry is one entry of a group.
type groupEntry struct {
	*vsr.Entry
	from, to   int       // its operations are the group's ops[from:to]
	shortOps   int       // how many of them have the short form
	settings   *Settings // the settings that it proposes, or nil
	oldestTime int64     // see [Machine.prepareUpgrade]
}

// settingsAfter returns the settings that are in force after the entry.
func (e *groupEntry) settingsAfter(before Settings) Settings {
	if e.settings == nil {
		return before
	}
	return before.after(e.Kind, *e.settings)
}

// decode starts a group with the first few entries. The first of them must directly follow applied.
func (g *group) decode(entries []*vsr.Entry, applied *vsr.Base, release *Release) (err error) {
	size, after, version := 0, applied.Point, applied.Roster.Version
	for _, e := range entries {
		size += len(e.Encoded())
		if size > groupBytes && len(g.entries) > 0 {
			break
		}
		if !e.Follows(after) {
			return fmt.Errorf("entry %v does not follow entry %v, which was executed last", e.Point, after)
		}
		if version, err = release.checkEntry(e, version); err != nil {
			return unreadable(e, err)
		}
		if err := g.add(e); err != nil {
			return unreadable(e, err)
		}
		if last := len(g.entries) - 1; last > 0 && !g.canExpand(g.entries[last]) {
			g.dropLast() // the entry may name an account that this same group opens
			break
		}
		after = e.Point
		if e.Kind == vsr.KindFounding {
			break // preparing later entries needs the log's id, which this entry sets
		}
	}
	g.allocateResults()
	return nil
}

// canExpand reports whether every ordinal that an entry names was open before the group.
func (g *group) canExpand(e groupEntry) bool {
	return !slices.ContainsFunc(g.named[e.from:e.to], func(p ledger.Parties) bool { return !g.accounts.Holds(p) })
}

func (g *group) dropLast() {
	last := len(g.entries) - 1
	from := g.entries[last].from
	g.entries = slices.Delete(g.entries, last, last+1)
	g.ops = slices.Delete(g.ops, from, len(g.ops))
	g.ids, g.named = g.ids[:from], g.named[:from]
}

// expanded returns operation i with its accounts' ids filled in. Each id costs a cache miss, and few
// operations need them, so this is not done for all.
func (g *group) expanded(i int) *ledger.Op {
	g.accounts.Expand(&g.ops[i], g.named[i])
	return &g.ops[i]
}

// allocateResults makes room for the results of the operations that were added.
func (g *group) allocateResults() {
	g.firstCopy, g.receipts = resize(g.firstCopy, len(g.ops)), resize(g.receipts, len(g.ops))
	g.resolved = resize(g.resolved, len(g.ops))
	clear(g.receipts)
}

// adoptPrefetched takes over the prefetch's results, and returns the position from which history remains to be searched.
// A duplicate whose id has been forgotten since is new. One that has been thinned since is searched for again.
func (g *group) adoptPrefetched(h *storage.History) ledger.Position {
	if len(g.prefetched) == 0 {
		return h.FirstID()
	}
	searchedTo := g.prefetched[0].searchedTo
	for i, e := range g.entries {
		searchedTo = min(searchedTo, g.prefetched[i].searchedTo)
		copy(g.resolved[e.from:e.to], g.prefetched[i].resolved)
		for _, found := range g.prefetched[i].hits {
			switch p := found.receipt.Position; {
			case p < h.FirstID():
			case g.prefetched[i].firstRecord <= p && p < h.FirstRecord():
				searchedTo = min(searchedTo, p-1)
			default:
				g.receipts[e.from+found.op] = found.receipt
			}
		}
	}
	return max(searchedTo+1, h.FirstID())
}

func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// add decodes an entry and appends it to the group.
func (g *group) add(e *vsr.Entry) (err error) {
	added := groupEntry{Entry: e, from: len(g.ops)}
	switch e.Kind {
	case vsr.KindOperations:
		for rest := e.Body; len(rest) > 0 && err == nil; {
			g.ops = slices.Grow(g.ops, 1)[:len(g.ops)+1]
			op := &g.ops[len(g.ops)-1]
			var named ledger.Parties
			named, rest, err = ledger.DecodeLogged(rest, op)
			if named.Known() {
				added.shortOps++
			}
			g.ids, g.named = append(g.ids, op.ID), append(g.named, named)
		}
	case vsr.KindFounding, vsr.KindSettings:
		added.settings = new(Settings)
		*added.settings, err = DecodeSettings(e.Body)
	default:
	}
	added.to = len(g.ops)
	g.entries = append(g.entries, added)
	return err
}

// repeatSeed is secret, so that a client can't choose ids that collide. The result of findRepeats does
// not depend on the seed.
var repeatSeed = maphash.MakeSeed()

// findRepeats sets firstCopy. It finds the duplicates within the group, which the id index can't know.
func (g *group) findRepeats() {
	g.table = resize(g.table, 4<<bits.Len(uint(len(g.ids))))
	clear(g.table)
	mask := uint64(len(g.table) - 1)
	for i := range g.ids {
		if g.receipts[i].Outcome != 0 {
			continue // it will not run, although an opening with the same id may
		}
		at := maphash.Bytes(repeatSeed, g.ids[i][:]) & mask
		for g.table[at] != 0 && g.ids[g.table[at]-1] != g.ids[i] {
			at = (at + 1) & mask
		}
		if g.table[at] == 0 {
			g.table[at] = int32(i + 1)
		}
		g.firstCopy[i] = g.table[at] - 1
	}
}

// appendReceipts appends a copy of the receipts of each of the first count entries.
func (g *group) appendReceipts(out [][]ledger.Receipt, count int) [][]ledger.Receipt {
	all := slices.Clone(g.receipts[:g.entries[count-1].to])
	for _, e := range g.entries[:count] {
		out = append(out, all[e.from:e.to:e.to])
	}
	return out
}

// release empties the group, and lets go of the entries that it points into.
func (g *group) release() {
	clear(g.entries)
	clear(g.ops)
	clear(g.prefetched)
	g.entries, g.ops, g.ids, g.prefetched = g.entries[:0], g.ops[:0], g.ids[:0], g.prefetched[:0]
	g.named = g.named[:0]
	g.accounts = ledger.Directory{}
}
