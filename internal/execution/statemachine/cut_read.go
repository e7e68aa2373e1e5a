package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

var (
	// ErrNoCut says that no cut with an id is kept: see [KeptCuts].
	ErrNoCut = errors.New("no cut with that id is kept")
	// ErrNeverCut and ErrCutGone are the cases of ErrNoCut in which the log can tell whether the id ever made a cut.
	ErrNeverCut = fmt.Errorf("%w, and none was made", ErrNoCut)
	ErrCutGone  = fmt.Errorf("%w, although one was made", ErrNoCut)
	// ErrCutPending says that a cut has been made, and will be readable once it is stored and a peer has confirmed it.
	ErrCutPending = errors.New("the cut is still being written: try again in a moment")
)

// accountBytes is how much of a page's size an account uses.
const accountBytes = 64

// ReadCut returns the page of a cut that begins after from holds and accounts. The page has up to about maxBytes, and
// has at least one hold or account if any is left. ReadCut reads only a checkpoint that a peer has confirmed.
func (m *Machine) ReadCut(id ledger.ID, from uint64, maxBytes int) (page ledger.CutPage, err error) {
	stored := m.store.Newest() // first, so that it is not ahead of the snapshot
	snap := m.snapshot.Load()
	c, err := m.findCut(snap, stored, id)
	if err != nil {
		return page, err
	}
	page = c.header()
	holds, accounts := stored.Contents.Table(c.holdsTable()), stored.Contents.Table(c.accountsTable())
	rows := holds.Rows() + accounts.Rows()
	next, room := int(min(from, uint64(rows))), max(maxBytes, 1)
	if next < holds.Rows() {
		err = m.readCutPart(holds, next, func(encoded []byte, first, _ int) (int, []byte, bool) {
			rest, ok := snap.accounts.CutHolds(encoded, next-first, func(hold ledger.Record) bool {
				room -= recordBytes + hold.VariableBytes()
				fits := room >= 0 || len(page.OpenHolds) == 0
				if fits {
					page.OpenHolds = append(page.OpenHolds, hold)
				}
				return fits
			})
			return len(page.OpenHolds), rest, ok
		})
		next += len(page.OpenHolds)
	}
	if row := next - holds.Rows(); err == nil && row >= 0 && next < rows && room > 0 {
		err = m.readCutPart(accounts, row, func(encoded []byte, first, end int) (taken int, rest []byte, ok bool) {
			page.Accounts, rest, ok = snap.accounts.CutAccounts(encoded, first, row-first, min(end-row, max(room/accountBytes, 1)))
			return len(page.Accounts), rest, ok
		})
		next += len(page.Accounts)
	}
	if next < rows {
		page.Next = uint64(next)
	}
	if err == nil && snap.corruption() != nil {
		err = storage.ErrDamaged
	}
	return page, err
}

func (c *cut) header() ledger.CutPage {
	return ledger.CutPage{Position: c.position, Digest: c.digest, PreviousPosition: c.previousPosition, PreviousDigest: c.previousDigest}
}

// OffsetInCut returns how many holds and accounts precede an account in a cut. For an account that was opened
// later, the offset is beyond the cut's end. The caller must have seen that the account exists.
func (m *Machine) OffsetInCut(id, account ledger.ID) (uint64, error) {
	stored := m.store.Newest()
	snap := m.snapshot.Load()
	c, err := m.findCut(snap, stored, id)
	if err != nil {
		return 0, err
	}
	ordinal := snap.accounts.Find(account)
	if ordinal == 0 {
		return 0, storage.ErrBusy // a repair has taken the state back
	}
	return uint64(stored.Contents.Table(c.holdsTable()).Rows()) + uint64(ordinal-1), nil
}

// findCut returns the latest cut with an id, as a checkpoint describes it. The checkpoint may be nil.
func (m *Machine) findCut(snap *snapshot, stored *storage.OpenCheckpoint, id ledger.ID) (*cut, error) {
	var at ledger.Position
	for _, c := range snap.cuts {
		if c.id == id {
			at = c.position
		}
	}
	switch {
	case snap.unloaded != nil:
		return nil, storage.ErrDamaged
	case at == 0:
		return nil, m.whyNoCut(snap, id)
	case stored == nil || stored.Last < at:
		return nil, ErrCutPending
	}
	var list cuts
	err := m.readCutPart(stored.Contents.Table(cutsTable), 0, func(row []byte, _, _ int) (int, []byte, bool) {
		list, _ = decodeCuts(row)
		return 1, nil, true
	})
	if i := slices.IndexFunc(list.kept, func(c *cut) bool { return c.position == at && c.id == id }); i >= 0 {
		return list.kept[i], nil
	}
	return nil, cmp.Or(err, storage.ErrDamaged)
}

// readCutPart passes decode some encoded rows of a table, which include a given row, and their range. decode returns
// how many rows it has taken from that row on, and the bytes after those.
func (m *Machine) readCutPart(table checkpoint.Table, row int, decode func(encoded []byte, first, end int) (taken int, rest []byte, ok bool)) error {
	first := 0
	for _, part := range table.Parts {
		if row >= first+part.Rows {
			first += part.Rows
			continue
		}
		from, found := m.cutCursors.take(part.Ref, row-first)
		if !found {
			encoded, err := m.store.Blobs().ReadAll(part.Ref)
			if err != nil {
				return storage.AsDamage(err)
			}
			from = newCutCursor(part.Ref, 0, encoded)
		}
		taken, rest, ok := decode(from.rest, first+from.row, first+part.Rows)
		next := newCutCursor(part.Ref, row-first+taken, rest) // before the check, so that no moment is uncovered
		if !ok || !from.intact() {
			break
		}
		m.cutCursors.put(next)
		return nil
	}
	return storage.ErrDamaged
}

// whyNoCut returns the case of [ErrNoCut] for an id that is not among a snapshot's cuts.
// A cut's body is only its id, so even a kept receipt shows whether it was a cut's.
func (m *Machine) whyNoCut(snap *snapshot, id ledger.ID) error {
	evicted := lastEvicted(snap.cuts)
	if evicted == 0 {
		return ErrNeverCut // every cut is still kept
	}
	uses, searched, err := m.lookup([]ledger.ScopedID{{ID: id}}, false, 0)
	switch {
	case err != nil:
		return err
	case uses[0] == nil && searched.spent.closes(id) && searched.spent.remembersEveryCut():
		return ErrNeverCut
	case uses[0] == nil:
		return ErrNoCut
	}
	receipt := uses[0].answer(&ledger.Op{Kind: ledger.Cut, ID: id})
	if receipt.Outcome == ledger.Applied && receipt.Position <= evicted {
		return ErrCutGone
	}
	return ErrNeverCut
}

// remembersEveryCut reports whether every cut still has a record or a kept receipt.
func (s *spentIDs) remembersEveryCut() bool { return s.dates.complete && !s.forgetsIDs() }
