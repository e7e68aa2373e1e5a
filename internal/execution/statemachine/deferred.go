package statemachine

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// An Inquiry asks whether some ids are in a range of history. That range is committed, so it is the same on every replica.
type Inquiry struct {
	IDs         [][16]byte
	FirstID     ledger.Position // the start of the range
	FirstRecord ledger.Position // the positions before this one count only as far as they have kept receipts
	Last        ledger.Position // the end of the range
}

// A DeferredSearch is what one pass of [Machine.PrefetchInMemory] has left to the disk. The entries that have
// its ids are not executed until [Machine.ReadDeferred] or [Machine.SettleAbsent] has settled it.
type DeferredSearch struct {
	Inquiry           // the ids are certainly at no later position that the pass has searched
	Entry   vsr.Index // the first entry that waits

	snap    *snapshot    // that the pass has searched
	ops     []deferredOp // for each id
	settled bool         // guarded by the prefetch queue's lock
}

type deferredOp struct {
	entry *prefetchedEntry
	op    int // its index in the entry
	party ledger.Party
}

// restOfSearch returns the search for the ids that a pass could not decide in memory, and that no note decides. It is nil if there are none.
func (m *Machine) restOfSearch(pass []*prefetchedEntry, w *entrySearch, snap *snapshot) (d *DeferredSearch) {
	notesOf, notedThrough := -1, []ledger.Position(nil) // of one plan, by operation
	for _, u := range w.undecided() {
		plan, op := w.locate(u.id)
		if plan >= len(pass) {
			break
		}
		e := pass[plan]
		if notesOf != plan {
			notesOf, notedThrough = plan, notedIDs(e.plan)
		}
		if op < len(notedThrough) && u.last <= notedThrough[op] {
			m.options.Probe("store: a note spares a read of the disk")
			continue
		}
		if d == nil {
			d = &DeferredSearch{Inquiry: Inquiry{FirstID: snap.history.FirstID(), FirstRecord: snap.history.FirstRecord()}, Entry: e.entry.Index, snap: snap}
		}
		d.IDs, d.ops, d.Last = append(d.IDs, w.ids[u.id]), append(d.ops, deferredOp{e, op, e.plan.Party(op)}), max(d.Last, u.last)
		e.awaits = d
	}
	return d
}

// notedIDs returns the position through which two members have searched for each operation, or zero. It is nil if there are no notes.
func notedIDs(plan *ledger.Plan) (through []ledger.Position) {
	for _, note := range plan.Notes() {
		if through == nil {
			through = make([]ledger.Position, plan.Len())
		}
		for _, claim := range note.Claims {
			through[claim.Place] = note.Through
		}
	}
	return through
}

// undecided returns the ids that the shares of a search in memory have left, in order and each once.
func (w *entrySearch) undecided() (all []undecidedID) {
	for i := range w.shares {
		all = append(all, w.shares[i].undecided...)
	}
	slices.SortFunc(all, func(a, b undecidedID) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(b.last, a.last)) })
	return slices.CompactFunc(all, func(a, b undecidedID) bool { return a.id == b.id })
}

func (p *prefetchQueue) postpone(d *DeferredSearch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsettled, p.untaken = append(p.unsettled, d), append(p.untaken, d)
	p.anyUnsettled.Store(true)
}

func (p *prefetchQueue) isSettled(d *DeferredSearch) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return d.settled
}

// TakeDeferred returns the searches that have been deferred since the last call. The caller must pass each to [Machine.ReadDeferred].
func (m *Machine) TakeDeferred() (searches []*DeferredSearch) {
	p := &m.prefetch
	if !p.anyUnsettled.Load() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	searches, p.untaken = p.untaken, nil
	return searches
}

// FirstDeferred returns the first entry after an index that waits for a deferred search, or zero.
func (m *Machine) FirstDeferred(after vsr.Index) vsr.Index {
	p := &m.prefetch
	if !p.anyUnsettled.Load() {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.unsettled {
		for _, each := range d.ops {
			if index := each.entry.entry.Index; index > after {
				return index
			}
		}
	}
	return 0
}

// SettleAbsent ends a search whose ids are known to be absent.
func (m *Machine) SettleAbsent(d *DeferredSearch) {
	m.prefetch.mu.Lock()
	defer m.prefetch.mu.Unlock()
	m.prefetch.settle(d)
}

func (p *prefetchQueue) settle(d *DeferredSearch) {
	d.settled = true
	p.unsettled = slices.DeleteFunc(p.unsettled, func(other *DeferredSearch) bool { return other == d })
	p.anyUnsettled.Store(len(p.unsettled) > 0)
}

// ReadDeferred settles some searches, oldest first, by reading the disk. It returns only a fatal error.
// After any other failure Apply searches again, and knows what to do about the damage.
func (m *Machine) ReadDeferred(searches []*DeferredSearch) error {
	p, snap := &m.prefetch, searches[len(searches)-1].snap
	p.mu.Lock()
	searches = slices.DeleteFunc(slices.Clone(searches), func(d *DeferredSearch) bool { return d.settled })
	p.mu.Unlock()
	var ids [][16]byte
	var ops []deferredOp
	for _, d := range searches {
		ids, ops = append(ids, d.IDs...), append(ops, d.ops...)
	}
	found, memory := make([]*firstUse, len(ids)), sharedSearches.Get().(*[maxSearchWorkers]search)
	defer sharedSearches.Put(memory)
	err := m.searchInShares(memory, snap, snap.history.FirstID(), sought{ids, func(i int) ledger.Party { return ops[i].party }}, func(_, i int, first *firstUse) {
		found[i] = new(*first)
		found[i].Detach()
	})

	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range searches {
		if !d.settled { // otherwise its entries may have been executed
			d.report(found, snap, err == nil && d.Last <= snap.history.Last())
			p.settle(d)
		}
		found = found[len(d.ops):]
	}
	if storage.IsFatal(err) {
		return err
	}
	return nil
}

// report gives the entries the result of a read of the disk.
func (d *DeferredSearch) report(found []*firstUse, snap *snapshot, complete bool) {
	for i, each := range d.ops {
		e := each.entry
		e.ok = e.ok && complete
		if e.ok && found[i] != nil {
			var op ledger.Op
			e.ok = e.plan.Intact() && e.plan.Expanded(each.op, &op, snap.accounts)
			e.hits = append(e.hits, hit{each.op, found[i].answer(&op)})
		}
	}
}

// RuleOut reports which of a peer's ids this replica's memory proves absent. It does no I/O.
// The result is nil if this replica lacks part of the range, or has thinned more of it than the peer has.
func (m *Machine) RuleOut(q *Inquiry) (absent []bool) {
	before, index := m.snapshot.Load(), m.store.Index()
	if index == nil || q.Last > before.history.Last() || q.FirstID == 0 || q.FirstID > q.Last {
		return nil
	}
	absent = slices.Repeat([]bool{true}, len(q.IDs))
	possible := func(i int, _ uint64) { absent[i] = false }
	err := index.FindInMemory(uint64(q.FirstID), uint64(q.Last), q.IDs, possible, possible)
	// All snapshots share the index, so what counts is how far it had been thinned by the end of the search.
	after := m.snapshot.Load()
	if h := &after.history; err != nil || after.corruption() != nil || h.FirstID() > q.FirstID || h.FirstRecord() > q.FirstRecord {
		return nil
	}
	return absent
}
