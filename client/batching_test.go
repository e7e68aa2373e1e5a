package client_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// TestBatching makes calls at random moments, and sees how many share a request and
// what that costs them beyond the round trip.
func TestBatching(t *testing.T) {
	for _, test := range []struct {
		perSecond, roundTrip float64
	}{{100, 4}, {3000, 4}, {3000, 15}, {25_000, 4}, {25_000, 15}} {
		inWorld(t, []float64{test.roundTrip}, func(w *world) {
			const calls = 5000
			c, random, added := w.connected(client.Options{}), rand.New(rand.NewPCG(1, 1)), make([]time.Duration, calls)
			var answered sync.WaitGroup
			answered.Add(calls)
			for i := range calls {
				time.Sleep(time.Duration(random.ExpFloat64() / test.perSecond * float64(time.Second)))
				start := time.Now()
				c.SubmitAsync(time.Time{}, []client.Op{payment().Op()}, func([]client.Receipt, error) {
					added[i] = time.Since(start) - w.machines[0].roundTrip
					answered.Done()
				})
			}
			answered.Wait()
			slices.Sort(added)
			requests, _ := w.machines[0].Seen()
			roundTrip, roundTrips := w.machines[0].roundTrip, calls/test.perSecond*1000/test.roundTrip
			// A far client waits about as little as a near one, and sends as often.
			if near := min(roundTrip, 5*time.Millisecond); added[calls/2] > near/12 || added[calls*99/100] > near/3 && roundTrip > near ||
				added[calls*99/100] > roundTrip/4 || float64(requests) > 12*roundTrips*float64(roundTrip)/float64(near)+50 {
				w.Fail()
			}
			w.Logf("%v/s over %v ms: %.1f calls a request, adding %v at p50 and %v at p99",
				test.perSecond, test.roundTrip, calls/float64(requests), added[calls/2].Round(time.Microsecond), added[calls*99/100].Round(time.Microsecond))
		})
	}
}

// The cluster answers a request as a whole, and takes longer over posts. A post must not pass its hold, though.
func TestPostsShareNoRequestWithOtherWritesAndPassNone(t *testing.T) {
	inWorld(t, []float64{4}, func(w *world) {
		const calls = 3000
		c, random := w.connected(client.Options{}), rand.New(rand.NewPCG(1, 1))
		ops, answered := make([]client.Op, calls), sync.WaitGroup{}
		for i := range ops {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(40*time.Microsecond)))
			ops[i] = payment().Op()
			call := []client.Op{ops[i]}
			if random.IntN(5) == 0 { // a call with a post has two operations, by which the replica can tell it
				ops[i] = client.Resolve{ID: client.NewID(), Hold: client.NewID(), Action: client.Post}.Op()
				call = append(call, ops[i])
			}
			start := time.Now()
			answered.Add(1)
			c.SubmitAsync(time.Time{}, call, func(_ []client.Receipt, err error) {
				if took := time.Since(start); err != nil || took > 6*time.Millisecond {
					w.Errorf("call %d took %v: %v", i, took, err)
				}
				answered.Done()
			})
			sizes := map[int]bool{}
			for from, to := range w.machines[0].LastWrite().Calls.All() {
				sizes[to-from] = true
			}
			if len(sizes) > 1 {
				w.Fatal("one request has both kinds of call")
			}
		}
		answered.Wait()
		if requests, _ := w.machines[0].Seen(); requests > calls/5 {
			w.Errorf("%d calls took %d requests", calls, requests)
		}
		var latest uint64
		for i, op := range ops {
			if at := w.position(op.ID); op.Kind != client.KindResolve {
				latest = max(latest, at)
			} else if at < latest {
				w.Fatalf("the post of call %d is at position %d, and an earlier write at %d", i, at, latest)
			}
		}
	})
}
