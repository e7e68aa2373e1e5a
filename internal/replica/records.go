package replica

import "github.com/ledgerlog/ledgerlog/internal/execution/ledger"

// ConfirmedPosition returns the last position whose record a second replica is known to have
// computed too, by its state hash or by a checkpoint. The position may go back after a rollback or
// an install. Any goroutine may call ConfirmedPosition.
func (r *Replica) ConfirmedPosition() ledger.Position {
	return r.divergence.ConfirmedPosition()
}

// Records is [statemachine.Machine.Records] for readers of the log. A reader feeds other systems and
// never reads a position again, so its log ends at [Replica.ConfirmedPosition].
//
// Records returns [ErrNotReady] if a repair of the state overlaps the call. It may read the disk, so
// it must be called from outside the loop.
func (r *Replica) Records(from ledger.Position, maxBytes int) ([]ledger.Record, error) {
	epoch := r.divergence.Epoch().Current()
	from, last := max(from, 1), r.ConfirmedPosition()
	var records []ledger.Record
	var err error
	if from <= last {
		records, err = r.machine.RecordsThrough(from, last, maxBytes)
	}
	if !r.divergence.Epoch().SoundSince(epoch) {
		return nil, ErrNotReady
	}
	return records, err
}

// RecordsOf is [Replica.Records] for the selected records, among up to count positions.
// It also returns the first position that it has not covered.
func (r *Replica) RecordsOf(selection ledger.Selection, from ledger.Position, count, maxBytes int) ([]ledger.Record, ledger.Position, error) {
	epoch := r.divergence.Epoch().Current()
	last := min(r.ConfirmedPosition(), from+ledger.Position(count)-1)
	if from > last {
		return nil, from, nil
	}
	records, next, err := r.machine.RecordsOf(selection, from, last, maxBytes)
	if !r.divergence.Epoch().SoundSince(epoch) {
		return nil, from, ErrNotReady
	}
	return records, next, err
}

// ReadCut is [statemachine.Machine.ReadCut]. It reads the disk, so it must be called from outside the loop.
func (r *Replica) ReadCut(id ledger.ID, from uint64, maxBytes int) (ledger.CutPage, error) {
	epoch := r.divergence.Epoch().Current()
	page, err := r.machine.ReadCut(id, from, maxBytes)
	if !r.divergence.Epoch().SoundSince(epoch) {
		return ledger.CutPage{}, ErrNotReady
	}
	return page, err
}
