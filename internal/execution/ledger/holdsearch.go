package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// This file finds the open holds that name an account. They have no index, which would cost every hold memory and time.

// A MadeHold is a hold, and the position of the record that made it.
type MadeHold struct {
	ScopedID
	Position Position
}

// HoldsNaming returns how many open holds have a remaining leg that names an account.
func (a *Accounts) HoldsNaming(o Ordinal) int {
	if !a.directory.has(o) {
		return 0
	}
	return int(a.standingOf(o).holds)
}

// KeepOpen removes from a list the holds that [Accounts.HoldsNaming] does not count.
func (a *Accounts) KeepOpen(holds []MadeHold, o Ordinal) []MadeHold {
	var row []byte
	var legs []shortLeg
	var h openHold
	var r StoredRecord
	return slices.DeleteFunc(holds, func(made MadeHold) bool {
		legs = legs[:0]
		if !a.findHold(&h, made.name(), &row, &legs) {
			return true
		}
		_, decoded := decodeHold(h.row, &r)
		return !decoded || r.Position != made.Position || !anyLegNames(legs, o)
	})
}

func anyLegNames(legs []shortLeg, o Ordinal) bool {
	return slices.ContainsFunc(legs, func(leg shortLeg) bool { return leg.Debit == o || leg.Credit == o })
}

// SnapshotOfHolds is a [Accounts.Snapshot] from which no balance may be read.
func (a *Accounts) SnapshotOfHolds() *Snapshot {
	a.reclaim()
	a.mergeReleasedScans()
	s := &Snapshot{Directory: a.directory}
	a.snapshots = append(a.snapshots, s)
	return a.withHolds(s)
}

// mergeReleasedScans gives what each finished scan would free to the snapshot before it. Readers
// may scan thousands of times during one checkpoint, and execution walks the list of snapshots.
func (a *Accounts) mergeReleasedScans() {
	for i := len(a.snapshots) - 1; i > 0; i-- {
		if s, older := a.snapshots[i], a.snapshots[i-1]; s.preserved == nil && s.released.Load() {
			older.replaced, older.freedCells = append(older.replaced, s.replaced...), append(older.freedCells, s.freedCells...)
			a.snapshots = slices.Delete(a.snapshots, i, i+1)
		}
	}
}

// ScanHolds reads every open hold. It returns up to count of those that name an account and were made before a position, newest first.
func (s *Snapshot) ScanHolds(o Ordinal, before Position, count int) (found []MadeHold) {
	newest := func() []MadeHold {
		slices.SortFunc(found, func(x, y MadeHold) int { return cmp.Compare(y.Position, x.Position) })
		return found[:min(len(found), count)]
	}
	ordinal, scan := s.FilterFor(o).encoded, new(holdScan)
	var entries, ahead []holdEntry
	for group := 0; group <= len(s.holdOrder.groups); group++ {
		entries, ahead = ahead, s.warmGroup(entries[:0], group)
		for _, e := range entries {
			if c := s.holds.cells.at(e.first); c.more != 0 || bytes.Contains(c.data[min(c.idAt(), len(c.data)):], ordinal) {
				if made, names := scan.read(s, e.first, o); names && made.Position < before {
					found = append(found, made)
				}
			}
		}
		if len(found) > 2*count {
			found = newest()
		}
	}
	return newest()
}

// warmGroup appends the open holds of a group, which need not exist, and begins to load their first cells.
func (s *Snapshot) warmGroup(entries []holdEntry, group int) []holdEntry {
	if group >= len(s.holdOrder.groups) {
		return entries
	}
	lines := make([]cacheline.Address, 0, 2*groupHolds)
	entries = s.holdOrder.groups[group].appendOpen(entries)
	for _, e := range entries {
		if !s.holds.cells.has(e.first) {
			s.reportCorruption()
			return nil
		}
		lines = s.holds.appendLines(lines, e.first)
	}
	cacheline.Prefetch(lines)
	return entries
}

// A holdScan is the working memory of [Snapshot.ScanHolds].
type holdScan struct {
	row    []byte
	record StoredRecord
	netting
}

// read decodes the hold that begins in a cell, and reports whether a remaining leg names an account.
func (w *holdScan) read(s *Snapshot, first slot, o Ordinal) (_ MadeHold, names bool) {
	w.row = s.holds.appendRow(w.row[:0], first)
	h, ok := decodeHold(w.row, &w.record)
	if !ok {
		s.reportCorruption()
		return MadeHold{}, false
	}
	w.sumHold(&w.record)
	return MadeHold{h.id, w.record.Position}, anyLegNames(w.legs, o)
}
