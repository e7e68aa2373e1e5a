package client_test

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func heal(m *machine) { m.Set(apitest.Healthy) }

func TestWhenABusyClientLeavesAFaultyReplica(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		inject          func(*machine)
		faulty          int           // machines
		items           int           // in the request that is never answered
		notBefore, upTo time.Duration // upTo is zero if the client should stay
	}{
		"frozen":                             {(*machine).freeze, 1, 1, 12 * ms, 16 * ms},
		"hung":                               {hang, 1, 1, 12 * ms, 16 * ms},
		"frozen, and too much to send again": {(*machine).freeze, 1, 5000, 200 * ms, 250 * ms},
		"hung, and too much to send again":   {hang, 1, 5000, 600 * ms, 650 * ms},
		"the whole cluster is hung":          {hang, 3, 1, 5 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, []float64{1, 1, 1}, func(w *world) {
				c := w.busyClient()
				for _, m := range w.machines[:test.faulty] {
					test.inject(m)
				}
				c.SubmitAsync(time.Time{}, payments(test.items), func([]client.Receipt, error) {})
				time.Sleep(test.notBefore)
				if c.Address() != w.machines[0].address {
					w.Fatalf("it left within %v", test.notBefore)
				}
				time.Sleep(test.upTo - test.notBefore)
				if test.upTo > 0 && c.Address() != w.machines[1].address {
					w.Errorf("it has not left after %v", test.upTo)
				}
			})
		})
	}
}

// Both replicas hold a write until it has been hedged. Then each treats its copy in its own way, in either order.
func TestAHedgedWriteIsRefusedOnlyIfBothCopiesAre(t *testing.T) {
	modes := []apitest.Mode{apitest.Healthy, apitest.OutOfSpace, apitest.Overloaded, apitest.FalselyReady, apitest.LosesOutcomes, apitest.Hung}
	for first := range 2 {
		for _, early := range modes {
			for _, late := range modes {
				inWorld(t, []float64{0.2, 0.3}, func(w *world) {
					c, transfer := w.connected(client.Options{InOrder: true}), payment()
					w.stream(c, 50*time.Millisecond)
					hang(w.machines[0])
					hang(w.machines[1])
					time.AfterFunc(20*time.Millisecond, func() { w.machines[first].Set(early) })
					time.AfterFunc(40*time.Millisecond, func() { w.machines[1-first].Set(late) })
					receipt, err := c.Transfer(w.within(100*time.Millisecond), transfer)
					time.Sleep(100 * time.Millisecond)
					heal(w.machines[0])
					heal(w.machines[1])
					switch _, hedged := w.machines[1].Seen(); {
					case hedged == 0:
						w.Error("the write was not hedged")
					case early == apitest.Healthy || late == apitest.Healthy:
						if err != nil || receipt.Position != w.position(transfer.ID) {
							w.Errorf("modes %d and %d: got %+v, %v", early, late, receipt, err)
						}
					case w.position(transfer.ID) != 0:
						w.wantFailure(err, client.ErrUnknown)
					case early == apitest.OutOfSpace && late == early:
						w.wantFailure(err, client.ErrRefused, client.ErrNoSpace)
					default:
						w.wantFailure(err) // a retry may be in flight at the deadline
					}
				})
			}
		}
	}
}

// The copy at the more distant replica runs first, and is answered last.
func TestAHedgeDoesNotMakeANewWriteADuplicate(t *testing.T) {
	for far, roundTrips := range [][]float64{{4, 1}, {1, 4}} {
		inWorld(t, roundTrips, func(w *world) {
			c, old := w.busyClient(), payment()
			_, err := c.Transfer(w.Context(), old)
			w.must(err)
			hang(w.machines[0])
			hang(w.machines[1])
			time.AfterFunc(30*time.Millisecond, func() { heal(w.machines[far]); heal(w.machines[1-far]) })
			receipts, err := c.Submit(w.Context(), []client.Op{payment().Op(), old.Op()})
			w.must(err)
			if _, hedged := w.machines[1].Seen(); hedged != 2 || receipts[0].Duplicate || !receipts[1].Duplicate {
				w.Errorf("with %d operations hedged, a new and an old transfer got %+v", hedged, receipts)
			}
		})
	}
}

func TestAClientWhoseCallsTimeOutFirstStillLeavesAHungReplica(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		clients := w.manyClients(1)
		hang(w.machines[0])
		trickle(clients, time.Second, always(100*time.Millisecond))
		if ends := trickle(clients, time.Second, always(100*time.Millisecond)); ends.answered.Load() == 0 {
			w.Errorf("it is still at %s", clients[0].Address())
		}
	})
}

func TestQuietClientsDoNotAllDialWhenTheClusterPauses(t *testing.T) {
	for name, fault := range map[string]func(*machine){
		"hung": hang, "frozen": (*machine).freeze, "electing": func(m *machine) { m.Set(apitest.Electing) },
	} {
		inWorld(t, []float64{1, 1, 1}, func(w *world) {
			clients := w.manyClients(1000)
			before := w.attempts()
			for _, m := range w.machines {
				fault(m)
				time.AfterFunc(1200*time.Millisecond, func() { m.thaw(); heal(m) })
			}
			ends := trickle(clients, 2*time.Second, always(5*time.Second))
			if dials, lost := w.attempts()-before, ends.refused.Load()+ends.unknown.Load(); dials > len(clients)/5 || lost > 0 {
				w.Errorf("%s: %d dials, and %d calls lost", name, dials, lost)
			}
		})
	}
}

func TestManyQuietClientsLeaveAHungReplica(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		clients := w.manyClients(2000)
		hang(w.machines[0])
		if ends := trickle(clients, 2*time.Second, always(time.Second)); ends.refused.Load()+ends.unknown.Load() > 0 {
			w.Errorf("%d calls were not answered within a second", ends.refused.Load()+ends.unknown.Load())
		}
	})
}
