//go:build linux

package link

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const noSocket = -1

// A connection is two sockets and the two flows between them.
type connection struct {
	sockets [2]socket
	flows   [2]flow
}

// A socket is non-blocking, and watched by an edge-triggered epoll.
type socket struct {
	fd                 int
	in, out            *flow // what is read from it, and what is written to it
	readable, writable bool
	hungUp             bool // the peer has closed, so another read is needed after a short read
	broken             bool // a write failed; later ones are thrown away
}

func newConnection(near, far int, out, back *path) *connection {
	c := &connection{}
	for i, p := range []*path{out, back} {
		c.sockets[i] = socket{fd: []int{near, far}[i], in: &c.flows[i], out: &c.flows[1-i]}
		c.flows[i] = flow{connection: c, path: p, from: &c.sockets[i], to: &c.sockets[1-i], index: -1}
	}
	c.flows[1].drained = far == noSocket
	return c
}

// reset aborts the connection at both ends, and reports whether it was open.
func (c *connection) reset() (wasOpen bool) {
	for i := range c.sockets {
		if s := &c.sockets[i]; s.fd != noSocket && !c.finished() {
			_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
			wasOpen = true
		}
	}
	c.flows[0].ended, c.flows[1].ended = true, true
	return wasOpen
}

// finished reports whether nothing more can be delivered. A flow's end reaches a
// receiver only after the link's delay, and until then it may go on sending.
func (c *connection) finished() bool {
	out, back := &c.flows[0], &c.flows[1]
	return out.ended && (back.ended || !back.to.open()) || back.ended && !out.to.open()
}

func (s *socket) open() bool { return s.fd != noSocket && !s.broken }

// prepare asks for arrival timestamps. It also shrinks the receive buffer, so that the kernel
// cannot queue megabytes in front of the emulated queue.
func (s *socket) prepare() {
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 256<<10)
}

// A reader is the memory that one loop reads into.
type reader struct {
	bytes   [readBytes]byte
	vector  unix.Iovec
	header  unix.Msghdr
	control struct {
		unix.Cmsghdr
		arrived unix.Timespec
	}
}

// read returns what the socket holds, and how long ago the kernel received it.
// It reports false at the end of the stream.
//
// This and write are raw system calls: they never block, and the library's
// wrappers allocate.
func (r *reader) read(s *socket) (bytes []byte, age time.Duration, more bool) {
	r.vector.Base = &r.bytes[0]
	r.vector.SetLen(len(r.bytes))
	r.header = unix.Msghdr{Iov: &r.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control))}
	r.header.SetControllen(int(unsafe.Sizeof(r.control)))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&r.header)), 0)
	switch {
	case errno == unix.EINTR:
		return nil, 0, true
	case errno == unix.EAGAIN:
		s.readable = false
		return nil, 0, true
	case errno != 0 || n == 0:
		return nil, 0, false
	}
	s.readable = int(n) == len(r.bytes) || s.hungUp
	if r.header.Controllen > 0 && r.control.Type == unix.SO_TIMESTAMPNS {
		age = max(0, time.Duration(time.Now().UnixNano()-r.control.arrived.Nano()))
	}
	return r.bytes[:n], age, true
}

// write sends as much as fits, and returns how much is gone.
func (s *socket) write(bytes []byte) int {
	if !s.open() {
		return len(bytes)
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd),
		uintptr(unsafe.Pointer(&bytes[0])), uintptr(len(bytes)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n)
	case unix.EAGAIN:
		s.writable = false
	case unix.EINTR:
	default:
		s.broken = true
	}
	return 0
}
