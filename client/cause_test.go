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

// The replica refuses a batch for its first call. The second call is sent again, and ends in the queue after the replica has died.
func TestACallThatIsSentAgainForgetsTheRefusalOfAnother(t *testing.T) {
	doubtful := client.ID([]byte("a doubtful hold."))
	for cause, guilty := range map[string]client.Op{
		"admin": client.Amend{ID: client.NewID(), Account: client.ID{'a'}, DebitsBlocked: new(true)}.Op(),
		"clock": client.Resolve{ID: client.NewID(), Hold: doubtful, Action: client.Post}.Op(),
	} {
		t.Run(cause, func(t *testing.T) {
			inWorld(t, []float64{10}, func(w *world) {
				m := w.machines[0]
				m.kill()
				var certs string
				certs, m.credentials = apitest.Certificates(w.T, "test") // valid by the simulated clock
				m.InDoubt = [16]byte(doubtful)
				m.Set(apitest.Hung)
				m.start()
				config, err := client.LoadTLS(certs, "write")
				w.must(err)
				c := w.client(client.Options{TLS: config}) // not yet connected, so the calls share a batch
				refused := make(chan error, 1)
				c.SubmitAsync(time.Time{}, []client.Op{guilty}, func(_ []client.Receipt, err error) { refused <- err })
				time.AfterFunc(500*time.Millisecond, m.kill)
				_, err = c.Transfer(w.within(time.Second), payment())
				w.wantFailure(err, client.ErrUnknown, context.DeadlineExceeded)
				if refusal := <-refused; !strings.Contains(refusal.Error(), cause) || strings.Contains(err.Error(), cause) {
					w.Errorf("the first call got: %v\nthe sound call got: %v", refusal, err)
				}
			})
		})
	}
}

// The request carries only the short deadline, so its refusal says nothing about calls that have longer.
func TestACallThatWasCancelledUnsentMakesNoOtherCallFail(t *testing.T) {
	inWorld(t, []float64{10}, func(w *world) {
		m := w.machines[0]
		m.Set(apitest.Overloaded)
		c := w.client(client.Options{}) // not yet connected, so the calls share a batch
		hurried := make(chan error, 1)
		c.SubmitAsync(time.Now().Add(300*time.Millisecond), payments(300), func(_ []client.Receipt, err error) { hurried <- err })
		ctx, cancel := context.WithCancel(w.Context())
		time.AfterFunc(time.Millisecond, cancel)
		_, err := c.Transfer(ctx, payment())
		w.wantFailure(err, client.ErrRefused, context.Canceled)
		w.wantFailure(<-hurried, client.ErrOverloaded)

		m.Set(apitest.Healthy)
		var patient tally
		for range 50 {
			c.SubmitAsync(time.Time{}, payments(1), patient.count)
		}
		time.Sleep(time.Second)
		if answered := patient.answered.Load(); answered != 50 {
			w.Errorf("%d of 50 patient calls were answered", answered)
		}
	})
}
