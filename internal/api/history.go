package api

import (
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/history"
)

// A historyStep is a bounded part of a read of history. It reports whether the read is done, and how many records it has added.
type historyStep func(*history.View) (done bool, records int, _ error)

// inSteps runs a read of history to its end. Each step waits for a turn of its own, so a long read delays no other.
// After an error, a step may still be running, so the caller must not touch what the steps change.
func (s *Server) inSteps(ctx context.Context, t *tenant, step historyStep) error {
	for {
		done, err := inTurn(ctx, s.pages, t, messagePages, func() (done bool, records int, err error) {
			err = s.backend.ReadHistory(func(v *history.View) (err error) {
				done, records, err = step(v)
				return err
			})
			return done, records, err
		})
		if _, ok := errors.AsType[history.RangeError](err); ok {
			return invalidRead(err)
		}
		if done || err != nil {
			return err
		}
	}
}
