package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// ErrCutNotArchived says that the archive lacks some of the history from which a cut is computed.
var ErrCutNotArchived = errors.New("the archive does not have all the history of that cut")

// IsInconsistent reports whether an error says that intact objects contradict each other or the ledger's rules.
func IsInconsistent(err error) bool { return errors.Is(err, errInconsistent) }

// RebuildCut makes the cut with an id and a position again, by executing the archive's history from a snapshot before the previous cut.
// It returns the cut's header. visit may be called twice, and its last call has the accounts as they were at the cut.
func (v Inventory) RebuildCut(ctx context.Context, scratch *blob.Store, id ledger.ID, at order.Position, visit func(*ledger.Accounts), reached func(order.Position)) (header ledger.CutPage, err error) {
	// Only a first pass shows where the previous cut is. It is short, and is the only one if its snapshot is early enough.
	for before := at; ; before = header.PreviousPosition + 1 {
		header = ledger.CutPage{}
		w := verifier{Inventory: v, scratch: scratch, read: map[string]bool{}, blobAt: map[order.Position]blob.Ref{}}
		w.onCut = func(madeID ledger.ID, made ledger.CutPage, accounts *ledger.Accounts) {
			if made.Position == at && madeID == id {
				header = made
				visit(accounts)
			}
		}
		if err := w.replayRange(ctx, before, at, reached); err != nil {
			return ledger.CutPage{}, err
		}
		if header.Position == 0 {
			return header, fmt.Errorf("%w: positions %d to %d are needed, and the archive ends at %d", ErrCutNotArchived, w.Skipped+1, at, v.End())
		}
		if header.PreviousPosition == 0 || header.PreviousPosition >= w.Skipped {
			return header, nil
		}
	}
}

// replayRange executes history through a position, from the last snapshot before another position, or else from the empty log.
func (w *verifier) replayRange(ctx context.Context, before, through order.Position, reached func(order.Position)) (err error) {
	if err := w.judgeByNewestSnapshot(ctx); err != nil {
		return err
	}
	if w.Inherited, err = w.Inheritances(ctx); err != nil {
		return err
	}
	if w.replay, err = w.Load(ctx, w.scratch, &checkpoint.Manifest{Oldest: 1}); err != nil {
		return err
	}
	steps := slices.DeleteFunc(w.skipTo(before, w.steps()), func(s step) bool {
		return s.segment == nil && s.through >= before || s.segment != nil && s.segment.First > through
	})
	if err := w.walk(ctx, steps, func(p order.Position, _ *Report) { reached(p) }); err != nil {
		return err
	}
	return errors.Join(w.Problems...)
}
