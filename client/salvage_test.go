package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// The reader must not wait for the replicas that are still down, as it would through an outage.
func TestATailEndsWhenItsLogIsSalvaged(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		c := w.connected(client.Options{})
		ended := make(chan error, 1)
		go func() { ended <- c.Tail(w.within(time.Minute), 1, func([]client.Record) error { return nil }) }()
		time.Sleep(time.Second)
		for _, m := range w.machines {
			m.kill()
		}
		survivor := w.machines[1]
		survivor.Replica = &apitest.Replica{Log: apitest.NewLog(2), Predecessor: &status.Predecessor{LogID: c.LogID(), Position: 7}}
		survivor.start()

		err := <-ended
		salvaged, ok := errors.AsType[*client.SalvagedError](err)
		if !ok || !errors.Is(err, client.ErrWrongLog) || salvaged.Position != 7 || salvaged.New != survivor.LogID().String() {
			w.Errorf("got %v", err)
		}
	})
}

// The restore was done again with a better target, so the client's log is not the new log's predecessor.
func TestAClientOfAReplacedLogLearnsHowFarToRewind(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c := w.connected(client.Options{})
		m := w.machines[0]
		m.kill()
		m.Replica = &apitest.Replica{
			Log: apitest.NewLog(2), Predecessor: &status.Predecessor{LogID: "07", Position: 10}, Forks: []status.Predecessor{{LogID: c.LogID(), Position: 4}},
		}
		m.start()

		err := c.Tail(w.within(time.Minute), 1, func([]client.Record) error { return nil })
		if salvaged, ok := errors.AsType[*client.SalvagedError](err); !ok || salvaged.Position != 4 {
			w.Errorf("got %v", err)
		}
		if log, shared := w.connected(client.Options{}).EarliestFork(); log != c.LogID() || shared != 4 {
			w.Errorf("a new client's earliest fork is %s, at position %d", log, shared)
		}
	})
}

// The founding of a salvaged log waits for a copy, and so outlasts any one attempt.
func TestInitRecognisesItsFoundingOfASalvagedLog(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		_, err := w.connected(client.Options{}).Transfer(w.Context(), payment())
		w.must(err)
		m := w.machines[0]
		m.kill()
		m.Replica = &apitest.Replica{Log: w.log, Predecessor: &status.Predecessor{LogID: "07", Position: 1}}
		m.FoundingTimesOut.Store(true)
		m.start()
		_, err = w.client(client.Options{}).Init(w.Context())
		w.must(err)
	})
}

// An unfoundedReplica holds a salvaged log, and becomes ready when it is told to found that log.
type unfoundedReplica struct {
	*apitest.Replica
	position uint64
}

func (r unfoundedReplica) Status() status.Replica {
	report := r.Replica.Status()
	report.LogID, report.Position = r.LogID().String(), r.position
	return report
}

func (r unfoundedReplica) Found(ctx context.Context, settings statemachine.Settings, mayBegin bool) (vsr.LogID, error) {
	r.Set(apitest.Healthy)
	return r.Replica.Found(ctx, settings, mayBegin)
}

func TestInitRecognisesItsFoundingOfALogThatKeptMoreThanItShares(t *testing.T) { initSalvagedAt(t, 1) }

// An overdue hold expires, or a waiting client writes, before Init hears of its success.
func TestInitRecognisesItsFoundingOfALogThatHasGrownSince(t *testing.T) { initSalvagedAt(t, 0) }

// initSalvagedAt founds a salvaged log that ends at a position. The first attempt times out, and the log then ends at position 1.
func initSalvagedAt(t *testing.T, position uint64) {
	fake := &apitest.Replica{Log: apitest.NewLog(2), Predecessor: &status.Predecessor{LogID: "07", Position: 0}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, credentials := apitest.Certificates(t, "test")
	server := api.New(api.Options{Backend: unfoundedReplica{fake, position}, Credentials: credentials, Plaintext: true})
	go func() { _ = server.Serve(listener) }()
	defer server.Close(t.Context())
	c, err := client.New(client.Options{Addresses: []string{listener.Addr().String()}, Timeout: 2 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Transfer(t.Context(), payment()); err != nil {
		t.Fatal(err)
	}
	fake.Set(apitest.Recovering)
	fake.FoundingTimesOut.Store(true)
	if _, err := c.Init(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAnInitThatMayStillFinishHasAnUnknownOutcome(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		w.machines[0].OnFound = w.machines[0].freeze
		c := w.connected(client.Options{})
		_, err := c.Init(w.within(time.Minute))
		w.wantFailure(err, client.ErrUnknown)
	})
}
