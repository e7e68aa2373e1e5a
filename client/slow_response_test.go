package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// A tricklingConn delivers 200 kbit/s, in small pieces, while its flag is set.
type tricklingConn struct {
	net.Conn
	trickling *atomic.Bool
}

func (c tricklingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 500)])
	if c.trickling.Load() {
		time.Sleep(time.Duration(n) * 40 * time.Microsecond)
	}
	return n, err
}

// withTrickle returns a client of the first machine, and a look-up whose response is large.
// From then on, whatever the first few machines send to that client trickles.
func (w *world) withTrickle(machines int) (c *client.Client, lookUp func() (took time.Duration)) {
	var trickling atomic.Bool
	options := client.Options{InOrder: true}
	for _, m := range w.machines {
		options.Addresses = append(options.Addresses, m.address)
	}
	options.Dial = func(_ context.Context, address string) (net.Conn, error) {
		conn, err := w.at(address).dial()
		if err == nil && address <= w.machines[machines-1].address {
			conn = tricklingConn{conn, &trickling}
		}
		return conn, err
	}
	c, err := client.New(options)
	w.must(err)
	w.Cleanup(func() { c.Close() })

	var ids []client.ID
	var ops []client.Op
	for range client.MaxRead {
		transfer := payment()
		transfer.Memo = make([]byte, 100)
		ids, ops = append(ids, transfer.ID), append(ops, transfer.Op())
	}
	_, err = c.Submit(w.Context(), ops)
	w.must(err)
	trickling.Store(true)
	return c, func() time.Duration {
		began := time.Now()
		_, _, err := c.Lookups(w.Context(), ids)
		w.must(err)
		return time.Since(began)
	}
}

func TestAReplicaWhoseResponseTricklesIsLeftForOneThatIsQuick(t *testing.T) {
	for faulty, within := range map[int]time.Duration{1: 2 * time.Second, 2: 4 * time.Second} {
		inWorld(t, threeSites, func(w *world) {
			_, lookUp := w.withTrickle(faulty)
			if took := lookUp(); took > within {
				w.Errorf("with %d faulty replicas, the look-up held the connection for %v", faulty, took)
			}
		})
	}
}

func TestAClientWhoseOwnLinkIsThinStaysForItsResponses(t *testing.T) {
	for _, roundTrips := range [][]float64{alone, threeSites} {
		inWorld(t, roundTrips, func(w *world) {
			_, lookUp := w.withTrickle(len(roundTrips))
			const transit = 6340 * time.Millisecond // of one response
			for i := range 4 {
				if took := lookUp(); took > transit {
					w.Errorf("look-up %d took %v", i, took)
				}
			}
		})
	}
}

func TestAReplicaThatFreezesInTheMiddleOfAResponseIsLeft(t *testing.T) {
	inWorld(t, []float64{1, 1}, func(w *world) {
		_, lookUp := w.withTrickle(1)
		time.AfterFunc(500*time.Millisecond, w.machines[0].freeze)
		if took := lookUp(); took > 1100*time.Millisecond {
			w.Errorf("the look-up took %v", took)
		}
	})
}

func TestAResponseThatTakesHalfAMinuteIsAwaitedOnOneConnection(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, _ := w.withTrickle(1)
		var ids []client.ID
		for range 700 {
			transfer := payment()
			transfer.Memo = make([]byte, 1000)
			_, err := c.Transfer(w.Context(), transfer)
			w.must(err)
			ids = append(ids, transfer.ID)
		}
		_, _, err := c.Lookups(w.within(35*time.Second), ids)
		w.must(err)
	})
}
