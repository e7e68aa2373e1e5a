package preauth

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A fakeConn comes from a chosen address, and always has bytes to read.
type fakeConn struct {
	net.Conn
	from   net.IP
	closed atomic.Bool
}

func (c *fakeConn) RemoteAddr() net.Addr        { return &net.TCPAddr{IP: c.from} }
func (c *fakeConn) LocalAddr() net.Addr         { return nil }
func (c *fakeConn) Read(p []byte) (int, error)  { return len(p), nil }
func (c *fakeConn) Write(p []byte) (int, error) { return len(p), nil }
func (c *fakeConn) Close() error                { c.closed.Store(true); return nil }

func newLimiter(connections int) *Limiter {
	return New(Limits{Connections: connections, Processors: 2, Lifetime: time.Hour}, slog.New(slog.DiscardHandler))
}

func (l *Limiter) connect(from net.IP) *Conn { return l.Admit(&fakeConn{from: from}) }

func closed(c *Conn) bool { return c.Conn.(*fakeConn).closed.Load() }

var clientIP = net.IPv4(192, 0, 2, 1)

func TestAFloodCannotEvictAnotherAddress(t *testing.T) {
	for name, test := range map[string]struct {
		attacker func(i int) net.IP
		known    bool // whether the real client has authenticated before
	}{
		"one address":           {func(int) net.IP { return net.IPv4(10, 0, 0, 1) }, false},
		"one IPv6 network":      {func(i int) net.IP { return net.IP{0: 0x20, 14: byte(i >> 8), 15: byte(i)} }, false},
		"a new address for all": {func(i int) net.IP { return net.IPv4(10, 0, byte(i>>8), byte(i)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			const limit = 16
			l := newLimiter(limit)
			if test.known {
				l.connect(clientIP).Authenticated()
			}
			clientConns := []*Conn{l.connect(clientIP), l.connect(clientIP), l.connect(clientIP)}
			var attackers []*Conn
			for i := range 1000 {
				attackers = append(attackers, l.connect(test.attacker(i)))
			}
			for _, c := range clientConns {
				if closed(c) {
					t.Error("a real client's connection was closed")
				}
			}
			for _, c := range attackers[:len(attackers)-limit] {
				if !closed(c) {
					t.Fatal("an old connection of the attacker is still open")
				}
			}
		})
	}
}

func TestACrowdDoesNotCloseHandshakesThatAreHalfDone(t *testing.T) {
	for _, limit := range []int{4, 16, 1024} {
		l := newLimiter(limit)
		begun := l.connect(clientIP)
		_, _ = begun.Read(make([]byte, 1))
		_, _ = begun.Write(make([]byte, 1))
		for range 3 * limit {
			if closed(l.connect(clientIP)) {
				t.Fatal("a new connection was refused")
			}
		}
		if closed(begun) || l.Open() != limit {
			t.Errorf("with a limit of %d, %d connections are open, and the handshake was closed: %v", limit, l.Open(), closed(begun))
		}
	}
}

func TestAbandonedHandshakesLeaveANewConnectionTimeToBegin(t *testing.T) {
	for _, limit := range []int{16, 256, 1024} {
		l := newLimiter(limit)
		abandon := func(count int) {
			for range count {
				c := l.connect(clientIP)
				_, _ = c.Read(make([]byte, 1))
				_, _ = c.Write(make([]byte, 1))
			}
		}
		abandon(limit)
		waiting := l.connect(clientIP)
		abandon(limit / 8)
		if closed(waiting) {
			t.Errorf("with a limit of %d, a connection was closed within %d arrivals", limit, limit/8)
		}
	}
}

func TestBytesAndLifetimeAreBoundedUntilAuthentication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(4)
		anonymous, holder := l.connect(clientIP), l.connect(clientIP)
		holder.Authenticated()
		if n, err := io.CopyN(io.Discard, anonymous, 1<<20); n != MaxBytes || !errors.Is(err, ErrTooLarge) {
			t.Errorf("an unauthenticated connection sent %d bytes, and got %v", n, err)
		}
		if _, err := io.CopyN(io.Discard, holder, 1<<20); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Hour + time.Second)
		if !closed(anonymous) || closed(holder) || l.Open() != 0 {
			t.Error("the wrong connections are open")
		}
	})
}

// Each read stands for a millisecond of work, on the test's own clock.
func TestUnknownAddressesShareOneProcessorFairly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attackers = 100
		l := newLimiter(attackers + 1)
		var steps atomic.Int64
		for range attackers {
			c := l.connect(net.IPv4(10, 0, 0, 1))
			defer c.Close()
			go func() {
				for _, err := c.Read([]byte{0}); err == nil && !closed(c); _, err = c.Read([]byte{0}) {
					steps.Add(1)
					time.Sleep(time.Millisecond)
				}
			}()
		}
		time.Sleep(time.Second)
		before := steps.Load()
		if before > 1001 {
			t.Errorf("unknown addresses did %d ms of work in a second", before)
		}
		newcomer := l.connect(clientIP)
		if _, err := newcomer.Read([]byte{0}); err != nil || steps.Load()-before > 2 {
			t.Errorf("another address waited for %d steps, and got %v", steps.Load()-before, err)
		}
		t.Cleanup(func() { time.Sleep(time.Second) })
	})
}

func TestNoConnectionKeepsAGrantOrAPlaceInTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(4)
		idle, evicted, waiting := l.connect(clientIP), l.connect(clientIP), l.connect(clientIP)
		_, _ = idle.Read([]byte{0}) // and it never reads again
		began := time.Now()
		go func() {
			synctest.Wait()
			evicted.Close()
		}()
		if _, err := evicted.Read([]byte{0}); !errors.Is(err, net.ErrClosed) || time.Since(began) > 0 {
			t.Errorf("a closed connection got %v after %v", err, time.Since(began))
		}
		if _, err := waiting.Read([]byte{0}); err != nil || time.Since(began) != maxGrant {
			t.Errorf("the next connection got %v after %v", err, time.Since(began))
		}
	})
}

func TestKnownAddressesAreBounded(t *testing.T) {
	l := newLimiter(1)
	for i := range 3 * rememberedSources {
		l.Remember(&net.TCPAddr{IP: net.IPv4(10, 0, byte(i>>8), byte(i))})
	}
	if known := len(l.newer) + len(l.older); known < rememberedSources || known > 2*rememberedSources {
		t.Errorf("%d addresses are known", known)
	}
}

// A caller that missed the eviction would keep the connection's other resources for ever.
func TestAConnectionThatWasEvictedCannotAuthenticate(t *testing.T) {
	l := newLimiter(1)
	first, second := l.connect(clientIP), l.connect(clientIP)
	if first.Authenticated() || !second.Authenticated() {
		t.Error("only the second connection must authenticate")
	}
	second.expire() // as a timer does that fired just before
	if !closed(first) || closed(second) {
		t.Error("only the first connection must be closed")
	}
}
