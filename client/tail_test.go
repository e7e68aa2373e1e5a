package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// firstPage tails the log until the first page arrives, and returns the client's log id at that moment.
func (w *world) firstPage(c *client.Client, from uint64) (logID string) {
	w.Helper()
	enough := errors.New("enough")
	err := c.Tail(w.within(time.Minute), from, func([]client.Record) error {
		logID = c.LogID()
		return enough
	})
	if !errors.Is(err, enough) {
		w.Fatalf("got %v, want a page", err)
	}
	return logID
}

func TestTheLogIDIsKnownBeforeTailDeliversARecord(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		paid(w)
		// The client's own dials are backing off by the time that the replica is back.
		w.machines[0].kill()
		c := w.client(client.Options{})
		time.Sleep(time.Second)
		w.machines[0].start()
		if w.firstPage(c, 1) == "" {
			w.Error("the log's id was empty during the first visit")
		}
	})
}

func TestTailStartsAtTheAddressesThatTheClientHasLearned(t *testing.T) {
	inWorld(t, []float64{1, 2}, func(w *world) {
		paid(w)
		old, moved := w.machines[0], w.machines[1]
		old.kill()
		old.Replica = &apitest.Replica{Log: w.log, Announced: []status.Address{{Client: moved.address}}}
		old.start()
		dial := func(_ context.Context, address string) (net.Conn, error) { return w.at(address).dial() }
		c, err := client.New(client.Options{Addresses: []string{old.address}, Dial: dial})
		w.must(err)
		defer c.Close()
		w.must(c.Connect(w.Context()))
		old.kill()
		w.firstPage(c, 1)
	})
}

func TestAHungReadOfHistoryStopsNoTail(t *testing.T) {
	inWorld(t, []float64{1, 2}, func(w *world) {
		disk := make(chan struct{})
		defer close(disk)
		w.machines[0].BeforeRecords = func(from ledger.Position) {
			if from == 1 {
				<-disk
			}
		}
		c := paidThrice(w)
		for range 40 { // more than a replica has turns, and more than it lets wait for the disk
			go c.Tail(w.Context(), 1, func([]client.Record) error { return nil }) //nolint:errcheck // it ends with the test
		}
		time.Sleep(20 * time.Second)
		w.firstPage(c, 3)
		w.firstPage(c, 1)
	})
}

func TestTailLeavesAReplicaWhoseReadersAreAllTaken(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes over a thousand connections")
	}
	inWorld(t, []float64{1, 2}, func(w *world) {
		c := paidThrice(w)
		firstOnly := &world{T: w.T, machines: w.machines[:1]}
		crowd := firstOnly.client(client.Options{FixedAddresses: true})
		disk := make(chan struct{})
		defer close(disk)
		w.machines[0].BeforeRecords = func(ledger.Position) { <-disk }
		for range 1024 { // as many as a replica serves
			go crowd.Tail(w.Context(), 1, func([]client.Record) error { return nil }) //nolint:errcheck // it ends with the test
		}
		time.Sleep(time.Second)
		began := time.Now()
		w.firstPage(c, 1)
		if took := time.Since(began); took > 2*time.Second { // the crowd is refused after four seconds
			w.Errorf("the first page took %v", took)
		}
	})
}

// follow starts a tail, and returns a function that pays once and says how long the tail took to deliver that payment.
func (w *world) follow(c *client.Client) (delay func() time.Duration) {
	var reached atomic.Uint64
	go c.Tail(w.Context(), 1, func(records []client.Record) error { //nolint:errcheck // it ends with the test
		reached.Store(records[len(records)-1].Position)
		return nil
	})
	return func() time.Duration {
		receipt, err := c.Transfer(w.within(time.Minute), payment())
		w.must(err)
		began := time.Now()
		for reached.Load() < receipt.Position && time.Since(began) < time.Minute {
			time.Sleep(10 * time.Millisecond)
		}
		return time.Since(began)
	}
}

func TestTailBacksOffWhileEveryReplicaIsCrowded(t *testing.T) {
	inWorld(t, []float64{1, 2, 3}, func(w *world) {
		c, _ := paid(w)
		for _, m := range w.machines {
			m.Set(apitest.OverloadedHere)
		}
		before := w.attempts()
		time.AfterFunc(40*time.Second, func() {
			if dials := w.attempts() - before; dials > 40 {
				w.Errorf("one tail made %d dials in 40 s", dials)
			}
			w.machines[2].Set(apitest.Healthy)
		})
		w.firstPage(c, 1)
	})
}

// The tail returns to the nearest replica now and then, and is refused each time.
func TestOneCrowdedReplicaHardlyDelaysATail(t *testing.T) {
	inWorld(t, []float64{1, 2, 3}, func(w *world) {
		c, _ := paid(w)
		delay := w.follow(c)
		delay()
		w.machines[0].Set(apitest.OverloadedHere)
		delay() // the read that was waiting
		if took := delay(); took > 2500*time.Millisecond {
			w.Errorf("the tail took %v to leave", took)
		}
		for range 300 {
			time.Sleep(200 * time.Millisecond)
			if took := delay(); took > 200*time.Millisecond {
				w.Fatalf("a later record took %v", took)
			}
		}
	})
}

func TestTailEndsWhenEveryReplicaThatAnswersRejectsIt(t *testing.T) {
	inWorld(t, []float64{1, 2}, func(w *world) {
		c, _ := paid(w)
		w.machines[0].kill()
		w.machines[1].kill() // for good
		w.machines[0].Replica = &apitest.Replica{Log: apitest.NewLog(2)}
		w.machines[0].start()
		err := c.Tail(w.within(time.Hour), 1, func([]client.Record) error { return nil })
		w.wantFailure(err, client.ErrWrongLog)
	})
}

func TestTailOutwaitsAnOutageBesideAnAddressOfAnotherCluster(t *testing.T) {
	inWorld(t, []float64{1, 2}, func(w *world) {
		c, _ := paid(w)
		w.machines[1].kill()
		w.machines[1].Replica = &apitest.Replica{Log: apitest.NewLog(2)}
		w.machines[1].start()
		w.machines[0].Set(apitest.Recovering)
		time.AfterFunc(55*time.Second, func() { w.machines[0].Set(apitest.Healthy) })
		w.firstPage(c, 1)
	})
}
