package statemachine

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// OnDisk returns, in ascending order, the indexes of the ids whose look-up would read the disk.
// It looks only at memory, and its answer is only a hint.
func (m *Machine) OnDisk(ids []ledger.ScopedID) (indexes []int) {
	snap := m.snapshot.Load()
	if snap.history.FirstID() > snap.history.Last() {
		return nil
	}
	memory := searches.Get().(*search)
	defer searches.Put(memory)
	defer memory.release()
	memory.inMemory, memory.undecided = true, memory.undecided[:0]
	_ = m.findCandidates(memory, snap, snap.history.FirstID(), memory.seek(ids).keys) // the look-up reports any failure
	memory.inMemory = false
	for _, u := range memory.undecided {
		indexes = append(indexes, u.id)
	}
	for i := range memory.candidates {
		if c := &memory.candidates[i]; snap.history.OnlyOnDisk(c.position, 0) {
			indexes = append(indexes, c.id)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
