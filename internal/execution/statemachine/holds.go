package statemachine

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// The ledger knows the holds that are open. This file joins those with history, which knows how holds have ended.

var errLostHold = errors.New("the table of open holds in memory lacks a hold that has not ended")

// noteEndings notes how each of some holds has ended, if history retains that at or after a position.
func (g *group) noteEndings(snap *snapshot, from ledger.Position, notOpen []ledger.ScopedID) error {
	for holds := range slices.Chunk(notOpen, maxHeldRecords) {
		endings, err := g.machine.findEndings(&g.search.shares[0], snap, from, holds)
		if err != nil {
			return err
		}
		for i, ending := range endings {
			if ending == nil {
				continue
			}
			g.endings[holds[i]] = ending.Ending()
			if _, wanted := g.endedLegs[holds[i]]; wanted {
				g.endedLegs[holds[i]] = ending.HoldLegs
			}
		}
	}
	return nil
}

// findEndings returns the Resolve, Adjust or Expiry that has ended each hold, or nil if history retains none from a position on.
func (m *Machine) findEndings(memory *search, snap *snapshot, from ledger.Position, holds []ledger.ScopedID) ([]*ledger.Record, error) {
	if len(holds) == 0 {
		return nil, nil
	}
	keys, endings := make([][16]byte, len(holds)), make([]*ledger.Record, len(holds))
	for i, hold := range holds {
		keys[i] = ledger.EndingKey(hold)
	}
	memory.endings = true
	err := m.searchIndex(memory, snap, from, sought{keys, func(i int) ledger.Party { return holds[i].Party }}, func(i int, found *firstUse) {
		// An id that the cluster has forgotten may name a second hold.
		if found.Position >= snap.history.Oldest() && (endings[i] == nil || found.Position > endings[i].Position) {
			endings[i] = new(found.Record)
		}
	})
	memory.endings = false
	if err != nil {
		return nil, err
	}
	resolved := slices.DeleteFunc(slices.Clone(endings), func(r *ledger.Record) bool { return r == nil || r.Op.Kind != ledger.HoldEnd })
	return endings, m.readResolves(snap, resolved)
}

// readResolves replaces each [ledger.HoldEnd] by the record before it, which is in the same segment.
func (m *Machine) readResolves(snap *snapshot, records []*ledger.Record) error {
	errs := make([]error, len(records))
	readOne := func(_, i int) {
		var read recordList
		read, errs[i] = m.read(snap, nil, records[i].Position-1, 1, 0)
		if errs[i] != nil {
			return
		}
		read[0].Detach()
		if !read[0].Expand(snap.accounts) {
			errs[i] = errUnknownOrdinal
		}
		*records[i] = read[0].Record
	}
	if slices.ContainsFunc(records, func(r *ledger.Record) bool { return snap.history.OnlyOnDisk(r.Position, 0) }) {
		m.options.Scheduler.Parallel("reads of records", maxReaders, len(records), readOne)
		return worstOf(errs)
	}
	for i := range records { // waking other threads would take longer
		readOne(0, i)
	}
	return worstOf(errs)
}

// Holds is [Machine.Lookup] for holds. An open hold has its remainder. It also returns the record that has ended each hold, while that is retained.
func (m *Machine) Holds(ids []ledger.ScopedID) (holds, endings []*ledger.Record, at ledger.Position, err error) {
	var open []*ledger.Record // as of snap
	uses, snap, err := m.lookupIn(ids, true, 0, func() (snap *snapshot, _ []*ledger.Record, err error) {
		snap, open, err = m.snapshotWithHolds(ids)
		return snap, open, err
	})
	if err != nil {
		return nil, nil, 0, err
	}
	endings, err = m.findEndings(new(search), snap, snap.history.Oldest(), ids)
	if err != nil && m.expiredSince(snap, err) {
		return m.Holds(ids)
	} else if err != nil {
		return nil, nil, 0, err
	}
	holds = recordsOf(ids, uses, snap)
	for i, hold := range holds {
		if hold != nil && endings[i] != nil && endings[i].Position < hold.Position {
			endings[i] = nil // it ended an earlier hold, whose id the cluster has forgotten
		}
		// No peer confirms that a hold has no ending, so the table of open holds must agree.
		wasMade := hold != nil && hold.Op.IsHold() && hold.Outcome == ledger.Applied
		if wasMade && endings[i] == nil && open[i] == nil {
			snap.history.Corruption().Report(errLostHold)
		}
		if open[i] != nil {
			hold.Remainder = open[i].Remainder
		}
	}
	if snap.corruption() != nil {
		return nil, nil, 0, storage.ErrDamaged
	}
	return holds, endings, snap.history.Last(), nil
}

// snapshotWithHolds returns the latest snapshot, and the record of each id that is an open hold at the same moment.
func (m *Machine) snapshotWithHolds(ids []ledger.ScopedID) (*snapshot, []*ledger.Record, error) {
	var snap *snapshot
	open := make([]*ledger.Record, len(ids))
	m.readState(func() {
		if m.state.unloaded != nil {
			return
		}
		for i, id := range ids {
			open[i] = m.state.accounts.OpenHold(id)
		}
		snap = m.snapshot.Load()
	})
	if snap == nil {
		return nil, nil, storage.ErrDamaged
	}
	return snap, open, nil
}

// mayNeedOpenHolds reports whether some id may be that of an open hold whose record has expired, given what a search has found, if any has run.
func (s *snapshot) mayNeedOpenHolds(ids []ledger.ScopedID, found []*foundUse) bool {
	if s.openHolds == 0 || s.history.Oldest() == 1 {
		return false
	}
	expired := func(first *foundUse) bool { return first != nil && first.Position < s.history.Oldest() }
	return slices.ContainsFunc(found, expired) || slices.ContainsFunc(ids, func(id ledger.ScopedID) bool { return s.spent.mayHaveLost(id.ID) })
}
