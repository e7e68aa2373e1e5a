package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// busyClient returns a client of the first machine that is busy enough to keep a spare.
func (w *world) busyClient() *client.Client {
	c := w.connected(client.Options{InOrder: true})
	w.stream(c, 2*time.Second)
	return c
}

// writesSeen counts the operations that have reached any replica.
func (w *world) writesSeen() (total int) {
	for _, m := range w.machines {
		_, ops := m.Seen()
		total += ops
	}
	return total
}

func hang(m *machine) { m.Set(apitest.Hung) }

func TestABusyClientGetsAroundItsReplicaInAFewRoundTrips(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrips []float64
		inject     func(*machine)
		within     time.Duration
	}{
		"frozen":                      {threeSites, (*machine).freeze, 16 * time.Millisecond},
		"hung":                        {threeSites, hang, 16 * time.Millisecond},
		"killed, alone in its site":   {[]float64{0.2, 12}, (*machine).kill, 14 * time.Millisecond},
		"frozen, alone in its site":   {[]float64{0.2, 12}, (*machine).freeze, 28 * time.Millisecond},
		"hung, alone in its site":     {[]float64{0.2, 12}, hang, 40 * time.Millisecond},
		"frozen, and all are far off": {[]float64{40, 40}, (*machine).freeze, 140 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, test.roundTrips, func(w *world) {
				c := w.busyClient()
				time.AfterFunc(100*time.Millisecond, func() { test.inject(w.machines[0]) })
				if s := w.stream(c, time.Second); s.slowest > test.within {
					w.Errorf("a call took %v", s.slowest)
				}
			})
		})
	}
}

func TestAQuietClientThatKeepsASpareFailsOverWithoutDialling(t *testing.T) {
	inWorld(t, []float64{0.2, 12}, func(w *world) {
		c := w.connected(client.Options{InOrder: true, KeepSpare: true})
		for range 3 {
			time.Sleep(time.Minute)
			_, err := c.Transfer(w.Context(), payment())
			w.must(err)
		}
		w.machines[0].kill()
		began := time.Now()
		_, err := c.Transfer(w.Context(), payment())
		w.must(err)
		if took := time.Since(began); took > 14*time.Millisecond || w.machines[1].dialled != 1 {
			w.Errorf("the call took %v, and the other replica was dialled %d times", took, w.machines[1].dialled)
		}
	})
}

func TestAReplicaWhoseDiskHoldsUpOnlyReadsIsLeftToo(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		c := w.busyClient()
		read := func() time.Duration {
			start := time.Now()
			_, _, err := c.Balance(w.Context(), client.NewID())
			w.must(err)
			return time.Since(start)
		}
		read()
		w.machines[0].Set(apitest.HungReads)
		go w.stream(c, time.Second)
		if took := read(); took > 100*time.Millisecond {
			w.Errorf("a read took %v", took)
		}
		time.Sleep(2 * time.Second)
	})
}

// Each spare that is tried gets the writes of one hedge delay, which here is 7 ms. The budget alone would allow 456.
func TestLittleIsSentTwiceWhenMovingWouldNotHelp(t *testing.T) {
	for name, fault := range map[string]struct {
		inject, heal func(*machine)
		until        time.Duration
		hedges       int
	}{
		"the cluster pauses":            {hang, func(m *machine) { m.Set(apitest.Healthy) }, 3 * time.Second, 32},
		"the client's own network does": {(*machine).freeze, (*machine).thaw, 250 * time.Millisecond, 7},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, threeSites, func(w *world) {
				c := w.busyClient()
				before := w.writesSeen()
				_, ownBefore := w.machines[0].Seen()
				for _, m := range w.machines {
					time.AfterFunc(100*time.Millisecond, func() { fault.inject(m) })
					time.AfterFunc(fault.until, func() { fault.heal(m) })
				}
				w.stream(c, time.Second)
				if _, own := w.machines[0].Seen(); own-ownBefore != 1000 {
					w.Errorf("the client's own replica got %d of 1,000 writes", own-ownBefore)
				}
				if sent := w.writesSeen() - before; sent > 1000+fault.hedges || c.Address() != w.machines[0].address {
					w.Errorf("1,000 writes were sent %d times, and the client is at %s", sent, c.Address())
				}
			})
		})
	}
}

func TestASlowCallbackIsNotBlamedOnTheReplica(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		c := w.busyClient()
		c.SubmitAsync(time.Time{}, []client.Op{payment().Op()}, func([]client.Receipt, error) { time.Sleep(60 * time.Millisecond) })
		if s := w.stream(c, time.Second); s.duplicates > 0 {
			w.Errorf("%d writes were sent twice", s.duplicates)
		}
	})
}

func TestFastFailoverDoesNotExceedTheRetryBudget(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		c, backlog := w.busyClient(), make([]client.Op, 5000) // more than a tenth of what was answered
		for i := range backlog {
			backlog[i] = payment().Op()
		}
		w.machines[0].freeze()
		time.AfterFunc(100*time.Millisecond, w.machines[0].thaw)
		_, err := c.Submit(w.Context(), backlog)
		w.must(err)
		if _, sent := w.machines[1].Seen(); sent > 0 {
			w.Errorf("%d writes were sent to the spare", sent)
		}
	})
}

// The frozen replica commits the write when it wakes, so it must not be called refused.
func TestAWriteThatWasLeftBehindStaysInDoubt(t *testing.T) {
	inWorld(t, []float64{0.2, 0.3}, func(w *world) {
		c, transfer := w.busyClient(), payment()
		w.machines[0].freeze()
		w.machines[1].Set(apitest.Overloaded)
		_, err := c.Transfer(w.within(50*time.Millisecond), transfer)
		w.machines[0].thaw()
		time.Sleep(time.Second)
		if _, sent := w.machines[1].Seen(); sent == 0 || !errors.Is(err, client.ErrUnknown) || w.position(transfer.ID) == 0 {
			w.Errorf("got %v after %d tries at the spare, and the write is at %d", err, sent, w.position(transfer.ID))
		}
	})
}

func TestAFalseAlarmIsSoonUndone(t *testing.T) {
	inWorld(t, []float64{0.2, 12}, func(w *world) {
		c := w.busyClient()
		for range 5 {
			w.machines[0].freeze()
			time.AfterFunc(50*time.Millisecond, w.machines[0].thaw)
			w.stream(c, 500*time.Millisecond)
			if c.Address() != w.machines[0].address {
				w.Fatal("the client has not come back")
			}
			w.stream(c, 2*time.Second)
		}
	})
}

func TestAReplicaThatThawsAndHangsIsLeftAsQuickly(t *testing.T) {
	inWorld(t, []float64{0.2, 0.3}, func(w *world) {
		c, m := w.busyClient(), w.machines[0]
		m.freeze()
		time.AfterFunc(100*time.Millisecond, func() { hang(m); m.thaw() })
		if s := w.stream(c, 5*time.Second); s.slowest > 16*time.Millisecond {
			w.Errorf("a call took %v", s.slowest)
		}
	})
}

func TestOnlyABusyClientKeepsASpare(t *testing.T) {
	inWorld(t, []float64{0.2, 0.3}, func(w *world) {
		c, other := w.connected(client.Options{InOrder: true}), w.machines[1]
		for range 100 {
			_, err := c.Transfer(w.Context(), payment())
			w.must(err)
			time.Sleep(100 * time.Millisecond)
		}
		if other.dials() != 0 {
			w.Fatal("a quiet client has dialled a second replica")
		}
		w.stream(c, 5*time.Second)
		if other.dials() != 1 {
			w.Fatalf("a busy client has dialled a second replica %d times", other.dials())
		}
		time.Sleep(time.Minute)
		other.mu.Lock()
		defer other.mu.Unlock()
		if _, err := other.wires[0].Write(nil); err == nil {
			w.Error("an idle client has kept its spare")
		}
	})
}

func TestASpareDoesNotHoldUpADrain(t *testing.T) {
	inWorld(t, []float64{0.2, 0.3}, func(w *world) {
		w.busyClient()
		ctx := w.within(100 * time.Millisecond)
		w.machines[1].server.Drain(ctx)
		if ctx.Err() != nil {
			w.Error("the client did not let go")
		}
	})
}

// Two faulty replicas of five must cost a client little, whatever is wrong with each.
func TestAClientGetsAroundAWholeSite(t *testing.T) {
	mode := func(mode apitest.Mode) func(*machine) { return func(m *machine) { m.Set(mode) } }
	faults := map[string]func(*machine){
		"killed": (*machine).kill, "frozen": (*machine).freeze, "hung": hang,
		"adrift": mode(apitest.Electing), "refusing": mode(apitest.FalselyReady), "forgetful": mode(apitest.LosesOutcomes),
	}
	for first, injectFirst := range faults {
		for second, injectSecond := range faults {
			for _, busy := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s and %s, busy=%v", first, second, busy), func(t *testing.T) {
					inWorld(t, threeSites, func(w *world) {
						c, within := w.connected(client.Options{InOrder: true}), time.Second
						if busy {
							w.stream(c, time.Second)
							within = 500 * time.Millisecond
						}
						injectFirst(w.machines[0])
						injectSecond(w.machines[1])
						if s := w.stream(c, 10*time.Millisecond); s.slowest > within {
							w.Errorf("a call took %v", s.slowest)
						} else {
							w.Log(s.slowest)
						}
					})
				})
			}
		}
	}
}

// The ejections of replicas that have since recovered must not keep a client among the faulty ones.
func TestOldEjectionsDoNotHideTheHealthyReplicas(t *testing.T) {
	faults := []func(*machine){(*machine).kill, (*machine).freeze, hang, func(m *machine) { m.Set(apitest.FalselyReady) }}
	for seed := range uint64(6) {
		inWorld(t, threeSites, func(w *world) {
			c, random := w.connected(client.Options{InOrder: true}), rand.New(rand.NewPCG(seed, 0))
			for round := range 40 {
				w.stream(c, []time.Duration{time.Millisecond, 300 * time.Millisecond}[seed%2])
				victims := []*machine{w.at(c.Address()), w.machines[random.IntN(len(w.machines))]}
				for _, m := range victims {
					faults[random.IntN(len(faults))](m)
				}
				if s := w.stream(c, time.Millisecond); s.slowest > 3*time.Second {
					w.Fatalf("seed %d, round %d: a call took %v", seed, round, s.slowest)
				}
				for _, m := range victims {
					m.thaw()
					m.start()
					m.Set(apitest.Healthy)
				}
			}
		})
	}
}

func TestAClientThatHasMadeNoCallLeavesADegradedReplica(t *testing.T) {
	inWorld(t, []float64{0.2, 0.3}, func(w *world) {
		c := w.connected(client.Options{InOrder: true})
		w.machines[0].Set(apitest.Degraded)
		time.Sleep(time.Second)
		if c.Address() != w.machines[1].address {
			w.Errorf("it still uses %s", c.Address())
		}
	})
}

func TestAClientReturnsToAReplicaThatIsNoLongerDegraded(t *testing.T) {
	for _, inOrder := range []bool{true, false} {
		inWorld(t, []float64{0.2, 12}, func(w *world) {
			c, m := w.connected(client.Options{InOrder: inOrder}), w.machines[0]
			time.Sleep(10 * time.Minute) // by which time measurements are rare
			for _, spell := range []time.Duration{time.Second, 3 * time.Minute} {
				m.Set(apitest.Degraded)
				time.Sleep(spell)
				left := c.Address() != m.address
				m.Set(apitest.Healthy)
				time.Sleep(min(5*spell, 61*time.Second))
				if !left || c.Address() != m.address {
					w.Fatalf("InOrder=%v, degraded for %v: left=%v, and it now uses %s", inOrder, spell, left, c.Address())
				}
			}
		})
	}
}
