package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// groupBytes bounds the entries that are executed together, unless one entry alone is larger. Their
// operations and accounts then stay in a core's own cache from one pass to the next. A reader of
// balances waits for at most one group.
const groupBytes = 96 << 10

// A group is consecutive entries, decoded, that Apply executes together, so that many small entries cost little more
// than one large entry. It has what every [executor] needs. The next group reuses the memory.
type group struct {
	machine   *Machine
	state     *replicatedState
	entries   []plannedEntry
	receipts  []ledger.Receipt                   // for each operation; zero until the operation has its answer
	endings   map[ledger.ScopedID]ledger.Outcome // see [ledger.Context]
	endedLegs map[ledger.ScopedID][]ledger.Leg   // likewise; it has a key for each hold whose legs are wanted, ended or not
	search    entrySearch                        // working memory
}

func newGroup(m *Machine) group {
	return group{machine: m, state: &m.state, endings: map[ledger.ScopedID]ledger.Outcome{}, endedLegs: map[ledger.ScopedID][]ledger.Leg{}}
}

// A plannedEntry is one entry of a group.
type plannedEntry struct {
	groupEntry
	*searchedPlan // its plan is empty unless the entry has operations
}

// A groupEntry is what the schedule needs to know of an entry.
type groupEntry struct {
	*vsr.Entry
	from, to   int           // the indexes of its operations among the group's
	shortOps   int           // how many transfers and legs have the short form
	newCut     bool          // it has a cut that will run; such an entry begins its group
	settings   *Settings     // the settings that it proposes, or nil
	archived   *ArchiveEntry // nil unless it is of that kind
	oldestTime int64         // see [Machine.prepareUpgrade]
}

// settingsAfter returns the settings that are in force after the entry.
func (e *groupEntry) settingsAfter(before Settings) Settings {
	if e.archived != nil {
		before.Archive = before.Archive.advancedTo(e.archived.Progress)
	}
	if e.settings == nil {
		return before
	}
	return before.after(e.Kind, *e.settings)
}

// An admission is shown each entry that would join a group, with the rules of its version. It reports false to end the group before that entry.
type admission func(e *plannedEntry, rules *Rules) (bool, error)

// gather starts a group that directly follows a snapshot. It returns the id index, or nil if the group has no entry of operations or must wait.
func (g *group) gather(entries []*vsr.Entry, snap *snapshot, admit admission) (*idindex.Index, error) {
	m := g.machine
	if err := g.take(entries, admit); err != nil {
		return nil, err
	}
	first := &g.entries[0].groupEntry
	err := cmp.Or(m.awaitThinning(snap, first), m.prepareUpgrade(snap, first))
	if err != nil || !slices.ContainsFunc(g.entries, func(e plannedEntry) bool { return e.Kind == vsr.KindOperations }) {
		return nil, err
	}
	index, err := m.store.OpenIndex(snap.applied.Roster.Log)
	if err == nil && index.Full() {
		return nil, storage.ErrBusy
	}
	return index, err
}

// take starts a group with the first few entries, and gives each a plan. The first must directly follow the entry that was executed last.
func (g *group) take(entries []*vsr.Entry, admit admission) error {
	m := g.machine
	prefetched, err := m.prefetch.ready(g.search.prefetched[:0], entries)
	if err != nil {
		return err
	}
	g.search.prefetched = prefetched
	if len(prefetched) > 0 {
		m.options.Probe("store: execution used a prefetch")
		entries = entries[:len(prefetched)]
	}
	size, ops, after, version := 0, 0, g.state.applied.Point, g.state.applied.Roster.Version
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
		g.entries, ops, after = append(g.entries, added), added.to, e.Point
		if admit != nil {
			if admitted, err := admit(&g.entries[i], m.release.At(version)); err != nil {
				return unreadable(e, err)
			} else if !admitted {
				g.entries = slices.Delete(g.entries, i, i+1)
				break
			}
		}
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

// decodeEntry decodes all of an entry but its operations.
func decodeEntry(e *vsr.Entry) (decoded groupEntry, err error) {
	decoded.Entry = e
	switch e.Kind {
	case vsr.KindFounding, vsr.KindSettings:
		decoded.settings = new(Settings)
		*decoded.settings, err = DecodeSettings(e.Body)
	case vsr.KindArchive:
		decoded.archived = new(ArchiveEntry)
		*decoded.archived, err = DecodeArchiveEntry(e.Body)
	default:
	}
	return decoded, err
}

// unreadable returns the error for a committed entry that this release can't execute. Skipping the
// entry would make this replica diverge from a release that can execute it.
func unreadable(e *vsr.Entry, err error) error {
	if !errors.Is(err, wire.ErrUnknownFormat) {
		err = fmt.Errorf("%w: %w", err, wire.ErrUnknownFormat)
	}
	return fmt.Errorf("entry %v can't be executed: %w", e.Point, err)
}

// unsearched returns the position from which history remains to be searched for the group's ids.
func (g *group) unsearched(h *storage.History) ledger.Position {
	from := h.End()
	for _, e := range g.entries {
		if e.plan.Len() > 0 {
			from = min(from, e.revalidate(h))
		}
	}
	return from
}

// searchFrom adds to the entries' hits every id that history has from a position on. It may shorten the group.
func (g *group) searchFrom(from ledger.Position, snap *snapshot) error {
	for _, e := range g.entries {
		g.search.plans = append(g.search.plans, e.searchedPlan)
	}
	comparable, err := g.machine.searchPlans(&g.search, snap, from, g.search.plans)
	if err == nil {
		// An entry may name an account that this same group opens. If the first entry does, the account does not count.
		g.dropFrom(max(comparable, 1))
	}
	return err
}

// dropFrom shortens the group. The entries that it drops will be searched again.
func (g *group) dropFrom(count int) {
	for _, e := range g.entries[count:] {
		e.forgetSearch()
	}
	g.entries = slices.Delete(g.entries, count, len(g.entries))
}

// listReceipts gives each operation its entry's hit, or else the zero receipt.
func (g *group) listReceipts() {
	if count := g.entries[len(g.entries)-1].to; cap(g.receipts) < count {
		g.receipts = make([]ledger.Receipt, count)
	} else {
		g.receipts = g.receipts[:count]
		clear(g.receipts)
	}
	for _, e := range g.entries {
		for _, found := range e.hits {
			g.receipts[e.from+found.op] = found.receipt
		}
	}
}

// contextOf returns the context of an entry that is about to be executed.
func (g *group) contextOf(e *plannedEntry) ledger.Context {
	s := g.state
	return ledger.Context{
		Position: s.history.Open().Span().End(), Time: e.Time, Endings: g.endings, EndedLegs: g.endedLegs, MayCut: e.newCut && s.mayCut(e.Time, e.Age),
		MaxAccounts: accountLimit(s.settings.MaxAccounts), MaxHolds: holdLimit(s.settings.MaxHolds), BoundsNets: true,
		RepeatsReferences: s.rules().RepeatsReferences, MarksLastingCuts: s.rules().MarksLastingCuts, Holds: s.rules().Holds,
		OrdersGuardedDeclines: s.rules().OrdersGuardedDeclines,
	}
}

// executeEach has run execute each entry, and ends the entry. It returns how many it has got through.
// The result of run is how many bytes count toward the next checkpoint, besides the entry's own.
//
// An entry on which a checkpoint falls is executed alone. It may have to wait for a thinning, and it changes the answers
// for later ids. The group also ends where a segment does, since retries within a group are read only from the open segment.
func (g *group) executeEach(run func(n int, e *plannedEntry) (extraBytes int)) (count int) {
	m, s := g.machine, g.state
	open := s.history.Open()
	for checkpointed := false; count < len(g.entries) && !checkpointed && open == s.history.Open(); count++ {
		e := &g.entries[count]
		checkpointed = s.checkpointDue(&e.groupEntry)
		if checkpointed && count > 0 {
			break
		}
		if extraBytes := run(count, e); !checkpointed {
			s.entryBytes += int64(extraBytes)
		}
		finish := s.release.At(versionAfter(e.Entry, s.applied.Roster.Version)).finish
		m.hashes = append(m.hashes, finish(s, &e.groupEntry, checkpointed))
		if !checkpointed && m.bookmarkWanted.Load() && m.bookmarkWanted.Swap(false) && s.accounts.Directory().Corruption() == nil {
			s.beginBookmark(m.settled.Load()) // a restart trusts the outcomes up to a bookmark
		}
		e.recycle()
	}
	m.prefetch.dropBefore(s.applied.Index + 1)
	return count
}

func (g *group) appendReceipts(out [][]ledger.Receipt, count int) [][]ledger.Receipt {
	for _, e := range g.entries[:count] {
		out = append(out, g.receipts[e.from:e.to:e.to])
	}
	g.receipts = nil // the caller has them now
	return out
}

func (g *group) release() {
	clear(g.entries)
	clear(g.endings)
	clear(g.endedLegs)
	g.entries, g.receipts = g.entries[:0], g.receipts[:0]
	g.search.release()
}
