package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A planExecutor is the [executor] of cluster version 7 and later. It asks for no version.
//
//	prefetch.go   before an entry commits: parse it into a [ledger.Plan], and search history for its ids
//	planned.go    before a group of entries runs: do what the prefetch has left, and all else that can fail or wait
//	execute.go    one pass over the operations: find a recent retry or add the id, change the accounts, write the record
//	retries.go    the answers of operations that do not run
//	schedule.go   after each entry: seal segments, expire history, and begin checkpoints
type planExecutor struct {
	machine *Machine
	state   *replicatedState
	entries []plannedEntry

	// These have an element for each of the group's operations.
	receipts []ledger.Receipt // zero until the operation has its answer
	keys     []idindex.Key

	endingKeys    []endingKey // of the records that the group's resolves will write
	warmedEndings int         // how many of those keys have been prefetched

	inserter  idindex.Inserter // searches all the positions that the entries' hits do not cover
	lookahead ledger.Lookahead

	// endings and ended say how holds have ended: see [ledger.Context]. Few resolves ask, so the group's own endings are only listed until one does.
	endings map[ledger.ID]ledger.Outcome
	ended   []endedHold

	entryRun
	search  entrySearch // working memory
	notOpen []ledger.ID // working memory
	recent  recentSearch
}

// A plannedEntry is one entry of a group.
type plannedEntry struct {
	groupEntry
	*searchedPlan // its plan is empty unless the entry has operations
}

// An endingKey is the key of the record with which an operation may end a hold.
type endingKey struct {
	op  int
	key idindex.Key
}

type endedHold struct {
	id     ledger.ID
	ending ledger.Outcome
}

var planned = &executorKind{new: func(m *Machine) executor {
	return &planExecutor{machine: m, state: &m.state, endings: map[ledger.ID]ledger.Outcome{}}
}}

// groupBytes bounds the entries that are executed together, unless one entry alone is larger. Their
// operations and accounts then stay in a core's own cache from one pass to the next. A reader of
// balances waits for at most one group.
const groupBytes = 96 << 10

func (x *planExecutor) prepare(entries []*vsr.Entry) (count int, err error) {
	x.release()
	err = x.prepareGroup(entries, x.machine.snapshot.Load())
	return len(x.entries), err
}

func (x *planExecutor) prepareGroup(entries []*vsr.Entry, snap *snapshot) error {
	m := x.machine
	if err := x.gather(entries); err != nil {
		return err
	}
	first := &x.entries[0].groupEntry
	if err := cmp.Or(m.awaitThinning(snap, first), m.prepareUpgrade(snap, first)); err != nil {
		return err
	}
	x.keys, x.receipts = x.keys[:0], x.receipts[:0]
	x.lookahead.Reset()
	if !slices.ContainsFunc(x.entries, func(e plannedEntry) bool { return e.Kind == vsr.KindOperations }) {
		return nil
	}
	index, err := m.store.OpenIndex(snap.applied.Roster.Log)
	if err != nil {
		return err
	}
	if index.Full() {
		return storage.ErrBusy
	}
	if err := x.finishSearch(index, snap); err != nil {
		return err
	}
	x.listOperations(index)
	if err := x.findEndings(snap); err != nil {
		return err
	}
	if x.entries[0].plan.Counts().Cuts == 0 {
		return nil
	}
	first.newCut = x.hasNewCut(&x.entries[0])
	return m.awaitThinning(snap, first) // only now is the entry known to be a checkpoint
}

// gather starts a group with the first few entries, and gives each a plan. The first must directly follow the entry that was executed last.
func (x *planExecutor) gather(entries []*vsr.Entry) error {
	m := x.machine
	prefetched, err := m.prefetch.ready(x.search.prefetched[:0], entries)
	if err != nil {
		return err
	}
	x.search.prefetched = prefetched
	if len(prefetched) > 0 {
		m.options.Probe("store: execution used a prefetch")
		entries = entries[:len(prefetched)]
	}
	size, ops, after, version := 0, 0, x.state.applied.Point, x.state.applied.Roster.Version
	for i, e := range entries {
		size += len(e.Encoded())
		if size > groupBytes && i > 0 {
			break
		}
		if !e.Follows(after) {
			return fmt.Errorf("entry %v does not follow entry %v, which was executed last", e.Point, after)
		}
		if version, err = m.release.checkEntry(e, version); err != nil {
			return unreadable(e, err)
		}
		var ready *searchedPlan
		if len(prefetched) > 0 {
			ready = &prefetched[i].searchedPlan
		}
		added, err := m.planEntry(e, ready)
		if err != nil {
			return unreadable(e, err)
		}
		if added.plan.Counts().Cuts > 0 && i > 0 {
			break // whether a checkpoint falls on the entry depends on the ids before it
		}
		added.from, added.to = ops, ops+added.plan.Len()
		x.entries, ops, after = append(x.entries, added), added.to, e.Point
		if e.Kind == vsr.KindFounding {
			break // preparing later entries needs the log's id, which this entry sets
		}
	}
	return nil
}

// planEntry decodes an entry, unless the prefetch has a plan of it that is still intact.
func (m *Machine) planEntry(e *vsr.Entry, ready *searchedPlan) (added plannedEntry, err error) {
	if added.groupEntry, err = decodeEntry(e); err != nil {
		return added, err
	}
	if ready != nil && !ready.plan.Intact() {
		m.options.Probe("store: a corrupt plan is made again")
		m.options.Repairs.Record("memory", "a bit of a decoded entry has flipped in memory, and the entry is decoded again; check this machine's memory")
		*ready = searchedPlan{}
	}
	added.searchedPlan = ready
	if ready == nil {
		added.searchedPlan = new(searchedPlan)
	}
	if added.plan == nil {
		err = added.parse(e)
	}
	added.shortOps = added.plan.Counts().Short
	return added, err
}

// finishSearch leaves every id that history has either among its entry's hits, or within the inserter's reach.
func (x *planExecutor) finishSearch(index *idindex.Index, snap *snapshot) error {
	h, plans := &snap.history, x.search.plans[:0]
	from := h.End()
	for _, e := range x.entries {
		if e.plan.Len() > 0 {
			from = min(from, e.revalidate(h))
		}
		plans = append(plans, e.searchedPlan)
	}
	x.search.plans = plans
	if from < h.OpenStart() || !index.Recent(uint64(from), uint64(h.End())) {
		comparable, err := x.machine.searchPlans(&x.search, snap, from, plans)
		if err != nil {
			return err
		}
		// An entry may name an account that this same group opens. If the first entry does, the account does not count.
		x.dropFrom(max(comparable, 1))
		from = h.End()
	}
	x.inserter.Begin(index, uint64(from), uint64(h.End()))
	return nil
}

// dropFrom shortens the group. The entries that it drops will be searched again.
func (x *planExecutor) dropFrom(count int) {
	for _, e := range x.entries[count:] {
		e.forgetSearch()
	}
	x.entries = slices.Delete(x.entries, count, len(x.entries))
}

// listOperations makes the lists that have an element for each operation.
func (x *planExecutor) listOperations(index *idindex.Index) {
	count := x.entries[len(x.entries)-1].to
	x.keys = resize(x.keys, count)
	if cap(x.receipts) < count {
		x.receipts = make([]ledger.Receipt, count)
	} else {
		x.receipts = x.receipts[:count]
		clear(x.receipts)
	}
	for _, e := range x.entries {
		e.plan.WarmBody()
		x.state.accounts.ListPlan(&x.lookahead, e.plan)
		for i, keys := 0, x.keys[e.from:e.to]; i < len(keys); i++ {
			keys[i] = index.KeyOf((*[16]byte)(e.plan.ID(i)))
		}
		for _, found := range e.hits {
			x.receipts[e.from+found.op] = found.receipt
		}
	}
	x.endingKeys, x.warmedEndings = x.endingKeys[:0], 0
	for op, hold := range x.lookahead.Resolves {
		x.endingKeys = append(x.endingKeys, endingKey{op, index.KeyOf((*[16]byte)(new(ledger.EndingKey(*hold))))})
	}
}

func (x *planExecutor) appendReceipts(out [][]ledger.Receipt, count int) [][]ledger.Receipt {
	for _, e := range x.entries[:count] {
		out = append(out, x.receipts[e.from:e.to:e.to])
	}
	x.receipts = nil // the caller has them now
	return out
}

func (x *planExecutor) release() {
	clear(x.entries)
	clear(x.endings)
	x.entries, x.ended, x.entryRun = x.entries[:0], x.ended[:0], entryRun{details: x.details[:0]}
	x.search.release()
}
