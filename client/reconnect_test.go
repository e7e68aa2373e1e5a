package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// dialling returns a client that prefers the first machine, and runs wait before each dial.
func (w *world) dialling(wait func(ctx context.Context, address string) error) *client.Client {
	options := client.Options{InOrder: true}
	for _, m := range w.machines {
		options.Addresses = append(options.Addresses, m.address)
	}
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if err := wait(ctx, address); err != nil {
			return nil, err
		}
		return w.at(address).dial()
	}
	c, err := client.New(options)
	w.must(err)
	w.Cleanup(func() { c.Close() })
	return c
}

// In a long queue for dials, whoever gets a turn has nearly run out of time.
func TestAHandshakeThatHasWaitedForItsTurnIsFinished(t *testing.T) {
	inWorld(t, []float64{50}, func(w *world) {
		c := w.dialling(func(context.Context, string) error {
			time.Sleep(2900 * time.Millisecond)
			return nil
		})
		w.must(c.Connect(w.within(4 * time.Second)))
	})
}

func TestAClientConnectsToAReplicaWhoseHandshakesTakeSeconds(t *testing.T) {
	inWorld(t, alone, func(w *world) {
		w.machines[0].slowTo(time.Second) // and a handshake has four packets
		w.must(w.client(client.Options{}).Connect(w.within(20 * time.Second)))
	})
}

func TestAfterASlowHandshakeAQuietClientIsInNoHurryToReturn(t *testing.T) {
	inWorld(t, []float64{1, 1}, func(w *world) {
		c, home := w.connected(client.Options{InOrder: true}), w.machines[0]
		w.machines[1].slowTo(250 * time.Millisecond)
		home.kill()
		time.Sleep(2 * time.Second)
		home.start()
		time.Sleep(5 * time.Second)
		if home.dials() > 0 {
			w.Error("it has dialled again already")
		}
		time.Sleep(20 * time.Second)
		if c.Address() != home.address {
			w.Error("it has not returned")
		}
	})
}

func TestClientsThatWaitForTheirTurnsToDialDoNotDialOtherReplicas(t *testing.T) {
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		turns := map[string]*time.Ticker{}
		for _, m := range w.machines {
			turns[m.address] = time.NewTicker(4 * time.Millisecond)
		}
		var clients []*client.Client
		for range 500 {
			clients = append(clients, w.dialling(func(ctx context.Context, address string) error {
				select {
				case <-turns[address].C:
				case <-ctx.Done():
				}
				return ctx.Err()
			}))
		}
		for _, c := range clients {
			w.must(c.Connect(w.Context()))
		}
		if others := w.attempts() - w.machines[0].attempts(); others > len(clients)/5 {
			w.Errorf("%d clients dialled another replica instead of waiting for their turns", others)
		}
	})
}

// Each replica needs 5 s for one handshake with every client, and a measurement gives up after 3 s.
func TestMeasurementsLeaveRoomForTheCallsOfClientsThatStartTogether(t *testing.T) {
	const crowd = 250
	inWorld(t, []float64{1, 1, 1}, func(w *world) {
		for _, m := range w.machines {
			m.slowTo(5 * time.Millisecond)
		}
		var ends tally
		var calls sync.WaitGroup
		ctx := w.within(time.Minute)
		for range crowd {
			calls.Go(func() { ends.count(w.client(client.Options{}).Submit(ctx, payments(1))) })
		}
		calls.Wait()
		if answered := ends.answered.Load(); answered < crowd {
			w.Errorf("%d of %d calls were answered, after %d dials", answered, crowd, w.attempts())
		}
	})
}

// Clients in separate processes share no limit, so each must back off by itself.
func TestMeasurementsThatTimeOutBackOff(t *testing.T) {
	inWorld(t, []float64{1, 1}, func(w *world) {
		w.machines[1].freeze()
		w.connected(client.Options{})
		time.Sleep(time.Minute)
		if dials := w.machines[1].attempts(); dials > 7 {
			w.Errorf("the client dialled %d times in a minute", dials)
		}
	})
}

func TestACrowdOfNewClientsSpreadsOverTheNearestSite(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		var clients []*client.Client
		for range 300 {
			clients = append(clients, w.client(client.Options{}))
		}
		time.Sleep(time.Second)
		at := map[string]int{}
		for _, c := range clients {
			at[c.Address()]++
		}
		if x, y := at[w.machines[0].address], at[w.machines[1].address]; x+y < len(clients) || min(x, y) < len(clients)/4 {
			w.Errorf("the clients are at %v", at)
		}
	})
}

// The two ejections end at random times, in either order.
func TestAQuietClientThatHasLeftTwoReplicasReturnsInOneMove(t *testing.T) {
	for range 15 {
		inWorld(t, []float64{1, 1, 1}, func(w *world) {
			c := w.connected(client.Options{InOrder: true})
			for _, m := range w.machines[:2] {
				m.kill()
				time.Sleep(50 * time.Millisecond)
				m.start()
			}
			before := w.attempts()
			time.Sleep(3 * time.Second)
			if dials := w.attempts() - before; dials != 1 || c.Address() != w.machines[0].address {
				w.Fatalf("after %d dials, the client is at %s", dials, c.Address())
			}
		})
	}
}

func TestTheCrowdOfADeadReplicaSpreadsItsHandshakesAndThenGathersNearby(t *testing.T) {
	inWorld(t, threeSites, func(w *world) {
		clients := w.manyClients(800)
		for _, m := range w.machines[1:] {
			m.slowTo(100 * time.Microsecond)
		}
		wantAtNeighbour := func(after time.Duration, least, most int) {
			time.Sleep(after)
			at := map[string]int{}
			for _, c := range clients {
				at[c.Address()]++
			}
			if n := at[w.machines[1].address]; at[""] > 0 || n < least || n > most {
				w.Errorf("after %v, the clients are at %v", after, at)
			}
		}
		w.machines[0].kill()
		wantAtNeighbour(150*time.Millisecond, 200, 400) // the neighbour alone would need 320 ms
		wantAtNeighbour(time.Minute, 800, 800)
	})
}
