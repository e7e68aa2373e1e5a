//go:build !linux

package reactor

import (
	"net"
	"time"
)

// Without epoll, a [Thread] sleeps as any goroutine does, and each connection keeps its own reader.
type waiter struct {
	bell   chan struct{}
	onBell func()
}

func newWaiter() (*waiter, error) { return &waiter{bell: make(chan struct{}, 1)}, nil }

func (w *waiter) wake() {
	select {
	case w.bell <- struct{}{}:
	default:
	}
}

func (w *waiter) sleep(_ time.Duration, woken func()) bool {
	<-w.bell
	woken()
	w.onBell()
	return true
}

func (w *waiter) poll() { w.onBell() }
func (*waiter) close()  {}

// Adopt returns the connection as it is.
func (*Thread) Adopt(conn net.Conn) (net.Conn, error) { return conn, nil }

// AdoptUrgent returns the connection as it is.
func (*Thread) AdoptUrgent(conn net.Conn) (net.Conn, error) { return conn, nil }

// Serve runs a connection's reader.
func Serve(_ net.Conn, reader func()) { reader() }

func (*waiter) watched() int        { return 0 }
func (*waiter) nap(d time.Duration) { time.Sleep(d) }
