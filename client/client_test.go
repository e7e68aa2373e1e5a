package client_test

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

var (
	alone      = []float64{1}
	threeSites = []float64{0.2, 0.3, 2, 2.1, 12}
)

func TestWritesAndReads(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, ctx, transfer := w.client(client.Options{}), w.Context(), payment()
		transfer.Memo = []byte("rent")
		_, err := c.OpenAccount(ctx, transfer.Debit, "EUR", client.Unlimited)
		w.must(err)
		first, err := c.Transfer(ctx, transfer)
		w.must(err)
		again, err := c.Transfer(ctx, transfer)
		w.must(err)
		if first != (client.Receipt{Position: 2, Outcome: client.Applied}) || again.Position != 2 || !again.Duplicate {
			w.Errorf("got %+v and then %+v", first, again)
		}

		accounts, at, err := c.Balances(ctx, []client.ID{client.NewID(), transfer.Debit})
		w.must(err)
		want := client.Account{ID: transfer.Debit, Currency: client.Currency{'E', 'U', 'R'}, Overdraft: client.Unlimited, Balance: -1}
		if at != 2 || accounts[0] != nil || *accounts[1] != want {
			w.Errorf("got %v at %d", accounts, at)
		}
		records, _, err := c.Lookups(ctx, []client.ID{transfer.ID, client.NewID()})
		w.must(err)
		if !reflect.DeepEqual(records[0].Op, transfer.Op()) || records[1] != nil {
			w.Errorf("got %v", records)
		}

		transfer.Amount++
		_, err = c.Transfer(ctx, transfer)
		w.wantFailure(err, client.ErrRefused, client.ErrIDConflict)
	})
}

func TestInvalidCallsNeverLeave(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, long := w.connected(client.Options{}), payment()
		long.Memo = make([]byte, client.MaxMemoBytes)
		repeat := func(op client.Op, n int) (ops []client.Op) {
			for range n {
				ops = append(ops, op)
			}
			return ops
		}
		for _, ops := range [][]client.Op{nil, {payment().Op(), {}}, repeat(payment().Op(), client.MaxBatch+1), repeat(long.Op(), 1000)} {
			_, err := c.Submit(w.Context(), ops)
			w.wantFailure(err, client.ErrRefused, client.ErrInvalid)
		}
		if requests, _ := w.machines[0].Seen(); requests != 0 {
			w.Errorf("%d requests reached the replica", requests)
		}
		for _, ops := range [][]client.Op{repeat(payment().Op(), client.MaxBatch), repeat(long.Op(), client.MaxBatchBytes/(64+client.MaxMemoBytes))} {
			_, err := c.Submit(w.Context(), ops)
			w.must(err)
		}
	})
}

func TestWaitingCallsShareARequest(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.client(client.Options{}) // which takes a moment to connect
		var callers sync.WaitGroup
		for range 500 {
			callers.Go(func() {
				transfer := payment()
				if receipt, err := c.Transfer(w.Context(), transfer); err != nil || receipt.Position != w.position(transfer.ID) {
					w.Errorf("got %+v, %v for the transfer at %d", receipt, err, w.position(transfer.ID))
				}
			})
		}
		callers.Wait()
		if requests, ops := w.machines[0].Seen(); requests != 1 || ops != 500 {
			w.Errorf("%d operations came in %d requests", ops, requests)
		}
	})
}

func TestALoneCallDoesNotLinger(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		for range 20 {
			start := time.Now()
			_, err := c.Transfer(w.Context(), payment())
			w.must(err)
			if time.Since(start) != w.machines[0].roundTrip {
				w.Fatalf("it took %v", time.Since(start))
			}
		}
	})
}

func TestAClusterWithoutSpaceRefusesAtOnceAndIsAskedAgainByTheNextCall(t *testing.T) {
	inWorld(t, []float64{0}, func(w *world) {
		c, start := w.connected(client.Options{}), time.Now()
		w.machines[0].Set(apitest.OutOfSpace)
		_, err := c.Transfer(w.within(time.Minute), payment())
		w.wantFailure(err, client.ErrRefused, client.ErrNoSpace)
		if errors.Is(err, client.ErrOverloaded) || time.Since(start) > 10*time.Millisecond {
			w.Errorf("after %v it got %v", time.Since(start), err)
		}
		w.machines[0].Set(apitest.Healthy)
		if _, err := c.Transfer(w.within(time.Second), payment()); err != nil {
			w.Errorf("once there was space: %v", err)
		}
	})
}

func TestRefusedOrUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		first, then apitest.Mode
		want        error
	}{
		"always refused":            {apitest.FalselyReady, apitest.FalselyReady, client.ErrRefused},
		"overloaded":                {apitest.Overloaded, apitest.Overloaded, client.ErrRefused},
		"never ready":               {apitest.Recovering, apitest.Electing, client.ErrRefused},
		"unanswered":                {apitest.Hung, apitest.Hung, client.ErrUnknown},
		"in doubt, then refused":    {apitest.LosesOutcomes, apitest.Recovering, client.ErrUnknown},
		"in doubt, then no space":   {apitest.LosesOutcomes, apitest.OutOfSpace, client.ErrUnknown},
		"in doubt, then overloaded": {apitest.LosesOutcomes, apitest.Overloaded, client.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, []float64{0}, func(w *world) {
				c, m, transfer := w.connected(client.Options{}), w.machines[0], payment()
				m.Set(test.first)
				time.AfterFunc(50*time.Millisecond, func() { m.Set(test.then) })
				start := time.Now()
				_, err := c.Transfer(w.within(time.Second), transfer)
				w.wantFailure(err, test.want)
				if time.Since(start) > time.Second {
					w.Errorf("it overran its deadline: %v", time.Since(start))
				}
				m.Set(apitest.Healthy)
				time.Sleep(time.Minute)
				if committed := w.position(transfer.ID) != 0; committed != errors.Is(err, client.ErrUnknown) {
					w.Errorf("got %v, and committed is %v", err, committed)
				}
			})
		})
	}
}

func TestABrokenConnectionLeavesDoubt(t *testing.T) {
	inWorld(t, []float64{1, 5}, func(w *world) {
		c := w.connected(client.Options{})
		w.machines[0].Set(apitest.Hung)
		w.machines[1].Set(apitest.Overloaded)
		time.AfterFunc(10*time.Millisecond, w.machines[0].kill)
		_, err := c.Transfer(w.within(time.Second), payment())
		w.wantFailure(err, client.ErrUnknown, context.DeadlineExceeded)
	})
}

func TestACallThatHasEndedIsTakenOutOfItsBatch(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		w.machines[0].Set(apitest.Recovering)
		time.AfterFunc(time.Second, func() { w.machines[0].Set(apitest.Healthy) })
		c := w.client(client.Options{})
		cancelled, cancel := context.WithCancel(w.Context())
		time.AfterFunc(200*time.Millisecond, cancel)

		var callers sync.WaitGroup
		for i, ctx := range []context.Context{w.Context(), w.within(100 * time.Millisecond), w.Context(), cancelled, w.Context()} {
			time.Sleep(time.Millisecond)
			callers.Go(func() {
				transfer := payment()
				receipt, err := c.Transfer(ctx, transfer)
				time.Sleep(time.Minute)
				if ended := i%2 == 1; ended != errors.Is(err, client.ErrRefused) || receipt.Position != w.position(transfer.ID) {
					w.Errorf("call %d got %+v, %v, and is at %d", i, receipt, err, w.position(transfer.ID))
				}
			})
		}
		callers.Wait()
	})
}

func TestEveryCallHasADeadline(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		w.machines[0].kill()
		_, _, err := w.client(client.Options{}).Balance(context.Background(), client.NewID())
		w.wantFailure(err, client.ErrRefused, context.DeadlineExceeded)
		if !strings.Contains(err.Error(), "connection refused") {
			w.Errorf("%q does not say what was wrong", err)
		}
	})
}

func TestRetriesDoNotFeedAnOverload(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		const calls = 10_000
		c := w.connected(client.Options{})
		w.machines[0].Set(apitest.Overloaded)
		var refused atomic.Int64
		for range calls {
			start := time.Now()
			c.SubmitAsync(time.Time{}, []client.Op{payment().Op()}, func(_ []client.Receipt, err error) {
				if errors.Is(err, client.ErrOverloaded) && errors.Is(err, client.ErrRefused) && time.Since(start) < 50*time.Millisecond {
					refused.Add(1)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		time.Sleep(time.Second)
		if _, sent := w.machines[0].Seen(); refused.Load() != calls || sent > calls/2 {
			w.Errorf("of %d calls, %d were refused promptly, after %d attempts", calls, refused.Load(), sent)
		}
	})
}

func TestInALastingOverloadRefusalsDoNotWaitForRetries(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		_, err := c.Transfer(w.Context(), payment())
		w.must(err)
		var refused, slowly atomic.Int64
		began := time.Now()
		offer := func(mode apitest.Mode, span time.Duration) {
			m.Set(mode)
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Millisecond) {
				start := time.Now()
				c.SubmitAsync(time.Time{}, []client.Op{payment().Op()}, func(_ []client.Receipt, err error) {
					if err != nil && start.Sub(began) > 3*time.Second {
						refused.Add(1)
						if time.Since(start) > 10*time.Millisecond {
							slowly.Add(1)
						}
					}
				})
			}
		}
		// The replica answers late whatever it accepts, and each answer adds to the retry budget.
		for range 10 {
			offer(apitest.Hung, 500*time.Millisecond)
			offer(apitest.Healthy, 5*time.Millisecond)
			offer(apitest.Overloaded, 800*time.Millisecond)
		}
		if refused.Load() < 1000 || slowly.Load() > 0 {
			w.Errorf("%d calls were refused, %d of them slowly", refused.Load(), slowly.Load())
		}
	})
}

func TestSlowLookupsAreNoReasonToRefuseWrites(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		for range 20 {
			m.Set(apitest.HungReads)
			for range 8 {
				c.LookupsAsync(time.Time{}, make([]client.ID, client.MaxRead), func([]*client.Record, uint64, error) {})
			}
			time.Sleep(300 * time.Millisecond)
			m.Set(apitest.Healthy)
			time.Sleep(10 * time.Millisecond)
			_, err := c.Transfer(w.within(100*time.Millisecond), payment())
			w.must(err)
		}
	})
}

func TestTheQueueIsBoundedAndLookupsHaveTheirOwn(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{MaxPending: 10})
		w.machines[0].Set(apitest.Hung)
		c.LookupsAsync(time.Time{}, make([]client.ID, 10), func([]*client.Record, uint64, error) {})
		_, _, err := c.Lookup(w.Context(), client.NewID())
		w.wantFailure(err, client.ErrRefused, client.ErrOverloaded)

		time.AfterFunc(time.Millisecond, func() { w.machines[0].Set(apitest.Healthy) })
		_, err = c.Transfer(w.Context(), payment())
		w.must(err)
		_, _, err = c.Lookups(w.Context(), make([]client.ID, 10))
		w.must(err)
	})
}

func TestAnotherLogIsNeverUsed(t *testing.T) {
	inWorld(t, []float64{1, 5}, func(w *world) {
		c, otherLog := w.connected(client.Options{}), apitest.NewLog(2)
		for _, m := range w.machines {
			m.kill()
			m.Replica = &apitest.Replica{Log: otherLog}
			m.start()
		}
		time.Sleep(time.Second)
		_, err := c.Transfer(w.Context(), payment())
		w.wantFailure(err, client.ErrRefused, client.ErrWrongLog)
		if err := w.client(client.Options{LogID: c.LogID()}).Connect(w.Context()); !errors.Is(err, client.ErrWrongLog) {
			w.Errorf("got %v", err)
		}
	})
}

func TestCloseEndsEveryCall(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		w.machines[0].Set(apitest.Hung)
		time.AfterFunc(time.Second, func() { c.Close() })
		tailed := make(chan error)
		go func() { tailed <- c.Tail(context.Background(), 1, nil) }()
		_, err := c.Transfer(context.Background(), payment())
		w.wantFailure(err, client.ErrUnknown, client.ErrClosed)
		_, err = c.Transfer(context.Background(), payment())
		w.wantFailure(err, client.ErrRefused, client.ErrClosed)
		w.wantFailure(<-tailed, client.ErrClosed)
	})
}

func TestAdminCalls(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c := w.client(client.Options{})
		w.machines[0].kill()
		w.machines[2].freeze()
		w.must(c.SetRetention(w.Context(), 2e12, 36*time.Hour))
		if err := c.SetRebuildMaxRate(w.Context(), 5e7); err == nil || strings.Count(err.Error(), "\n") != 1 {
			w.Errorf("got %v, want two replicas named", err)
		}
		reports := c.Status(w.Context())
		if s := reports[1].Status; reports[0].Err == nil || reports[2].Err == nil ||
			s.RetainBytes != 2e12 || s.RetainAge != 36*time.Hour || s.Rebuild.MaxRate != 5e7 {
			w.Errorf("got %+v, %+v", reports, s)
		}
		if _, err := c.Init(w.Context()); !errors.Is(err, client.ErrFounded) {
			w.Errorf("got %v", err)
		}
	})
}

func TestInitRecognisesItsOwnFoundingAfterATimeout(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c := w.client(client.Options{})
		w.machines[0].FoundingTimesOut.Store(true)
		if logID, err := c.Init(w.Context()); err != nil || logID != w.machines[0].LogID().String() {
			w.Errorf("an empty log gave %q, %v", logID, err)
		}

		_, err := c.Transfer(w.Context(), payment())
		w.must(err)
		w.machines[0].FoundingTimesOut.Store(true)
		if _, err := c.Init(w.Context()); !errors.Is(err, client.ErrFounded) {
			w.Errorf("a log with history gave %v", err)
		}
	})
}

func TestPlainTextStaysOnThisMachine(t *testing.T) {
	if _, err := client.New(client.Options{Addresses: []string{"127.0.0.1:1", "192.0.2.1:7400"}}); err == nil {
		t.Error("a remote address was accepted without TLS")
	}
}

func TestNewIDIsAUUIDv7(t *testing.T) {
	before := client.NewID()
	if text := before.String(); text[14] != '7' || !strings.Contains("89ab", text[19:20]) {
		t.Fatalf("got %s", text)
	}
	var milliseconds int64
	for _, b := range before[:6] {
		milliseconds = milliseconds<<8 | int64(b)
	}
	if age := time.Since(time.UnixMilli(milliseconds)); age.Abs() > time.Hour || before == client.NewID() {
		t.Errorf("%v is %v old, or is not unique", before, age)
	}
}
