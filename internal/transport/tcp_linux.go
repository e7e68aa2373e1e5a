package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setCongestionControl chooses a socket's congestion control. It ignores a socket that is closed.
func setCongestionControl(raw syscall.RawConn, name string) (err error) {
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return err
}
