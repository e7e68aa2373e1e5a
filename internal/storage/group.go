package storage

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// groupBytes bounds the entries that are executed together, unless one alone is
// larger. Their operations and accounts stay in a core's own cache from one pass
// to the next, and a reader of balances waits for no more than one group.
const groupBytes = 96 << 10

// A group is a run of entries on their way through Apply. Each step is a pass
// over all their operations, so that many small entries are as cheap as one large
// one. The memory is used again by the next group.
type group struct {
	entries  []member
	previews []*preview       // of every entry, or of none
	accounts ledger.Directory // before the first entry

	// These have an element for each operation.
	ops      []ledger.Op
	ids      [][16]byte
	named    []ledger.Parties // zero unless abridged
	twins    []int32          // the group's first operation with the same id; usually itself
	routes   []ledger.Route
	receipts []ledger.Receipt // zero until settled

	slots    []int32 // findTwins's hash table
	searches [maxShares]search
	fresh    [][16]byte // ids that are recorded and not yet indexed
	staged   []task
}

// A member is an entry of a group.
type member struct {
	*vsr.Entry
	from, to int       // its operations
	abridged int       // of those
	settings *Settings // if it sets them
}

// decode starts a group with the first few entries, which must follow after.
func (g *group) decode(entries []*vsr.Entry, after vsr.Point) error {
	size := 0
	for _, e := range entries {
		size += len(e.Encoded())
		if size > groupBytes && len(g.entries) > 0 {
			break
		}
		if !e.Follows(after) {
			return fmt.Errorf("entry %v does not follow entry %v, which was executed last", e.Point, after)
		}
		if err := g.add(e); err != nil {
			return unreadable(e, err)
		}
		if last := len(g.entries) - 1; last > 0 && !g.canSpell(g.entries[last]) {
			g.dropLast() // it may name an account that this very group opens
			break
		}
		after = e.Point
		if e.Kind == vsr.KindFounding {
			break // what follows is prepared knowing the log's id
		}
	}
	g.size()
	return nil
}

func (g *group) canSpell(e member) bool {
	return !slices.ContainsFunc(g.named[e.from:e.to], func(p ledger.Parties) bool { return !g.accounts.Holds(p) })
}

func (g *group) dropLast() {
	last := len(g.entries) - 1
	from := g.entries[last].from
	g.entries, g.ops = slices.Delete(g.entries, last, last+1), slices.Delete(g.ops, from, len(g.ops))
	g.ids, g.named = g.ids[:from], g.named[:from]
}

// spelled returns an operation with its accounts' ids. Each costs a cache miss, and
// few operations need them.
func (g *group) spelled(i int) *ledger.Op {
	g.accounts.Expand(&g.ops[i], g.named[i])
	return &g.ops[i]
}

// size makes room for what is worked out about the operations that were added.
func (g *group) size() {
	g.twins, g.receipts = resize(g.twins, len(g.ops)), resize(g.receipts, len(g.ops))
	g.routes = resize(g.routes, len(g.ops))
	clear(g.receipts)
}

// adoptPreviews takes over what the previews found, unless it has expired since,
// and returns the position from which history remains to be searched.
func (g *group) adoptPreviews(oldest ledger.Position) ledger.Position {
	if len(g.previews) == 0 {
		return oldest
	}
	through := g.previews[0].through
	for i, e := range g.entries {
		through = min(through, g.previews[i].through)
		copy(g.routes[e.from:e.to], g.previews[i].routes)
		for _, found := range g.previews[i].hits {
			if found.receipt.Position >= oldest {
				g.receipts[e.from+found.op] = found.receipt
			}
		}
	}
	return max(through+1, oldest)
}

func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

func (g *group) add(e *vsr.Entry) (err error) {
	added := member{Entry: e, from: len(g.ops)}
	switch e.Kind {
	case vsr.KindOperations:
		for rest := e.Body; len(rest) > 0 && err == nil; {
			g.ops = slices.Grow(g.ops, 1)[:len(g.ops)+1]
			op := &g.ops[len(g.ops)-1]
			var named ledger.Parties
			if named, rest, err = ledger.DecodeLogged(rest, op); named.Known() {
				added.abridged++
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

// twinSeed is secret, so that a client can't choose ids that collide. The twins
// that are found don't depend on it.
var twinSeed = maphash.MakeSeed()

// findTwins finds the ids that repeat within the group, which no index has seen.
func (g *group) findTwins() {
	g.slots = resize(g.slots, 4<<bits.Len(uint(len(g.ids))))
	clear(g.slots)
	mask := uint64(len(g.slots) - 1)
	for i := range g.ids {
		at := maphash.Bytes(twinSeed, g.ids[i][:]) & mask
		for g.slots[at] != 0 && g.ids[g.slots[at]-1] != g.ids[i] {
			at = (at + 1) & mask
		}
		if g.slots[at] == 0 {
			g.slots[at] = int32(i + 1)
		}
		g.twins[i] = g.slots[at] - 1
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
	clear(g.previews)
	g.entries, g.ops, g.ids, g.previews = g.entries[:0], g.ops[:0], g.ids[:0], g.previews[:0]
	g.named, g.accounts = g.named[:0], ledger.Directory{}
}
