package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// A batch of old retries takes every replica a second of disk reads, while an empty write is quick.
func TestAWriteThatIsSlowOnEveryReplicaIsAnswered(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.WriteDelay = time.Second
		}
		if _, err := w.connected(client.Options{}).Transfer(w.within(12*time.Second), payment()); err != nil {
			w.Errorf("any one replica answers in a second, and after 12 s the client says: %v", err)
		}
	})
}

func TestASlowWriteIsAnsweredAlthoughQuickReadsSucceed(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.WriteDelay = 3 * time.Second
		}
		c := w.connected(client.Options{})
		go func() {
			for ; w.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _, _ = c.Balance(w.Context(), client.NewID())
			}
		}()
		_, err := c.Transfer(w.within(12*time.Second), payment())
		w.must(err)
	})
}

// Each call has enough time for one replica to answer, but not for the timeouts to grow.
func TestASlowWriteIsAnsweredWhenItsCallerTriesAgain(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.WriteDelay = 4 * time.Second
		}
		c, transfer := w.connected(client.Options{}), payment()
		var err error
		for range 4 {
			if _, err = c.Transfer(w.within(5500*time.Millisecond), transfer); err == nil {
				return
			}
		}
		w.must(err)
	})
}

func TestFullBatchesAndPagesCrossAThinLink(t *testing.T) {
	for _, bitsPerSecond := range []int{8e6, 1e6, 2e5} {
		t.Run(fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			inWorld(t, []float64{1, 1, 1}, func(w *world) {
				for _, m := range w.machines {
					m.thinTo(bitsPerSecond)
				}
				c := w.connected(client.Options{InOrder: true})
				transit := 500_000 * 8 * time.Second / time.Duration(bitsPerSecond)
				_, err := c.Submit(w.within(time.Second+4*transit), payments(client.MaxBatch))
				w.must(err)

				before := w.attempts()
				for range 2 {
					_, err = c.Submit(w.within(2*transit), payments(client.MaxBatch))
					w.must(err)
				}
				seen, enough := 0, errors.New("enough")
				err = c.Tail(w.within(4*transit), 1, func(records []client.Record) error {
					seen += len(records)
					if seen == 3*client.MaxBatch {
						return enough
					}
					return nil
				})
				if !errors.Is(err, enough) {
					w.Errorf("the tail ended after %d records with %v", seen, err)
				}
				if dials := w.attempts() - before; dials > 3 {
					w.Errorf("after its first batch, the client dialled %d more times", dials)
				}
			})
		})
	}
}

func TestAPromptAnswerRestoresTheUsualTimeouts(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c := w.connected(client.Options{InOrder: true})
		for _, m := range w.machines {
			m.thinTo(1e6)
		}
		_, err := c.Submit(w.Context(), payments(client.MaxBatch))
		w.must(err)
		w.stream(c, 10*time.Millisecond)
		w.at(c.Address()).freeze()
		if s := w.stream(c, time.Millisecond); s.slowest > 350*time.Millisecond {
			w.Errorf("a call took %v", s.slowest)
		}
	})
}

// overloadAll has every replica refuse a client for a moment.
func (w *world) overloadAll(c *client.Client) {
	for _, m := range w.machines {
		m.Set(apitest.Overloaded)
	}
	_, err := c.Transfer(w.Context(), payment())
	w.wantFailure(err, client.ErrOverloaded)
	for _, m := range w.machines {
		m.Set(apitest.Healthy)
	}
	time.Sleep(300 * time.Millisecond)
}

// The client's own replica is near, and the queues on the links to all others hold a second.
func TestUnderOverloadAClientDoesNotDialForABetterSpare(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		c := w.busyClient()
		w.machines[0].WriteDelay = 300 * time.Millisecond
		for _, m := range w.machines[1:] {
			m.slowTo(100 * time.Millisecond)
		}
		w.stream(c, time.Second)
		before := w.attempts()
		if s := w.stream(c, 8*time.Second); s.duplicates > 0 || w.attempts() > before {
			w.Errorf("it dialled %d times, and sent %d writes twice", w.attempts()-before, s.duplicates)
		}
	})
}

func TestUnderOverloadAClientStillLeavesAFaultyReplica(t *testing.T) {
	for name, test := range map[string]struct {
		inject func(*machine)
		within time.Duration
	}{
		"killed":     {(*machine).kill, 10 * time.Millisecond},
		"recovering": {func(m *machine) { m.Set(apitest.Recovering) }, 10 * time.Millisecond},
		"frozen":     {(*machine).freeze, 350 * time.Millisecond},
		"hung":       {hang, 1700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, threeSites, func(w *world) {
				c := w.busyClient()
				w.overloadAll(c)
				test.inject(w.machines[0])
				if s := w.stream(c, time.Millisecond); s.slowest > test.within {
					w.Errorf("a call took %v", s.slowest)
				}
			})
		})
	}
}

// While a quorum waits for a follower to catch up, the replicas that have clients send them away.
func TestAClientKeepsItsBacklogFromOtherReplicasWhileNoneCanCommit(t *testing.T) {
	for _, advice := range []apitest.Mode{apitest.OverloadedHere, apitest.FalselyReady, apitest.Electing} {
		inWorld(t, threeSites, func(w *world) {
			c := w.busyClient()
			w.overloadAll(c)
			for _, m := range w.machines {
				hang(m)
			}
			w.machines[0].Set(advice)
			_, atHome := w.machines[0].Seen()
			before := w.writesSeen() - atHome
			trickle([]*client.Client{c}, 4*time.Second, always(time.Second))
			_, atHome = w.machines[0].Seen()
			if moved := w.writesSeen() - atHome - before; moved > 0 || c.Address() != w.machines[0].address {
				w.Errorf("mode %d: the client sent %d writes elsewhere, and is at %s", advice, moved, c.Address())
			}

			w.machines[3].Set(apitest.Healthy)
			w.machines[4].Set(apitest.Healthy)
			trickle([]*client.Client{c}, 5*time.Second, always(time.Second))
			if s := w.stream(c, 10*time.Millisecond); s.slowest > 50*time.Millisecond {
				w.Errorf("mode %d: with two replicas that commit, a call took %v", advice, s.slowest)
			}
		})
	}
}

func TestAClientMovesInTheEndAlthoughNoReplicaTakesWrites(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c := w.busyClient()
		w.overloadAll(c)
		for _, m := range w.machines {
			m.Set(apitest.OutOfSpace)
		}
		w.machines[0].Set(apitest.Electing)
		time.Sleep(7 * time.Second)
		if c.Address() == w.machines[0].address {
			w.Error("it is still at the replica that can't even serve reads")
		}
	})
}

// After two faults the client's timeouts back off, and every answer here takes longer than the first timeout.
func TestABusyClientOfASlowClusterReturnsAfterTwoFaults(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.WriteDelay = 250 * time.Millisecond
		}
		c := w.busyClient()
		for i, m := range w.machines[:2] {
			time.AfterFunc(time.Second+time.Duration(i)*100*time.Millisecond, m.freeze)
			time.AfterFunc(3*time.Second, m.thaw)
		}
		time.AfterFunc(9*time.Second, func() {
			if c.Address() != w.machines[0].address {
				w.Errorf("it still uses %s", c.Address())
			}
		})
		w.stream(c, 10*time.Second)
	})
}

// The last answer before the faults came late, as it does after an election.
func TestAfterALateAnswerTwoFaultyReplicasStopWritesForUnderFiveSeconds(t *testing.T) {
	faults := map[string]func(*machine){
		"frozen": (*machine).freeze, "hung": hang, "adrift": func(m *machine) { m.Set(apitest.Electing) },
	}
	for name, inject := range faults {
		for _, pause := range []time.Duration{500 * time.Millisecond, 800 * time.Millisecond, 1200 * time.Millisecond} {
			for _, traffic := range []time.Duration{time.Millisecond, 600 * time.Millisecond} {
				inWorld(t, threeSites, func(w *world) {
					c := w.connected(client.Options{InOrder: true})
					w.stream(c, traffic)
					for _, m := range w.machines {
						hang(m)
						time.AfterFunc(pause, func() { m.Set(apitest.Healthy) })
					}
					w.stream(c, time.Millisecond)
					time.Sleep(time.Millisecond)
					inject(w.machines[0])
					hang(w.machines[1])
					if s := w.stream(c, time.Millisecond); s.slowest > 5*time.Second {
						w.Errorf("%s, after %v of calls and a pause of %v: a call took %v", name, traffic, pause, s.slowest)
					}
				})
			}
		}
	}
}

func TestAQuietClientReplacesTheSpareThatItLostDuringAnOverload(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c := w.connected(client.Options{InOrder: true, KeepSpare: true})
		time.Sleep(time.Minute)
		w.overloadAll(c)
		w.machines[1].kill()
		w.stream(c, time.Millisecond)
		time.Sleep(2 * time.Minute)
		if w.machines[2].dials() == 0 {
			w.Error("it has no spare")
		}
	})
}
