package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/archiver"
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// A History reads a replica's past, on its disk and in its archive, without the loop. Every read is optimistic:
// it takes no lock, and fails if a repair of the state has overlapped it.
type History struct {
	machine      *statemachine.Machine
	divergence   *integrity.Divergence
	lists        *postings.Index
	archiver     *archiver.Archiver
	scheduler    work.Scheduler
	logAge       *logAge
	archiveCache archiveCache
}

// History returns the reader of this replica's past. Any goroutine may call it.
func (r *Replica) History() *History { return &r.history }

// ConfirmedPosition returns the last position whose record a second replica is known to have
// computed too, by its state hash or by a checkpoint. The position may go back after a rollback or
// an install. Any goroutine may call ConfirmedPosition.
func (h *History) ConfirmedPosition() ledger.Position {
	return h.divergence.ConfirmedPosition()
}

// Records is [statemachine.Machine.Records] for readers of the log. A reader feeds other systems and
// never reads a position again, so its log ends at [History.ConfirmedPosition].
//
// Records returns [ErrNotReady] if a repair of the state overlaps the call. It may read the disk, so
// it must be called from outside the loop.
func (h *History) Records(from ledger.Position, maxBytes int) ([]ledger.Record, error) {
	epoch := h.divergence.Epoch().Current()
	from, last := max(from, 1), h.ConfirmedPosition()
	var records []ledger.Record
	var err error
	if from <= last {
		records, err = h.machine.RecordsThrough(from, last, maxBytes)
	}
	if !h.divergence.Epoch().SoundSince(epoch) {
		return nil, ErrNotReady
	}
	return records, err
}

// RecordsOf is [History.Records] for the selected records, among up to count positions.
// It also returns the first position that it has not covered.
func (h *History) RecordsOf(selection ledger.Selection, from ledger.Position, count, maxBytes int) ([]ledger.Record, ledger.Position, error) {
	epoch := h.divergence.Epoch().Current()
	last := min(h.ConfirmedPosition(), from+ledger.Position(count)-1)
	if from > last {
		return nil, from, nil
	}
	records, next, err := h.machine.RecordsOf(selection, from, last, maxBytes)
	if !h.divergence.Epoch().SoundSince(epoch) {
		return nil, from, ErrNotReady
	}
	return records, next, err
}

// ReadCut is [statemachine.Machine.ReadCut]. It reads the disk, so it must be called from outside the loop.
func (h *History) ReadCut(id ledger.ID, from uint64, maxBytes int) (ledger.CutPage, error) {
	epoch := h.divergence.Epoch().Current()
	page, err := h.machine.ReadCut(id, from, maxBytes)
	if !h.divergence.Epoch().SoundSince(epoch) {
		return ledger.CutPage{}, ErrNotReady
	}
	return page, err
}

// RetentionImpact is [statemachine.Machine.RetentionImpact] as of now. It may read the disk, so it
// must be called from outside the loop.
func (h *History) RetentionImpact(next statemachine.Settings) statemachine.RetentionImpact {
	epoch := h.divergence.Epoch().Current()
	impact := h.machine.RetentionImpact(next, h.logAge.load())
	if !h.divergence.Epoch().SoundSince(epoch) {
		impact.Shortens = true // a store that was rolled back shows too little history, so ask the operator
	}
	return impact
}
