package preauth

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const places, queueLength, processors = 64, 2000, 4

func newQueueingLimiter() *Limiter {
	return New(Limits{Connections: places, Queued: queueLength, Processors: processors, Lifetime: time.Minute}, slog.New(slog.DiscardHandler))
}

func nthAddress(i int) net.IP { return net.IPv4(10, 0, byte(i>>8), byte(i)) }

// handshakes runs simulated handshakes, each of which needs a millisecond of a processor.
type handshakes struct {
	*Limiter
	sync.WaitGroup
	begun, succeeded atomic.Int64
}

// start enqueues a client that takes some time to answer, and may have a certificate.
func (h *handshakes) start(from net.IP, answersAfter time.Duration, genuine bool) {
	h.Add(1)
	done := sync.OnceFunc(h.Done)
	c := h.Enqueue(&fakeConn{from: from}, done)
	c.AwaitPlace(func() {
		h.begun.Add(1)
		go func() {
			defer done()
			_, _ = c.Read([]byte{0})
			time.Sleep(time.Millisecond)
			_, _ = c.Write([]byte{0})
			select {
			case <-time.After(answersAfter):
			case <-c.released:
			}
			if genuine && c.Authenticated() {
				h.succeeded.Add(1)
			}
			c.Close()
		}()
	})
}

func (h *handshakes) timeToEnd() time.Duration {
	began := time.Now()
	h.Wait()
	return time.Since(began)
}

func TestACrowdFinishesEveryHandshakeAndOnlyRealClientsEarnProcessors(t *testing.T) {
	for _, addresses := range []int{1, 5, queueLength} {
		for _, genuine := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				crowd := handshakes{Limiter: newQueueingLimiter()}
				for i := range queueLength {
					crowd.start(nthAddress(i*addresses/queueLength), time.Millisecond, genuine)
				}
				took, work := crowd.timeToEnd(), queueLength*time.Millisecond
				if genuine && (crowd.succeeded.Load() != queueLength || took > work/(processors-1)) || !genuine && took < work {
					t.Errorf("from %d addresses, %d handshakes succeeded in %v", addresses, crowd.succeeded.Load(), took)
				}
				if left := len(crowd.known.sources) + len(crowd.unknown.sources); crowd.Open() != 0 || left != 0 {
					t.Errorf("%d connections and %d sources are left", crowd.Open(), left)
				}
			})
		}
	}
}

func TestStalledHandshakesDelayOthersByABoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		stalled int
		from    func(i int) net.IP
		delay   time.Duration
	}{
		"another address":  {3 * queueLength, func(int) net.IP { return nthAddress(0) }, unfairPatience},
		"a few addresses":  {3 * queueLength, func(i int) net.IP { return nthAddress(i % 8) }, unfairPatience},
		"the same address": {places, func(int) net.IP { return clientIP }, patience},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newQueueingLimiter()
			flood, client := handshakes{Limiter: l}, handshakes{Limiter: l}
			for i := range test.stalled {
				flood.start(test.from(i), time.Hour, false)
			}
			client.start(clientIP, 0, true)
			if l.Open() > places+queueLength {
				t.Errorf("%s: %d connections are open", name, l.Open())
			}
			if took := client.timeToEnd(); client.succeeded.Load() != 1 || took > test.delay+3*reviewInterval {
				t.Errorf("%s: %d handshakes succeeded, after %v", name, client.succeeded.Load(), took)
			}
			flood.Wait()
			time.Sleep(time.Second)
		})
	}
}

func TestSilentConnectionsHoldNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := handshakes{Limiter: newQueueingLimiter()}
		for range 2 * queueLength {
			client.Enqueue(&fakeConn{from: clientIP}, nil)
		}
		client.start(clientIP, 0, true)
		if took := client.timeToEnd(); client.succeeded.Load() != 1 || took > time.Millisecond {
			t.Errorf("%d handshakes succeeded, after %v", client.succeeded.Load(), took)
		}
		time.Sleep(time.Minute)
		if client.Open() != 0 {
			t.Errorf("%d connections have outlived their lifetime", client.Open())
		}
	})
}

func TestSheddingTurnsACrowdAwayCheaplyAndLetsAnOperatorIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newQueueingLimiter()
		l.Shed(true)
		crowd, operator := handshakes{Limiter: l}, handshakes{Limiter: l}
		for i := range 5000 {
			crowd.start(nthAddress(i%4), 0, true)
			if i%500 == 0 {
				operator.start(clientIP, 0, true)
			}
			time.Sleep(time.Second / 5000)
		}
		crowd.Wait()
		operator.Wait()
		allowed := 2 * int64(time.Second/sheddingGap+2*sheddingBurst)
		if begun := crowd.begun.Load(); begun > allowed || begun != crowd.succeeded.Load() || operator.succeeded.Load() != 10 {
			t.Errorf("the crowd began %d handshakes and ended %d, and the operator ended %d", begun, crowd.succeeded.Load(), operator.succeeded.Load())
		}
	})
}

func TestPacingDelaysACrowdAndTurnsNobodyAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd := handshakes{Limiter: newQueueingLimiter()}
		crowd.Pace(50 * time.Millisecond)
		for range 1000 {
			crowd.start(clientIP, 0, true)
		}
		time.Sleep(time.Second)
		if begun := crowd.begun.Load(); begun < 20 || begun > 30 {
			t.Errorf("%d handshakes began in a second", begun)
		}
		crowd.Pace(0)
		if took := crowd.timeToEnd(); crowd.succeeded.Load() != 1000 || took > time.Second {
			t.Errorf("%d handshakes succeeded, in %v more", crowd.succeeded.Load(), took)
		}
	})
}
