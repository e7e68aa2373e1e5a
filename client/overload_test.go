package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// overload has a refusal reach a caller, and waits until the client tries the cluster again.
func (w *world) overload(c *client.Client) {
	w.machines[0].Set(apitest.Overloaded)
	_, err := c.Transfer(w.Context(), payment())
	w.wantFailure(err, client.ErrOverloaded)
	time.Sleep(300 * time.Millisecond)
}

func TestTheConcurrencyLimitTakesCallsAgainAsSoonAsOneEnds(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		m.Set(apitest.Overloaded)
		_, err := c.Transfer(w.Context(), payment())
		w.wantFailure(err, client.ErrOverloaded)
		m.Set(apitest.Healthy)
		for range 3 {
			var refused bool
			for !refused {
				c.SubmitAsync(time.Time{}, []client.Op{payment().Op()}, func(_ []client.Receipt, err error) {
					if errors.Is(err, client.ErrOverloaded) {
						refused = true
					}
				})
			}
			time.Sleep(10 * time.Millisecond)
			_, err = c.Transfer(w.Context(), payment())
			w.must(err)
		}
	})
}

// backlog has answers take 400 ms for a while.
func (w *world) backlog(c *client.Client) {
	_, err := c.Transfer(w.Context(), payment())
	w.must(err)
	for range 4 {
		w.machines[0].Set(apitest.Hung)
		time.AfterFunc(400*time.Millisecond, func() { w.machines[0].Set(apitest.Healthy) })
		_, err = c.Transfer(w.Context(), payment())
		w.must(err)
	}
}

func TestUnderOverloadABatchInDoubtDoesNotWaitForTheBacklog(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		w.backlog(c)
		w.overload(c)
		m.Set(apitest.LosesOutcomes)
		time.AfterFunc(10*time.Millisecond, func() { m.Set(apitest.Overloaded) })
		time.AfterFunc(450*time.Millisecond, func() { m.Set(apitest.Healthy) })
		began := time.Now()
		_, err := c.Transfer(w.Context(), payment())
		w.must(err)
		if time.Since(began) > 650*time.Millisecond {
			w.Errorf("it took %v", time.Since(began))
		}
	})
}

func payments(count int) []client.Op {
	ops := make([]client.Op, count)
	for i := range ops {
		ops[i] = payment().Op()
	}
	return ops
}

// Each overload here ends before the first retry is due, so a call succeeds if and only if
// it is retried.
func TestARefusedBatchIsRetriedOnlyIfTheBudgetCanPay(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		submitInBriefOverload := func(count int) error {
			time.Sleep(2 * time.Second) // for the client to forget the last overload
			m.Set(apitest.Overloaded)
			time.AfterFunc(m.roundTrip, func() { m.Set(apitest.Healthy) })
			_, err := c.Submit(w.Context(), payments(count))
			return err
		}
		// A new client may retry 256 operations.
		w.must(submitInBriefOverload(200))
		w.wantFailure(submitInBriefOverload(200), client.ErrRefused, client.ErrOverloaded)

		// Ten answered operations earn one more retry.
		_, err := c.Submit(w.Context(), payments(2000))
		w.must(err)
		w.must(submitInBriefOverload(200))
	})
}

func TestOnlyUnderOverloadIsALargeBatchSentBeforeItHasItsShare(t *testing.T) {
	for _, overloaded := range []bool{false, true} {
		inWorld(t, alone, func(w *world) {
			c, m := w.connected(client.Options{}), w.machines[0]
			if overloaded {
				w.overload(c)
			}
			m.Set(apitest.Hung)
			isSentAtOnce := func(count int) bool {
				_, before := m.Seen()
				c.SubmitAsync(time.Time{}, payments(count), func([]client.Receipt, error) {})
				time.Sleep(2 * time.Millisecond)
				_, after := m.Seen()
				return after > before
			}
			for range 8 {
				if !isSentAtOnce(1000) {
					w.Fatal("a batch waited though few requests were in flight")
				}
			}
			// The next batch's share of what is in flight is 1,000 operations.
			if isSentAtOnce(255) {
				w.Errorf("overloaded=%v: a batch of 255 did not wait", overloaded)
			}
			if sent := isSentAtOnce(1); sent != overloaded {
				w.Errorf("overloaded=%v: a batch of 256 was sent=%v", overloaded, sent)
			}
		})
	}
}

func TestARequestCarriesTheTimeThatItsCallerHasLeft(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		_, err := c.Transfer(w.within(700*time.Millisecond), payment())
		w.must(err)
		if timeout := w.machines[0].LastWrite().Timeout; timeout != 700*time.Millisecond {
			w.Errorf("the replica was told %v", timeout)
		}
	})
}

func TestAClientLeavesAReplicaOnlyIfOthersHaveRoom(t *testing.T) {
	for mode, leaves := range map[apitest.Mode]bool{apitest.Overloaded: false, apitest.OverloadedHere: true} {
		inWorld(t, []float64{1, 2}, func(w *world) {
			c := w.connected(client.Options{InOrder: true})
			w.machines[0].Set(mode)
			_, err := c.Transfer(w.Context(), payment())
			if left := c.Address() != w.machines[0].address; left != leaves || (err == nil) != leaves {
				w.Errorf("mode %d: the client is at %s, and its call ended with %v", mode, c.Address(), err)
			}
		})
	}
}

func TestAClientSendsAWriteAgainForAsLongAsItIsPartlyDone(t *testing.T) {
	inWorld(t, []float64{1, 2}, func(w *world) {
		c, m := w.connected(client.Options{InOrder: true}), w.machines[0]
		m.Set(apitest.SlowLookups)
		time.AfterFunc(5*time.Second, func() { m.Set(apitest.Healthy) })
		if _, err := c.Transfer(w.Context(), payment()); err != nil || c.Address() != m.address {
			w.Errorf("the client is at %s, and its call ended with %v", c.Address(), err)
		}
	})
}

// With no pause, simulated time would never advance here.
func TestCallersThatResendAtOnceDoNotSpin(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		m.Set(apitest.Overloaded)
		time.AfterFunc(2*time.Second, func() { m.Set(apitest.Healthy) })
		began := time.Now()
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() {
				transfer := payment()
				for _, err := c.Transfer(w.Context(), transfer); err != nil; {
					_, err = c.Transfer(w.Context(), transfer)
				}
			})
		}
		callers.Wait()
		if took := time.Since(began); took > 3*time.Second {
			w.Errorf("all were served only after %v", took)
		}
	})
}

func TestARefusalForAShortDeadlineHoldsBackOnlyCallsAsShort(t *testing.T) {
	for _, short := range []time.Duration{4 * time.Millisecond, 300 * time.Millisecond} {
		inWorld(t, alone, func(w *world) {
			c, m := w.connected(client.Options{}), w.machines[0]
			m.Set(apitest.Overloaded)
			_, err := c.Submit(w.within(short), payments(300))
			w.wantFailure(err, client.ErrOverloaded)
			m.Set(apitest.Healthy)
			var patient, hurried tally
			for range 50 {
				c.SubmitAsync(time.Time{}, payments(1), patient.count)
				c.SubmitAsync(time.Now().Add(short), payments(1), hurried.count)
			}
			time.Sleep(time.Second)
			if patient.answered.Load() != 50 || hurried.refused.Load() != 50 {
				w.Errorf("%d patient calls were answered, and %d hurried ones refused", patient.answered.Load(), hurried.refused.Load())
			}
		})
	}
}

func TestCallersWithTooLittleTimeDoNotSpin(t *testing.T) {
	inWorld(t, []float64{40}, func(w *world) {
		c := w.connected(client.Options{})
		w.stream(c, time.Millisecond)
		c.SubmitAsync(time.Time{}, payments(1), func([]client.Receipt, error) {})
		began := time.Now()
		_, err := c.Transfer(w.within(30*time.Millisecond), payment())
		w.wantFailure(err, client.ErrRefused, client.ErrOverloaded)
		if time.Since(began) == 0 {
			w.Error("the refusal came at once")
		}
	})
}

func TestALinkThatOpensDuringAnOverloadDoesNotRefuseCallsAfterIt(t *testing.T) {
	inWorld(t, []float64{1, 1}, func(w *world) {
		c, next := w.connected(client.Options{InOrder: true}), w.machines[1]
		w.stream(c, time.Millisecond)
		w.machines[0].kill()
		hang(next)
		time.AfterFunc(500*time.Millisecond, func() { next.Set(apitest.Healthy) })
		w.stream(c, time.Millisecond)
		var ends tally
		for range 10 {
			c.SubmitAsync(time.Now().Add(500*time.Millisecond), payments(1), ends.count)
		}
		time.Sleep(time.Second)
		if ends.answered.Load() != 10 {
			w.Errorf("%d of 10 calls were refused", ends.refused.Load())
		}
	})
}

// A caller whose calls all expire in the queue would otherwise never get ahead of its deadlines.
func TestOnceACallHasExpiredUnsentHopelessCallsAreRefusedAtOnce(t *testing.T) {
	inWorld(t, []float64{10, 10}, func(w *world) {
		c := w.connected(client.Options{InOrder: true})
		w.stream(c, time.Millisecond)
		w.machines[0].kill()
		time.Sleep(time.Millisecond)
		_, err := c.Transfer(w.within(time.Millisecond), payment())
		w.wantFailure(err, client.ErrRefused)
		w.must(c.Connect(w.Context()))
		var ends tally
		c.SubmitAsync(time.Now().Add(time.Millisecond), payments(1), ends.count)
		if ends.refused.Load() != 1 {
			w.Error("the call was queued")
		}
	})
}
