package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestAnErrorNeverHasTheCauseOfAnotherCall(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		c, _ := paid(w)
		mistaken := payment()
		mistaken.After = new(uint64(1000))
		_, err := c.Transfer(w.Context(), mistaken)
		w.wantFailure(err, client.ErrWrongLog)

		w.machines[0].Set(apitest.Hung)
		_, err = c.Transfer(w.within(20*time.Millisecond), payment())
		w.wantFailure(err, context.DeadlineExceeded)
		if errors.Is(err, client.ErrWrongLog) {
			w.Errorf("a sound call got: %v", err)
		}
	})
}

func TestACallThatEndsBetweenAttemptsTellsItsOwnLastFailure(t *testing.T) {
	inWorld(t, []float64{0}, func(w *world) {
		c, _ := paid(w)
		w.machines[0].Set(apitest.LosesOutcomes)
		_, err := c.Transfer(w.within(50*time.Millisecond), payment())
		w.wantFailure(err, client.ErrUnknown, context.DeadlineExceeded)
		if !strings.Contains(err.Error(), w.machines[0].address) {
			w.Errorf("the error does not say what the replica answered: %v", err)
		}
	})
}
