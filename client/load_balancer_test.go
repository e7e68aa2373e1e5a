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
