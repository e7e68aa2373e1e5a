package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// paced returns the bytes that a pacer lets out in a span, and the most of them
// with no sleep in between. Each sleep runs over by what overrun says.
func paced(p *pacer, span time.Duration, overrun func() time.Duration) (total, burst int) {
	run := 0
	p.sleep = func(d time.Duration) {
		run = 0
		time.Sleep(d + overrun())
	}
	for end := time.Now().Add(span); time.Now().Before(end); {
		n := p.take(corkBytes)
		total, run = total+n, run+n
		burst = max(burst, run)
	}
	return total, burst
}

func TestThePaceIsKeptOnASaturatedMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 10e6
		p := &pacer{rate: new(atomic.Int64)}
		p.rate.Store(rate)
		sleeps := 0
		saturated := func() time.Duration {
			sleeps++
			if sleeps%4 == 0 {
				return 40 * time.Millisecond
			}
			return 0
		}
		paced(p, time.Second, saturated)
		if total, _ := paced(p, 10*time.Second, saturated); total < 8*rate || total > 10.1*rate {
			t.Errorf("ten seconds carried %d bytes", total)
		}

		// Once the machine is calm again, a lone stall is not made up for with a burst.
		paced(p, time.Second, func() time.Duration { return 0 })
		stall := 40 * time.Millisecond
		_, burst := paced(p, time.Second, func() (d time.Duration) { d, stall = stall, 0; return d })
		if burst > 2*rate/1000 {
			t.Errorf("%d bytes left at once", burst)
		}
	})
}
