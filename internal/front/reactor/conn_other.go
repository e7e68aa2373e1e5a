//go:build !linux

package reactor

import (
	"errors"
	"net"
	"os"
	"syscall"
)

// Only Linux has epoll. Elsewhere no connection is parked, and each keeps its goroutine.

func duplicate(net.Conn) (*os.File, error) { return nil, errors.ErrUnsupported }

func (*waiter) watchEdges(syscall.RawConn, edgeWatcher) (func(), error) {
	return func() {}, errors.ErrUnsupported
}

// HungUp reports whether the other end is known to have closed a connection.
func HungUp(net.Conn) bool { return false }
