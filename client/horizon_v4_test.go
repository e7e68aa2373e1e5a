package client_test

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func version4() *apitest.Log { return apitest.NewLog(1).AtVersion4() }

func TestAnAttemptLeftAtAFrozenReplicaDoesNotOutliveItsID(t *testing.T) {
	inWorldOf(t, version4, []float64{1, 2}, func(w *world) {
		c, transfer := paid(w)
		w.machines[0].Set(apitest.Hung)
		receipt, err := c.Transfer(w.Context(), transfer)
		w.must(err)
		if !receipt.Duplicate {
			w.Fatalf("got %+v, want a duplicate", receipt)
		}
		w.log.Expire(1)
		w.machines[0].Set(apitest.Healthy)
		if at := w.position(transfer.ID); at != 1 {
			w.Errorf("it ran again, at position %d", at)
		}
	})
}

func TestAReceiptThatALateAttemptCouldContradictIsWithheld(t *testing.T) {
	inWorldOf(t, version4, []float64{1, 2}, func(w *world) {
		c, transfer := paid(w)
		w.log.AdvanceHorizon(1)
		receipt, err := c.Transfer(w.Context(), transfer)
		w.must(err)
		if !receipt.Duplicate {
			w.Fatalf("with no attempt in doubt, got %+v, want a duplicate", receipt)
		}
		w.machines[0].Set(apitest.Hung)
		_, err = c.Transfer(w.Context(), transfer)
		w.wantFailure(err, client.ErrUnknown)
	})
}

func TestACallThatOutlivesHistoryDoesNotRunTwice(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		c, transfer := w.connected(client.Options{}), payment()
		w.machines[0].Set(apitest.LosesOutcomes)
		time.AfterFunc(time.Second, func() {
			w.machines[0].Set(apitest.FalselyReady)
			time.Sleep(time.Second)
			w.log.Expire(1)
			w.machines[0].Set(apitest.Healthy)
		})
		_, err := c.Transfer(w.Context(), transfer)
		w.wantFailure(err, client.ErrUnknown)
		if w.position(transfer.ID) != 1 {
			w.Errorf("it ran again, at position %d", w.position(transfer.ID))
		}
	})
}

func TestAQuietClientLearnsTheHorizonUnnoticed(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		c, _ := paid(w)
		w.log.Expire(1)
		time.Sleep(time.Second)
		began := time.Now()
		_, err := c.Transfer(w.Context(), payment())
		w.must(err)
		if time.Since(began) > 2*time.Millisecond {
			w.Errorf("it took %v, want two round trips", time.Since(began))
		}
	})
}

func TestAClientThatWaitedForAReplicaKnowsItsHorizon(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		w.machines[0].Set(apitest.Recovering)
		w.log.Commit((&ledger.Op{Kind: ledger.OpenAccount, ID: ledger.ID{1}, Currency: ledger.Currency{'E', 'U', 'R'}}).Append(nil))
		w.log.Expire(1)
		time.AfterFunc(500*time.Millisecond, func() {
			w.machines[0].Set(apitest.LosesOutcomes)
			time.Sleep(time.Second)
			w.machines[0].Set(apitest.Healthy)
		})
		time.Sleep(100 * time.Millisecond)
		_, err := w.client(client.Options{}).Transfer(w.Context(), payment())
		w.must(err)
	})
}

func TestARetryWhoseIDExpiresWhileItsReplicaRestartsIsNotSent(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		_, transfer := paid(w)
		w.machines[0].kill()
		time.AfterFunc(250*time.Millisecond, func() { w.log.Expire(1) })
		time.AfterFunc(500*time.Millisecond, w.machines[0].start)
		_, err := w.client(client.Options{}).Transfer(w.Context(), transfer)
		w.wantPaidOnce(transfer, err, client.ErrRefused)
	})
}

// A busy client leaves a replica that pauses for a few milliseconds.
func TestAFalseAlarmLeavesNothingInDoubt(t *testing.T) {
	inWorldOf(t, version4, []float64{0.2, 0.3}, func(w *world) {
		c, transfer := paid(w)
		w.stream(c, 2*time.Second)
		w.log.AdvanceHorizon(1)
		w.stream(c, 10*time.Millisecond)
		w.machines[0].freeze()
		time.AfterFunc(30*time.Millisecond, w.machines[0].thaw)
		receipt, err := c.Transfer(w.Context(), transfer)
		w.must(err)
		if !receipt.Duplicate || receipt.Position != 1 || c.Address() != w.machines[1].address {
			w.Errorf("got %+v from %s, want the first receipt from the spare", receipt, c.Address())
		}
	})
}

func TestAReceiptThatALateAttemptDidContradictIsWithheld(t *testing.T) {
	inWorldOf(t, version4, []float64{0.2, 0.3}, func(w *world) {
		c, transfer := paid(w)
		w.stream(c, 2*time.Second)
		w.log.AdvanceHorizon(1)
		w.stream(c, 10*time.Millisecond)
		w.machines[0].freeze()
		time.AfterFunc(30*time.Millisecond, func() {
			w.log.Expire(1)
			w.machines[0].thaw()
		})
		_, err := c.Transfer(w.Context(), transfer)
		w.wantFailure(err, client.ErrUnknown)
		if w.position(transfer.ID) == 1 {
			w.Error("the late attempt did not run")
		}
	})
}

func TestALateResponseClearsOnlyItsOwnAttempt(t *testing.T) {
	inWorldOf(t, version4, []float64{0.2, 0.3, 0.4}, func(w *world) {
		c, transfer := paid(w)
		w.stream(c, 2*time.Second)
		w.log.AdvanceHorizon(1)
		w.stream(c, 10*time.Millisecond)
		w.machines[0].freeze()
		hang(w.machines[1])
		go func() {
			for c.Address() != w.machines[2].address {
				time.Sleep(time.Millisecond)
			}
			w.machines[1].Set(apitest.Healthy)
		}()
		_, err := c.Transfer(w.Context(), transfer)
		w.wantFailure(err, client.ErrUnknown)
	})
}

// wantPaidOnce checks that a retry of the log's first transfer has failed as stale, and has not run.
func (w *world) wantPaidOnce(transfer client.Transfer, err error, kind error) {
	w.Helper()
	time.Sleep(time.Minute) // for any attempt that is still on its way
	if at := w.position(transfer.ID); at != 1 {
		w.Fatalf("it ran again, at position %d", at)
	}
	w.wantFailure(err, kind, client.ErrStale)
}

func TestARetryWhoseIDExpiresOnTheWayIsNotSentAgain(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		c, transfer := paid(w)
		w.machines[0].freeze()
		time.AfterFunc(time.Second, func() { w.log.Expire(1); w.machines[0].thaw() })
		_, err := c.Transfer(w.Context(), transfer)
		w.wantPaidOnce(transfer, err, client.ErrRefused)
	})
}

func TestARetryWhoseIDExpiresDuringAFailoverIsNotSentAgain(t *testing.T) {
	inWorldOf(t, version4, []float64{1, 2}, func(w *world) {
		c, transfer := paid(w)
		w.machines[0].freeze()
		time.AfterFunc(100*time.Millisecond, func() { w.log.Expire(1) })
		_, err := c.Transfer(w.Context(), transfer)
		w.wantPaidOnce(transfer, err, client.ErrUnknown)
	})
}

func TestARetryWhoseIDExpiresBeforeANewClientConnectsIsNotSent(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		_, transfer := paid(w)
		w.machines[0].freeze()
		time.AfterFunc(time.Second, func() { w.log.Expire(1) })
		time.AfterFunc(2*time.Second, w.machines[0].thaw)
		c := w.client(client.Options{})
		// A younger call in the same batch is not held to the older call's horizon.
		younger := make(chan error, 1)
		time.AfterFunc(1500*time.Millisecond, func() {
			_, err := c.Transfer(w.Context(), payment())
			younger <- err
		})
		_, err := c.Transfer(w.Context(), transfer)
		w.wantPaidOnce(transfer, err, client.ErrRefused)
		w.must(<-younger)
	})
}

func TestAClientThatWasIdleForLongerThanTheWindowFailsOver(t *testing.T) {
	inWorldOf(t, version4, []float64{1, 2}, func(w *world) {
		w.log.LimitHistory()
		c, _ := paid(w)
		_, err := w.connected(client.Options{}).Submit(w.Context(), []client.Op{payment().Op(), payment().Op()})
		w.must(err)
		w.machines[0].freeze()
		w.log.Expire(3)
		time.Sleep(time.Minute)
		_, err = c.Transfer(w.Context(), payment())
		w.must(err)
	})
}

// payAcrossSuspension makes a call after a quiet spell. Its first attempt commits, and then the client's machine
// is suspended, with its clock, until that attempt's id has expired. The second replica plays the cluster of that
// later time, in which the horizon last moved 5 s before the client resumed.
func payAcrossSuspension(w *world, quiet time.Duration) {
	w.log.LimitHistory()
	earlier, transfer := payment(), payment()
	later := version4()
	for _, id := range []client.ID{earlier.ID, transfer.ID, client.NewID()} {
		later.Commit((&ledger.Op{Kind: ledger.Transfer, ID: ledger.ID(id), Debit: ledger.ID{'a'}, Credit: ledger.ID{'b'}, Amount: 1}).Append(nil))
	}
	w.machines[1].kill()
	w.machines[1].Replica = &apitest.Replica{Log: later, Slot: 1}
	w.machines[1].start()
	time.AfterFunc(15*time.Second, func() { later.Expire(3) })

	time.Sleep(20*time.Second - quiet)
	c := w.connected(client.Options{InOrder: true})
	_, err := c.Transfer(w.Context(), earlier)
	w.must(err)
	time.Sleep(quiet)
	w.machines[0].Set(apitest.LosesOutcomes)
	_, err = c.Transfer(w.Context(), transfer)
	if first, second := w.position(transfer.ID), later.Position(ledger.ID(transfer.ID)); first != 2 || second != 2 {
		w.Fatalf("one call ran at position %d, and then at %d", first, second)
	}
	w.wantFailure(err, client.ErrUnknown, client.ErrStale)
}

func TestACallDoesNotRunTwiceIfTheClientsClockStandsStill(t *testing.T) {
	for _, quiet := range []time.Duration{0, 10 * time.Second} {
		inWorldOf(t, version4, []float64{1, 2}, func(w *world) { payAcrossSuspension(w, quiet) })
	}
}

// The first replica has wrongly executed two retries anew, so it takes the log to end beyond the call's position.
func TestAReplicaThatOvercountsMakesNoSuspendedClientPayTwice(t *testing.T) {
	for _, quiet := range []time.Duration{0, 10 * time.Second} {
		inWorldOf(t, version4, []float64{1, 2}, func(w *world) {
			wrong := w.machines[0]
			wrong.kill()
			wrong.Replica = &apitest.Replica{Log: w.log, Overcount: 2}
			wrong.start()
			payAcrossSuspension(w, quiet)
		})
	}
}

func TestAQuietClientPingsBeforeAWriteOnlyIfHistoryExpires(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		c, _ := paid(w)
		wantRoundTrips := func(quiet, want time.Duration) {
			w.Helper()
			time.Sleep(quiet)
			began := time.Now()
			_, err := c.Transfer(w.Context(), payment())
			w.must(err)
			if took := time.Since(began); took != want*time.Millisecond {
				w.Errorf("after %v, a write took %v, want %d round trips", quiet, took, want)
			}
		}
		wantRoundTrips(2*time.Second, 1)
		w.log.LimitHistory()
		wantRoundTrips(2*time.Second, 2)
		wantRoundTrips(900*time.Millisecond, 1)
	})
}

// The write waits for a ping, and that must not slow the failover. Each limit is 10 ms over the time that it takes where no history expires.
func TestAQuietClientLeavesFaultyReplicasAsSoonIfHistoryExpires(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		fault               func(first, second *machine)
		withoutSpare, spare time.Duration
	}{
		"frozen":                    {func(first, _ *machine) { first.freeze() }, 335 * ms, 25 * ms},
		"hung":                      {func(first, _ *machine) { hang(first) }, 625 * ms, 620 * ms},
		"a frozen site":             {func(first, second *machine) { first.freeze(); second.freeze() }, 440 * ms, 235 * ms},
		"dead, and the next frozen": {func(first, second *machine) { first.kill(); second.freeze() }, 120 * ms, 340 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			for keepSpare, limit := range map[bool]time.Duration{false: c.withoutSpare, true: c.spare} {
				inWorldOf(t, version4, []float64{1, 1, 2}, func(w *world) {
					w.log.LimitHistory()
					quiet := w.connected(client.Options{InOrder: true, KeepSpare: keepSpare})
					time.Sleep(25 * time.Second) // for the spare to open
					c.fault(w.machines[0], w.machines[1])
					began := time.Now()
					_, err := quiet.Transfer(w.Context(), payment())
					w.must(err)
					if took := time.Since(began); took > limit {
						w.Errorf("with KeepSpare %v, the failover took %v", keepSpare, took)
					}
				})
			}
		})
	}
}

// The first call ends while the client still waits for its ping. The spare then answers a ping of its own.
func TestAQuietClientLeavesAFrozenReplicaAlthoughItsCallHasEnded(t *testing.T) {
	inWorldOf(t, version4, []float64{1, 1}, func(w *world) {
		w.log.LimitHistory()
		quiet := w.connected(client.Options{InOrder: true, KeepSpare: true})
		time.Sleep(25 * time.Second) // for the spare to open
		w.machines[0].freeze()
		_, err := quiet.Transfer(w.within(5*time.Millisecond), payment())
		w.wantFailure(err, client.ErrRefused)
		time.Sleep(time.Second)
		_, err = quiet.Transfer(w.within(5*time.Second), payment())
		w.must(err)
	})
}

// The upgrade makes the horizon final, but the id had expired before.
func TestARetryWhoseIDExpiresJustBeforeTheUpgradeIsNotSent(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		_, transfer := paid(w)
		w.machines[0].kill()
		time.AfterFunc(250*time.Millisecond, func() { w.log.Expire(1); w.log.Finalize() })
		time.AfterFunc(500*time.Millisecond, w.machines[0].start)
		_, err := w.client(client.Options{}).Transfer(w.Context(), transfer)
		w.wantPaidOnce(transfer, err, client.ErrRefused)
	})
}

func TestAfterTheUpgradeAQuietClientNeitherPingsNorIsStale(t *testing.T) {
	inWorldOf(t, version4, []float64{1}, func(w *world) {
		w.log.LimitHistory()
		c, _ := paid(w)
		w.log.Expire(1)
		w.log.Finalize()
		time.Sleep(time.Minute)
		for i := range 3 {
			began := time.Now()
			_, err := c.Transfer(w.Context(), payment())
			w.must(err)
			if took := time.Since(began); took != time.Millisecond {
				w.Errorf("a write took %v, want one round trip", took)
			}
			w.log.Expire(2 + i)
			time.Sleep(time.Minute)
		}
		w.machines[0].kill()
		time.AfterFunc(500*time.Millisecond, w.machines[0].start)
		_, err := w.client(client.Options{}).Transfer(w.Context(), payment())
		w.must(err)
	})
}
