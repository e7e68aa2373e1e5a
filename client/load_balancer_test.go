package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

// The client's only address is a load balancer, which sends each new connection to a ready replica.
func TestAClientBehindALoadBalancerLeavesAReplicaThatIsNotReady(t *testing.T) {
	for _, test := range []string{"the replica fails later", "the balancer notices a second late"} {
		t.Run(test, func(t *testing.T) {
			inWorld(t, []float64{1, 1, 1}, func(w *world) {
				var backend, dials atomic.Int32
				connect := func() *client.Client {
					c, err := client.New(client.Options{
						Addresses: []string{"localhost:7400"}, FixedAddresses: true,
						Dial: func(context.Context, string) (net.Conn, error) {
							dials.Add(1)
							return w.machines[backend.Load()].dial()
						},
					})
					w.must(err)
					w.Cleanup(func() { c.Close() })
					return c
				}
				var c *client.Client
				if test == "the replica fails later" {
					c = connect()
					_, err := c.Transfer(w.Context(), payment())
					w.must(err)
				}
				w.machines[0].Set(apitest.Recovering)
				if c == nil {
					c = connect()
				}
				time.Sleep(time.Second)
				backend.Store(1)
				var err error
				for range 20 {
					if _, err = c.Transfer(w.Context(), payment()); err == nil {
						return
					}
				}
				made := dials.Load()
				_, fresh := connect().Transfer(w.Context(), payment())
				w.Errorf("every call failed for ten minutes, in which the client dialled %d time(s). The last error: %v. A new client's error: %v", made, err, fresh)
			})
		})
	}
}

// Thousands of clients wait for a cluster that can't serve, and must not load it with handshakes.
func TestAClientWithTheReplicasOwnAddressesSeldomDialsThemAgain(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		c := w.connected(client.Options{InOrder: true})
		for _, m := range w.machines {
			m.Set(apitest.Recovering)
		}
		time.Sleep(time.Second)
		before := w.attempts()
		_, err := c.Transfer(w.within(50*time.Second), payment())
		w.wantFailure(err, client.ErrRefused)
		if dials := w.attempts() - before; dials > 0 {
			w.Errorf("it dialled %d more times", dials)
		}
	})
}

// While no replica was ready, all three load balancers led the client to the two that are still not ready.
func TestAClientBehindSeveralLoadBalancersFindsAReplicaThatIsReady(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		var dials, firstBackend atomic.Int32
		for _, m := range w.machines[:2] {
			m.Set(apitest.Recovering)
		}
		c, err := client.New(client.Options{
			Addresses: []string{"localhost:7401", "localhost:7402", "localhost:7403"}, FixedAddresses: true, InOrder: true,
			Dial: func(context.Context, string) (net.Conn, error) {
				return w.machines[firstBackend.Load()+dials.Add(1)%2].dial()
			},
		})
		w.must(err)
		w.Cleanup(func() { c.Close() })
		time.Sleep(time.Second)
		firstBackend.Store(2)
		_, err = c.Transfer(w.within(5*time.Second), payment())
		w.must(err)
	})
}
