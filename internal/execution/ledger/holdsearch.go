package ledger

import (
	"cmp"
	"math/bits"
	"slices"
)

// This file finds the open holds that name an account. They have no index, which would cost every hold memory and time.

// An accountSignature is a Bloom filter of one word over the accounts of a hold, as in a signature file. With two
// accounts, about one hold in 250 passes for an account that it does not name.
type accountSignature uint32

func signatureOf(o Ordinal) accountSignature {
	hash := mix(uint64(o))
	return 1<<(hash>>59) | 1<<(hash>>54&31) | 1<<(hash>>49&31) | 1<<(hash>>44&31)
}

func signatureOfLegs(legs []shortLeg) (s accountSignature) {
	for i := 0; i < len(legs) && ^s != 0; i++ {
		s |= signatureOf(legs[i].Debit) | signatureOf(legs[i].Credit)
	}
	return s
}

// A MadeHold is a hold, and the position of the record that made it.
type MadeHold struct {
	ScopedID
	Position Position
}

// HoldsNaming returns how many open holds have a binding leg that names an account.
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

// ScanHolds returns up to count of the open holds that name an account and were made before a position, newest first.
// naming is [Accounts.HoldsNaming] as of the snapshot. The scan stops once it has met so many holds, and memory is corrupt if it meets fewer.
func (s *Snapshot) ScanHolds(o Ordinal, naming int, before Position, count int) (found []MadeHold) {
	newest := func() []MadeHold {
		slices.SortFunc(found, func(x, y MadeHold) int { return cmp.Compare(y.Position, x.Position) })
		return found[:min(len(found), count)]
	}
	wanted, scan := signatureOf(o), new(holdScan)
	var candidates []slot
	for group := 0; group < len(s.holdOrder.groups) && naming > 0; group++ {
		candidates = s.holdOrder.groups[group].appendMatching(candidates[:0], wanted)
		for _, first := range candidates {
			made, names := scan.read(s, first, o)
			if names {
				naming--
			}
			if names && made.Position < before {
				found = append(found, made)
			}
		}
		if len(found) > 2*count {
			found = newest()
		}
	}
	if naming != 0 {
		s.reportCorruption()
	}
	return newest()
}

// appendMatching appends the first cells of the open holds that have all the bits of a signature.
func (g *holdGroup) appendMatching(cells []slot, wanted accountSignature) []slot {
	listed := g.listed
	for i := range g.entries {
		if e := &g.entries[i]; e.names&wanted == wanted && g.open>>bits.TrailingZeros64(listed)&1 != 0 {
			cells = append(cells, e.first)
		}
		listed &= listed - 1
	}
	return cells
}

// A holdScan is the working memory of [Snapshot.ScanHolds].
type holdScan struct {
	row    []byte
	record StoredRecord
	netting
}

// read decodes the hold that begins in a cell, and reports whether a binding leg names an account.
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
