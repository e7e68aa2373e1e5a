package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

func TestManyClientsSeldomDialADeadReplica(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.slowTo(time.Millisecond)
		}
		clients := w.manyClients(500)
		time.Sleep(10 * time.Second)
		dead := w.machines[0]
		dead.kill()
		var dials []int
		for range 12 {
			before := dead.attempts()
			time.Sleep(5 * time.Second)
			dials = append(dials, dead.attempts()-before)
			for _, c := range clients {
				w.must(c.Connect(w.within(time.Millisecond)))
			}
		}
		w.Logf("dials of the dead replica in each 5 s of the first minute: %v", dials)
		w.Logf("dials of the live replicas: %d and %d", w.machines[1].attempts(), w.machines[2].attempts())
		if dials[0] > len(clients)/2 {
			w.Errorf("%d idle clients dialled a dead replica %d times in 5 s", len(clients), dials[0])
		}
	})
}

// The clients of a process share what they know of an address, but may reach it in different ways.
func TestOtherClientsFailedDialsDoNotKeepAClientFromItsReplica(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		c, m := w.connected(client.Options{}), w.machines[0]
		for range 200 {
			cutOff, err := client.New(client.Options{
				Addresses: []string{m.address},
				Dial:      func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route") },
			})
			w.must(err)
			w.Cleanup(func() { cutOff.Close() })
		}
		time.Sleep(time.Second)
		m.kill()
		m.start()
		_, err := c.Transfer(w.within(2*time.Second), payment())
		w.must(err)
	})
}
