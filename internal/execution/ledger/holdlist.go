package ledger

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A holdList lists the open holds in the order of their positions, and finds the earliest deadline. It is an append-only
// list in groups of 64, with a bitmap of the open holds in each group, and a tournament tree over the groups.
//
// Ending a hold only clears a bit. So the tree may name a hold that has ended, whose key is then a lower
// bound for its group. Such a node is replaced when it reaches the root. See journal/holds-are-written-once.md.
type holdList struct {
	groups []holdGroup
	free   []uint32    // the indexes of groups that have no open hold
	newest uint32      // the index of the group that is being filled, unless there is no group
	count  int         // of open holds
	sparse uint32      // the index plus one of the group that became sparse last, and has not been shrunk; or zero
	spare  []holdEntry // the empty entries of a group that has ended, which no snapshot shares; or nil

	// winners has a node for each group, and then a level with a node for every treeArity nodes below. The last level is the root.
	winners [][]winner
}

const (
	groupHolds = 64
	treeArity  = 8
	// maxEndedPerOpen bounds the entries of ended holds that a full group keeps. Dropping them costs a copy of the other entries.
	maxEndedPerOpen = 3
)

// A holdGroup's entries never change, so snapshots share them.
type holdGroup struct {
	entries []holdEntry // one for each bit of listed
	listed  uint64
	open    uint64 // a subset of listed
}

// A holdPlace is the index of a hold's group times [groupHolds], plus the hold's bit in that group.
type holdPlace uint32

// A winner is the earliest hold below a node of the tree, or an earlier hold that has ended since.
type winner struct {
	holdKey
	place holdPlace
}

var noWinner = winner{holdKey: holdKey{math.MaxInt64, math.MaxUint64}}

func (p holdPlace) bit() uint64 { return 1 << (p % groupHolds) }

// entry returns the entry of a listed bit. After a bit has flipped it may be another entry, which the state hash then shows.
func (g *holdGroup) entry(bit uint64) *holdEntry {
	return &g.entries[min(bits.OnesCount64(g.listed&(bit-1)), len(g.entries)-1)]
}

// appendOpen appends the entries of the open holds.
func (g *holdGroup) appendOpen(entries []holdEntry) []holdEntry {
	for open := g.open & g.listed; open != 0; open &= open - 1 {
		entries = append(entries, *g.entry(open & -open))
	}
	return entries
}

// isOpen reports whether a place has an open hold.
func (l *holdList) isOpen(p holdPlace) bool {
	return int(p/groupHolds) < len(l.groups) && l.groups[p/groupHolds].open&l.groups[p/groupHolds].listed&p.bit() != 0
}

// appendLine appends the address of what ending a hold will change.
func (l *holdList) appendLine(lines []cacheline.Address, p holdPlace) []cacheline.Address {
	if int(p/groupHolds) >= len(l.groups) {
		return lines
	}
	return append(lines, cacheline.Of(&l.groups[p/groupHolds].open))
}

// add appends a hold, whose position is the highest so far.
func (l *holdList) add(e holdEntry) holdPlace {
	if len(l.groups) == 0 || len(l.groups[l.newest].entries) == groupHolds {
		l.beginGroup()
	}
	g := &l.groups[l.newest]
	place := holdPlace(l.newest)*groupHolds + holdPlace(len(g.entries))
	g.entries, g.listed, g.open = append(g.entries, e), g.listed|place.bit(), g.open|place.bit()
	l.count++
	l.offer(winner{e.holdKey, place})
	return place
}

func (l *holdList) beginGroup() {
	if len(l.groups) > 0 {
		l.tidy(l.newest, true)
	}
	if n := len(l.free); n > 0 {
		l.newest, l.free = l.free[n-1], l.free[:n-1]
	} else {
		l.newest, l.groups = uint32(len(l.groups)), append(l.groups, holdGroup{})
		l.growTree()
	}
	if l.spare == nil {
		l.spare = make([]holdEntry, 0, groupHolds)
	}
	l.groups[l.newest].entries, l.spare = l.spare, nil
}

// remove ends the open hold at a place. shared says that a snapshot may read the entries.
func (l *holdList) remove(p holdPlace, shared bool) {
	l.groups[p/groupHolds].open &^= p.bit()
	l.count--
	if group := uint32(p / groupHolds); group != l.newest {
		l.tidy(group, shared)
	}
}

// tidy frees a full group that has no open hold. A sparse group is shrunk only once another is sparse too: holds
// mostly end in order, and then the group has gone by that time.
func (l *holdList) tidy(group uint32, shared bool) {
	switch g := &l.groups[group]; {
	case g.open == 0:
		if !shared && cap(g.entries) == groupHolds {
			l.spare = g.entries[:0]
		}
		if l.sparse == group+1 {
			l.sparse = 0
		}
		*g, l.free = holdGroup{}, append(l.free, group)
	case l.sparse != group+1 && len(g.entries) > (maxEndedPerOpen+1)*bits.OnesCount64(g.open):
		if uint(l.sparse-1) < uint(len(l.groups)) {
			l.groups[l.sparse-1].shrink()
		}
		l.sparse = group + 1
	}
}

// shrink drops the entries of the holds that have ended.
func (g *holdGroup) shrink() {
	g.entries, g.listed = g.appendOpen(make([]holdEntry, 0, bits.OnesCount64(g.open))), g.open
}

// growTree adds the nodes that a new group needs.
func (l *holdList) growTree() {
	for level, nodes := 0, len(l.groups); ; level, nodes = level+1, (nodes+treeArity-1)/treeArity {
		switch {
		case len(l.winners) == 0:
			l.winners = [][]winner{{noWinner}}
		case level == len(l.winners):
			l.winners = append(l.winners, []winner{l.winners[level-1][0]})
		case len(l.winners[level]) < nodes:
			l.winners[level] = append(l.winners[level], noWinner)
		}
		if nodes == 1 {
			return
		}
	}
}

// offer enters an open hold in the tournament.
func (l *holdList) offer(w winner) {
	node := w.place / groupHolds
	for _, level := range l.winners {
		if !w.before(&level[node].holdKey) {
			return
		}
		level[node], node = w, node/treeArity
	}
}

// replay finds the earliest open hold of a group, and plays the matches from there to the root again.
func (l *holdList) replay(group int) {
	best, g := noWinner, &l.groups[group]
	for open := g.open & g.listed; open != 0; open &= open - 1 {
		if e := g.entry(open & -open); e.before(&best.holdKey) {
			best = winner{e.holdKey, holdPlace(group*groupHolds + bits.TrailingZeros64(open))}
		}
	}
	node := group
	for _, level := range l.winners {
		level[node] = best
		node /= treeArity
		siblings := level[node*treeArity : min((node+1)*treeArity, len(level))]
		for i := range siblings {
			if siblings[i].before(&best.holdKey) {
				best = siblings[i]
			}
		}
	}
}

// earliest returns the open hold with the least key, and its place. It returns nil unless a time has reached that hold's deadline.
func (l *holdList) earliest(time int64) (*holdEntry, holdPlace) {
	for replayed := noWinner; l.count > 0; {
		root := l.winners[len(l.winners)-1][0]
		group := int(root.place / groupHolds)
		if corrupt := root == replayed || group >= len(l.groups); corrupt || root.expires > time {
			break
		}
		if l.isOpen(root.place) {
			if e := l.groups[group].entry(root.place.bit()); e.holdKey == root.holdKey {
				return e, root.place
			}
		}
		l.replay(group)
		replayed = root
	}
	return nil, 0
}

// appendDue appends the first cells of the next [Stride] holds whose deadlines a time has reached. It hides each hold while it finds the next.
func (l *holdList) appendDue(cells []slot, time int64) []slot {
	hidden := make([]winner, 0, Stride)
	for len(hidden) < Stride {
		e, place := l.earliest(time)
		if e == nil {
			break
		}
		cells, hidden = append(cells, e.first), append(hidden, winner{e.holdKey, place})
		l.groups[place/groupHolds].open &^= place.bit()
		l.count--
	}
	for _, w := range hidden {
		l.groups[w.place/groupHolds].open |= w.place.bit()
		l.count++
		l.offer(w)
	}
	return cells
}

// A holdOrder is a snapshot of a [holdList], which numbers the open holds in the order of their positions.
type holdOrder struct {
	groups []holdGroup
	count  int   // of open holds
	before []int // for each group, how many open holds precede it; nil until the groups have been sorted
}

func (l *holdList) snapshot() holdOrder {
	return holdOrder{groups: slices.Clone(l.groups), count: l.count}
}

// appendRange appends the entries of count holds, after skipping some.
func (o *holdOrder) appendRange(entries []holdEntry, skip, count int) []holdEntry {
	if o.before == nil {
		o.sort()
	}
	var room [groupHolds]holdEntry
	for group := sort.SearchInts(o.before, skip+1) - 1; count > 0 && uint(group) < uint(len(o.groups)); group++ {
		open := o.groups[group].appendOpen(room[:0])
		open = open[min(max(skip-o.before[group], 0), len(open)):]
		open = open[:min(count, len(open))]
		entries, count = append(entries, open...), count-len(open)
	}
	return entries
}

func (o *holdOrder) sort() {
	o.groups = slices.DeleteFunc(o.groups, func(g holdGroup) bool { return g.open == 0 || len(g.entries) == 0 })
	slices.SortFunc(o.groups, func(x, y holdGroup) int { return x.entries[0].compareByPosition(y.entries[0]) })
	o.before = make([]int, len(o.groups))
	for i := 1; i < len(o.groups); i++ {
		o.before[i] = o.before[i-1] + bits.OnesCount64(o.groups[i-1].open)
	}
}
