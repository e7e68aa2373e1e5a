package statemachine

import (
	"cmp"
	"fmt"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// checkContinuedBy returns [storage.ErrReplaced] if a later history lacks the entry that made this machine's
// last record. The store compares only committed checkpoints, and an install would also delete what came after.
//
// The entry is sought by its time, which every record has. A position would not do, because a replica with
// corrupt memory can have the right entries at the wrong positions.
func (m *Machine) checkContinuedBy(later *snapshot) error {
	own := m.snapshot.Load()
	last, oldest := own.history.Last(), later.history.Oldest()
	if last < max(own.history.Oldest(), oldest) {
		return nil // retention has left nothing to compare
	}
	wanted, err := m.timeAt(own, last)
	if !storage.IsFatal(err) && err != nil {
		return nil // the install may be the repair of this very record
	} else if err != nil {
		return err
	}
	if found, err := m.hasRecordAt(later, wanted); err != nil || found {
		return err
	}
	return fmt.Errorf("%w: the cluster's checkpoint lacks this disk's record at position %d", storage.ErrReplaced, last)
}

// hasRecordAt reports whether a history retains a record with the given time.
func (m *Machine) hasRecordAt(snap *snapshot, wanted int64) (found bool, err error) {
	oldest := snap.history.Oldest()
	_, found = sort.Find(int(snap.history.End()-oldest), func(i int) int {
		time, readErr := m.timeAt(snap, oldest+ledger.Position(i))
		err = cmp.Or(err, readErr)
		return cmp.Compare(wanted, time)
	})
	return found, err
}

// timeAt returns the time of the record at a retained position.
func (m *Machine) timeAt(snap *snapshot, p ledger.Position) (int64, error) {
	records, err := m.read(snap, nil, p, 1, 0)
	if err != nil {
		return 0, err
	}
	return records[0].Time, nil
}
