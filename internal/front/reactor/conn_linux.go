package reactor

import (
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// duplicate returns a non-blocking copy of a connection's descriptor that Go's own poller does not watch.
func duplicate(conn net.Conn) (file *os.File, err error) {
	raw, err := rawConn(conn)
	if err != nil {
		return nil, err
	}
	err = control(raw, func(fd int) error {
		own, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			// Go polls a file that is non-blocking when it is opened. These calls fail only for a bad descriptor.
			_ = unix.SetNonblock(own, false)
			file = os.NewFile(uintptr(own), "socket")
			_ = unix.SetNonblock(own, true)
		}
		return err
	})
	return file, err
}

// watchEdges makes poll report each change in a socket's readiness, until unwatch is called.
func (w *waiter) watchEdges(socket syscall.RawConn, watcher edgeWatcher) (unwatch func(), err error) {
	return w.watch(socket, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET, watcher)
}

// HungUp reports whether the other end is known to have closed a connection, even if bytes are still unread.
func HungUp(conn net.Conn) bool {
	events := 0
	if raw, err := rawConn(conn); err == nil {
		_ = raw.Control(func(fd uintptr) { events, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) })
	}
	return events > 0
}
