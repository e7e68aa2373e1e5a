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
