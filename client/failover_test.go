package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestClientsSpreadOverTheNearestSiteAndReturnToIt(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		var clients []*client.Client
		for range 40 {
			clients = append(clients, w.connected(client.Options{}))
		}
		census := func() (counts [5]int) {
			time.Sleep(10 * time.Second)
			for _, c := range clients {
				for i, m := range w.machines {
					if c.Address() == m.address {
						counts[i]++
					}
				}
			}
			return counts
		}
		home := census()
		if home[0]+home[1] != 40 || home[0] == 0 || home[1] == 0 {
			w.Fatalf("at first: %v", home)
		}
		w.machines[0].kill()
		w.machines[1].Set(apitest.Recovering)
		if away := census(); away[2]+away[3] != 40 || away[2] == 0 || away[3] == 0 {
			w.Fatalf("with their site down: %v", away)
		}
		w.machines[0].start()
		w.machines[1].Set(apitest.Healthy)
		if back := census(); back != home {
			w.Fatalf("afterwards: %v, want %v", back, home)
		}
		w.machines[0].Set(apitest.Degraded)
		if moved := census(); moved[1] != 40 {
			w.Fatalf("with one replica's link slow: %v", moved)
		}
	})
}

func TestAReplicaThatWasDownAtFirstIsFound(t *testing.T) {
	inWorld(t, []float64{12, 0.2}, func(w *world) {
		w.machines[1].kill()
		c := w.connected(client.Options{})
		w.machines[1].start()
		time.Sleep(5 * time.Second)
		if c.Address() != w.machines[1].address {
			w.Errorf("it still uses %s", c.Address())
		}
	})
}

// A stream sends a transfer every millisecond, and remembers the slowest.
type stream struct {
	mu         sync.Mutex
	slowest    time.Duration
	duplicates int
}

func (w *world) stream(c *client.Client, d time.Duration) *stream {
	var s stream
	var calls sync.WaitGroup
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Millisecond) {
		transfer, start := payment(), time.Now()
		calls.Add(1)
		c.SubmitAsync(time.Time{}, []client.Op{transfer.Op()}, func(receipts []client.Receipt, err error) {
			defer calls.Done()
			if err != nil || receipts[0].Position != w.position(transfer.ID) {
				w.Errorf("got %v, %v for the transfer at %d", receipts, err, w.position(transfer.ID))
				return
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.slowest = max(s.slowest, time.Since(start))
			if receipts[0].Duplicate {
				s.duplicates++
			}
		})
	}
	calls.Wait()
	return &s
}

func TestFailover(t *testing.T) {
	mode := func(mode apitest.Mode) func(*machine) { return func(m *machine) { m.Set(mode) } }
	for name, test := range map[string]struct {
		inject func(*machine)
		within time.Duration
	}{
		"killed":     {(*machine).kill, 10 * time.Millisecond},
		"recovering": {mode(apitest.Recovering), 10 * time.Millisecond},
		"refusing":   {mode(apitest.FalselyReady), 10 * time.Millisecond},
		"adrift":     {mode(apitest.Electing), 300 * time.Millisecond},
		"frozen":     {(*machine).freeze, 350 * time.Millisecond},
		"hung":       {mode(apitest.Hung), 700 * time.Millisecond},
		"forgetful":  {mode(apitest.LosesOutcomes), 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, threeSites, func(w *world) {
				c := w.connected(client.Options{})
				time.AfterFunc(100*time.Millisecond, func() { test.inject(w.at(c.Address())) })
				if s := w.stream(c, time.Second); s.slowest > test.within {
					w.Errorf("a call took %v", s.slowest)
				}
			})
		})
	}
}

func TestAFrozenSiteIsLeftBehind(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		c := w.connected(client.Options{})
		w.machines[0].freeze()
		w.machines[1].freeze()
		if s := w.stream(c, time.Second); s.slowest > 450*time.Millisecond {
			w.Errorf("a call took %v", s.slowest)
		}
	})
}

func TestDrainingLosesNothingAndRepeatsNothing(t *testing.T) {
	inWorld(t, []float64{4, 8}, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		time.AfterFunc(100*time.Millisecond, func() {
			ctx := w.within(time.Second)
			m.server.Drain(ctx)
			if ctx.Err() != nil {
				w.Error("the client did not leave")
			}
			m.kill()
		})
		if s := w.stream(c, 2*time.Second); s.slowest > 40*time.Millisecond || s.duplicates > 0 {
			w.Errorf("a call took %v, and %d were sent twice", s.slowest, s.duplicates)
		}
	})
}

func TestTail(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		c := w.connected(client.Options{})
		w.stream(c, 200*time.Millisecond)
		w.log.Expire(120)
		err := c.Tail(w.Context(), 7, nil)
		if expired, ok := errors.AsType[*client.ExpiredError](err); !ok || expired.Oldest != 121 {
			w.Fatalf("got %v", err)
		}

		go w.stream(c, 3*time.Second)
		time.AfterFunc(500*time.Millisecond, w.machines[0].kill)
		time.AfterFunc(1000*time.Millisecond, w.machines[1].freeze)
		time.AfterFunc(1500*time.Millisecond, func() { w.machines[2].Set(apitest.Recovering) })
		time.AfterFunc(2000*time.Millisecond, func() { w.machines[3].Set(apitest.Electing) })
		next := uint64(121)
		err = c.Tail(w.within(5*time.Second), 0, func(records []client.Record) error {
			for _, r := range records {
				if r.Position != next || w.position(r.Op.ID) != next {
					return fmt.Errorf("got %+v at %d", r, next)
				}
				next++
			}
			return nil
		})
		if !errors.Is(err, context.DeadlineExceeded) || next != 3201 {
			w.Errorf("it ended before position %d with %v", next, err)
		}
	})
}

// TestVerdictsHoldUnderRandomFaults checks what each caller was told against the
// log, after every delayed request has had its chance to commit.
func TestVerdictsHoldUnderRandomFaults(t *testing.T) {
	var acknowledged, refused, unknown int
	for seed := range uint64(40) {
		inWorld(t, []float64{0.2, 2, 12}, func(w *world) {
			c := w.client(client.Options{MaxPending: 300})
			calm := make(chan struct{})
			go w.injectRandomFaults(rand.New(rand.NewPCG(seed, 1)), 5*time.Second, calm)
			verdicts := w.callAtRandom(c, rand.New(rand.NewPCG(seed, 2)), calm)
			time.Sleep(time.Minute)
			for _, v := range verdicts {
				switch at := w.position(v.id); {
				case v.calls != 1 || v.late > 2*time.Millisecond:
					w.Fatalf("seed %d: a call ended %d times, %v after its deadline", seed, v.calls, v.late)
				case v.err == nil && v.position == at && at != 0:
					acknowledged++
				case errors.Is(v.err, client.ErrRefused) && at == 0:
					refused++
				case errors.Is(v.err, client.ErrUnknown):
					unknown++
				default:
					w.Fatalf("seed %d: a caller was told position %d, %v, and the log has it at %d", seed, v.position, v.err, at)
				}
			}
			if s := w.stream(c, 400*time.Millisecond); s.slowest > time.Millisecond {
				w.Errorf("seed %d: once all was well, a call took %v", seed, s.slowest)
			}
		})
	}
	t.Logf("%d acknowledged, %d refused, %d unknown", acknowledged, refused, unknown)
	if min(acknowledged, refused, unknown) < 1000 {
		t.Error("the faults did not bring about every kind of verdict")
	}
}

type verdict struct {
	id       client.ID
	position uint64
	err      error
	calls    int
	late     time.Duration
}

func (w *world) callAtRandom(c *client.Client, random *rand.Rand, until <-chan struct{}) (verdicts []*verdict) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-until:
			return verdicts
		case <-time.After(time.Duration(random.IntN(3)*random.IntN(5)) * time.Millisecond):
		}
		ops := []client.Op{payment().Op(), payment().Op(), payment().Op()}[random.IntN(3):]
		v, deadline := &verdict{id: ops[len(ops)-1].ID}, time.Now().Add(time.Duration(random.IntN(900))*time.Millisecond)
		verdicts = append(verdicts, v)
		calls.Add(1)
		done := func(receipts []client.Receipt, err error) {
			v.err, v.calls, v.late = err, v.calls+1, time.Since(deadline)
			if err == nil {
				v.position = receipts[len(ops)-1].Position
			}
			calls.Done()
		}
		if random.IntN(2) == 0 {
			c.SubmitAsync(deadline, ops, done)
			continue
		}
		ctx, cancel := context.WithCancel(w.Context())
		time.AfterFunc(time.Until(deadline), cancel)
		go func() { done(c.Submit(ctx, ops)) }()
	}
}

func (w *world) injectRandomFaults(random *rand.Rand, d time.Duration, calm chan<- struct{}) {
	heal := func(m *machine) { m.thaw(); m.start(); m.Set(apitest.Healthy) }
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond) {
		switch m := w.machines[random.IntN(len(w.machines))]; random.IntN(7) {
		case 0:
			m.kill()
		case 1:
			m.freeze()
		case 2, 3, 4:
			m.Set(apitest.Mode(random.IntN(int(apitest.Hung) + 1)))
		default:
			heal(m)
		}
	}
	for _, m := range w.machines {
		heal(m)
	}
	close(calm)
}
