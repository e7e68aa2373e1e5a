package legacy

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// Deduplicate finds out which of the group's operations will run, and may shorten the group. It changes no replicated state.
//
// It is given a receipt for each operation, which is zero unless history has the id, and the stages fill in the rest of those.
// It returns the holds that the group's new resolves name and that are not open, whose endings the caller must look up.
func (g *Stages) Deduplicate(s State, accounts *ledger.Accounts, receipts []ledger.Receipt) (notOpen []ledger.ScopedID) {
	g.receipts, g.firstCopy, g.resolved = receipts, resize(g.firstCopy, len(g.ops)), resize(g.resolved, len(g.ops))
	for i := range g.ops {
		s.RefuseIfClosed(&g.ops[i], &g.receipts[i])
	}
	g.findRepeats()
	if accounts.OpenHolds() > 0 {
		g.answerFromOpenHolds(s, accounts)
	}
	g.lookahead.Reset()
	for i := range g.ops {
		accounts.List(&g.lookahead, &g.ops[i], g.named[i])
	}
	accounts.FindHolds(&g.lookahead, func(op int, hold ledger.ScopedID) {
		if g.receipts[op].Outcome == 0 {
			notOpen = append(notOpen, hold)
		}
	})
	return notOpen
}

// repeatSeed is secret, so that a client can't choose ids that collide. The result of findRepeats does
// not depend on the seed.
var repeatSeed = maphash.MakeSeed()

// findRepeats sets firstCopy. It finds the duplicates within the group, which the id index can't know.
func (g *Stages) findRepeats() {
	g.table = resize(g.table, 4<<bits.Len(uint(len(g.ops))))
	clear(g.table)
	mask := uint64(len(g.table) - 1)
	for i := range g.ops {
		if g.receipts[i].Outcome != 0 {
			continue // it will not run, although an opening with the same id may
		}
		at := maphash.Bytes(repeatSeed, g.ops[i].ID[:]) & mask
		for g.table[at] != 0 && g.ops[g.table[at]-1].ID != g.ops[i].ID {
			at = (at + 1) & mask
		}
		if g.table[at] == 0 {
			g.table[at] = int32(i + 1)
		}
		g.firstCopy[i] = g.table[at] - 1
	}
}

// answerFromOpenHolds makes an open hold's id outlive retention: the hold's own record answers where history has nothing left.
//
// What counts is whether the hold is open at the start of an operation's entry. That is known only
// for the first entry, so the group ends before a later entry that has such an operation.
func (g *Stages) answerFromOpenHolds(s State, accounts *ledger.Accounts) {
	for i := range g.ops {
		receipt, id := &g.receipts[i], g.ops[i].Scoped()
		if receipt.Position != 0 || !s.MayHaveLost(id.ID) || !accounts.IsOpenHold(id) {
			continue
		}
		if i >= g.ends[0] {
			entry, _ := slices.BinarySearch(g.ends, i+1)
			g.Truncate(entry)
			return
		}
		if hold := accounts.OpenHold(id); hold != nil {
			if answer := hold.Receipt().ForUsedID(g.expanded(i).Equal(&hold.Op)); answer.Duplicate || receipt.Outcome == 0 {
				*receipt = answer
			}
		}
	}
}

// willRun reports whether operation i is new, before it has been executed.
func (g *Stages) willRun(i int) bool { return g.receipts[i].Outcome == 0 && int(g.firstCopy[i]) == i }

// HasNewCut reports whether the group's n-th entry has a cut that will run.
func (g *Stages) HasNewCut(n int) bool {
	for i, to := g.span(n); i < to; i++ {
		if g.ops[i].Kind == ledger.Cut && g.willRun(i) {
			return true
		}
	}
	return false
}
