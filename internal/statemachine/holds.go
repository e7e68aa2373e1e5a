package statemachine

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// The ledger knows the holds that are open. This file joins those with history, which knows how holds have ended.

// minExpiryBytes is about how many bytes of expiries any entry may write: some 500 holds of one leg, which take
// under a millisecond. An entry may also write as many as it has itself, so expiry keeps up with any load.
const minExpiryBytes = 16 << 10

// expireHolds begins an entry of operations with the expiries that are due at its time.
func (s *replicatedState) expireHolds(out *results, c *ledger.Context, bodyBytes int) {
	for len(out.endings)*ledger.MinRecordBytes+len(out.details) < minExpiryBytes+bodyBytes {
		op, due := s.accounts.DueExpiry(c.Time)
		if !due || !s.expireHold(out, c, op) {
			return
		}
	}
}

// expireResolvedHolds follows expireHolds with the overdue holds that an entry's new resolves name, however many other
// expiries are waiting. So a resolve is told that its hold has expired only once the money is free.
func (s *replicatedState) expireResolvedHolds(out *results, c *ledger.Context, g *group, l *lookups, e *groupEntry) {
	from, _ := slices.BinarySearch(g.resolves, e.from)
	to, _ := slices.BinarySearch(g.resolves, e.to)
	for _, i := range g.resolves[from:to] {
		if l.receipts[i].Outcome != 0 || int(l.firstCopy[i]) != i {
			continue
		}
		if hold := g.ops[i].Resolve().Hold; s.accounts.IsOverdue(hold, c.Time) {
			s.expireHold(out, c, ledger.Op{Kind: ledger.Expiry, ID: hold})
		}
	}
}

// expireHold executes an expiry that is due. It reports false if memory is corrupt.
func (s *replicatedState) expireHold(out *results, c *ledger.Context, op ledger.Op) bool {
	s.accounts.Decide(&s.decision, &op, nil, c)
	if s.decision.Outcome != ledger.Applied {
		s.history.Corruption().Report(errLostHold)
		return false
	}
	s.accounts.Apply(&s.decision)
	out.details = s.decision.AppendDetails(out.details)
	out.addEnding(op, ledger.HoldExpired, c)
	c.Position++
	return true
}

var errLostHold = errors.New("the table of open holds in memory lacks a hold that has not ended")

// addEnding lists the record that ends a hold. The id index will have that record only after the group,
// so the group's later operations learn of the ending from the context.
func (r *results) addEnding(op ledger.Op, ending ledger.Outcome, c *ledger.Context) {
	r.add(^len(r.endings))
	r.endings = append(r.endings, op)
	c.Endings[op.ID] = ending
}

// lookUpHolds is the last step of deduplication. Unlike the others, it needs the open holds as they are directly before the group.
func (m *Machine) lookUpHolds(l *lookups, g *group, snap *snapshot, accounts *ledger.Accounts) error {
	if accounts.OpenHolds() > 0 {
		l.answerFromOpenHolds(g, accounts, &snap.spent)
	}
	l.lookahead.Reset()
	for i := range g.ops {
		accounts.List(&l.lookahead, &g.ops[i], g.named[i])
	}
	var notOpen []ledger.ID
	accounts.FindHolds(&l.lookahead, func(op int, hold ledger.ID) {
		if l.receipts[op].Outcome == 0 {
			notOpen = append(notOpen, hold)
		}
	})
	return m.noteEndings(l.endings, &l.searches[0], snap, snap.history.Oldest(), notOpen)
}

// noteEndings notes how each of some holds has ended, if history retains that at or after a position.
func (m *Machine) noteEndings(noted map[ledger.ID]ledger.Outcome, memory *search, snap *snapshot, from ledger.Position, notOpen []ledger.ID) error {
	for holds := range slices.Chunk(notOpen, maxHeldRecords) {
		endings, err := m.findEndings(memory, snap, from, holds)
		if err != nil {
			return err
		}
		for i, ending := range endings {
			if ending != nil {
				noted[holds[i]] = ending.Op.Ending()
			}
		}
	}
	return nil
}

// answerFromOpenHolds makes an open hold's id outlive retention: the hold's own record answers where history has nothing left.
//
// What counts is whether the hold is open at the start of an operation's entry. That is known only
// for the first entry, so the group ends before a later entry that has such an operation.
func (l *lookups) answerFromOpenHolds(g *group, accounts *ledger.Accounts, spent *spentIDs) {
	for i := range g.ops {
		receipt := &l.receipts[i]
		if receipt.Position != 0 || !spent.mayHaveLost(g.ops[i].ID) || !accounts.IsOpenHold(g.ops[i].ID) {
			continue
		}
		if i >= g.entries[0].to {
			for len(g.ops) > i {
				g.dropLast()
			}
			return
		}
		if hold := accounts.OpenHold(g.ops[i].ID); hold != nil {
			if answer := receiptForUsedID(receiptOf(hold), g.expanded(i).Equal(&hold.Op)); answer.Duplicate || receipt.Outcome == 0 {
				*receipt = answer
			}
		}
	}
}

// findEndings returns the Resolve or the Expiry that has ended each hold, or nil if history retains none from a position on.
func (m *Machine) findEndings(memory *search, snap *snapshot, from ledger.Position, holds []ledger.ID) ([]*ledger.Record, error) {
	if len(holds) == 0 {
		return nil, nil
	}
	keys, endings := make([][16]byte, len(holds)), make([]*ledger.Record, len(holds))
	for i, hold := range holds {
		keys[i] = ledger.EndingKey(hold)
	}
	memory.endings = true
	err := m.searchIndex(memory, snap, from, keys, func(i int, found *firstUse) {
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
	if len(records) > 0 {
		m.options.Scheduler.Parallel("reads of records", maxReaders, len(records), readOne)
	}
	return worstOf(errs)
}

// Holds is [Machine.Lookup] for holds. It also returns the Resolve or the Expiry that has ended each hold, while that is retained.
func (m *Machine) Holds(ids []ledger.ID) (holds, endings []*ledger.Record, at ledger.Position, err error) {
	before, open, err := m.snapshotWithHolds(ids)
	if err != nil {
		return nil, nil, 0, err
	}
	uses, snap, err := m.lookup(ids, true)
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
		wasMade := hold != nil && hold.Op.IsHold() && hold.Outcome == ledger.Applied && hold.Position <= before.history.Last()
		if wasMade && endings[i] == nil && open[i] == nil {
			before.history.Corruption().Report(errLostHold)
		}
	}
	if before.corruption() != nil || snap.corruption() != nil {
		return nil, nil, 0, storage.ErrDamaged
	}
	return holds, endings, snap.history.Last(), nil
}

// snapshotWithHolds returns the latest snapshot, and the record of each id that is an open hold at the same moment.
func (m *Machine) snapshotWithHolds(ids []ledger.ID) (*snapshot, []*ledger.Record, error) {
	m.executing.RLock()
	defer m.executing.RUnlock()
	if m.state.unloaded != nil {
		return nil, nil, storage.ErrDamaged
	}
	open := make([]*ledger.Record, len(ids))
	for i, id := range ids {
		open[i] = m.state.accounts.OpenHold(id)
	}
	return m.snapshot.Load(), open, nil
}

// snapshotWithOldHolds is [Machine.snapshotWithHolds], but takes no lock and returns no records if no open hold can have outlived its record.
func (m *Machine) snapshotWithOldHolds(ids []ledger.ID) (*snapshot, []*ledger.Record, error) {
	if snap := m.snapshot.Load(); snap.openHolds == 0 || snap.history.Oldest() == 1 {
		return snap, nil, nil
	}
	return m.snapshotWithHolds(ids)
}
