package client_test

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// manyClients connects clients that all prefer the first machine.
func (w *world) manyClients(size int) (clients []*client.Client) {
	for range size {
		clients = append(clients, w.client(client.Options{InOrder: true}))
	}
	for _, c := range clients {
		w.must(c.Connect(w.Context()))
	}
	return clients
}

type tally struct{ answered, refused, unknown atomic.Int64 }

func (t *tally) count(_ []client.Receipt, err error) {
	switch {
	case err == nil:
		t.answered.Add(1)
	case errors.Is(err, client.ErrRefused):
		t.refused.Add(1)
	default:
		t.unknown.Add(1)
	}
}

// trickle has each client make three calls a second. left draws the time to each call's deadline.
func trickle(clients []*client.Client, span time.Duration, left func(*rand.Rand) time.Duration) *tally {
	var ends tally
	var calls sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second / time.Duration(3*len(clients))) {
		calls.Add(1)
		clients[random.IntN(len(clients))].SubmitAsync(time.Now().Add(left(random)), []client.Op{payment().Op()}, func(receipts []client.Receipt, err error) {
			ends.count(receipts, err)
			calls.Done()
		})
	}
	calls.Wait()
	return &ends
}

func always(left time.Duration) func(*rand.Rand) time.Duration {
	return func(*rand.Rand) time.Duration { return left }
}

func TestManyClientsSettleAtWhatAReplicaCanTake(t *testing.T) {
	inWorld(t, []float64{1, 2}, func(w *world) {
		clients := w.manyClients(100)
		w.machines[0].slowTo(5 * time.Millisecond) // a third of the calls, were each a request
		ends := trickle(clients, 25*time.Second, always(10*time.Second))
		if lost := ends.refused.Load() + ends.unknown.Load(); lost > 0 {
			w.Errorf("%d calls were lost", lost)
		}
		if dials := w.machines[1].attempts(); dials > 10 {
			w.Errorf("the clients keep taking lateness for a fault: they dialled %d times", dials)
		}
	})
}

func TestACallThatWouldSpendItsTimeInABacklogIsRefused(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		clients := w.manyClients(100)
		w.machines[0].slowTo(5 * time.Millisecond)
		// Callers that have fallen behind make calls that are nearly out of time.
		ends := trickle(clients, 30*time.Second, func(random *rand.Rand) time.Duration {
			return []time.Duration{200 * time.Millisecond, 10 * time.Second}[random.IntN(2)]
		})
		if answered, unknown := ends.answered.Load(), ends.unknown.Load(); answered < 4300 || unknown > answered/10 {
			w.Errorf("%d calls were answered, and the work for %d was wasted", answered, unknown)
		}
		w.machines[0].slowTo(0)
		time.Sleep(time.Second)
		if ends := trickle(clients, time.Second, always(200*time.Millisecond)); ends.refused.Load() > 0 {
			w.Errorf("%d calls were refused after the backlog had gone", ends.refused.Load())
		}
	})
}

func TestCallersThatHaveFallenBehindStillGetWorkDone(t *testing.T) {
	inWorld(t, []float64{10}, func(w *world) {
		c := w.connected(client.Options{})
		var ends tally
		// Calls are due twice as fast as this loop can make them. A refusal costs it nothing.
		for began, due := time.Now(), time.Now(); time.Since(began) < 20*time.Second; due = due.Add(time.Millisecond) {
			refused := ends.refused.Load()
			c.SubmitAsync(due.Add(time.Second), []client.Op{payment().Op()}, ends.count)
			if ends.refused.Load() == refused {
				time.Sleep(2 * time.Millisecond)
			}
		}
		if answered := ends.answered.Load(); answered < 7000 {
			w.Errorf("%d of 10,000 calls were answered in time, and %d too late", answered, ends.unknown.Load())
		}
	})
}

func TestOnePauseIsNoReasonToRefuse(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		clients, m := w.manyClients(20), w.machines[0]
		time.AfterFunc(time.Second, m.freeze)
		time.AfterFunc(3*time.Second, m.thaw)
		trickle(clients, 3*time.Second, always(10*time.Second))
		if ends := trickle(clients, 2*time.Second, always(100*time.Millisecond)); ends.refused.Load() > 0 {
			w.Errorf("%d calls were refused", ends.refused.Load())
		}
	})
}

func TestManyClientsLeaveAFrozenSite(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		clients := w.manyClients(500)
		w.machines[0].freeze()
		w.machines[1].freeze()
		if ends := trickle(clients, 2*time.Second, always(time.Second)); ends.answered.Load() == 0 || ends.refused.Load()+ends.unknown.Load() > 0 {
			w.Errorf("%d calls were answered within a second, and %d were not", ends.answered.Load(), ends.refused.Load()+ends.unknown.Load())
		}
	})
}
