//go:build linux

package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"math/big"
	"net"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var le = binary.LittleEndian

// A kind is the type of a frame.
type kind uint8

const (
	request kind = iota // operations, from a client
	reply               // a receipt for each
	forward             // batches, from a gateway to the primary
	entry               // batches, from the primary
	stored              // the sender's log is durable through an index
	hashed              // the sender has executed through an index
)

// A frame's header has the length of the body (4 bytes), the kind (1), the sender's slot (1) and an index (8).
const headerBytes = 14

// A frame is one message. Its body is valid until the next poll.
type frame struct {
	kind  kind
	from  int
	index int64
	body  []byte
}

// A conn carries frames over TLS. Once a [poller] has the conn, its socket never blocks and bypasses Go's own poller.
type conn struct {
	net.Conn
	secure  *tls.Conn
	fd      int  // zero until a poller has the conn
	id      int  // among its poller's conns
	mayRead bool // each poll allows one read of the socket
	in, out []byte
	next    int // the offset in in of the first frame that was not handled
}

// Read implements [net.Conn] for the TLS layer, to which a timeout means "no more for now".
func (c *conn) Read(p []byte) (int, error) {
	if c.fd == 0 {
		return c.Conn.Read(p)
	}
	if c.mayRead {
		c.mayRead = false
		if n, _ := unix.Read(c.fd, p); n > 0 {
			return n, nil
		}
	}
	return 0, os.ErrDeadlineExceeded
}

// Write implements [net.Conn] for the TLS layer.
func (c *conn) Write(p []byte) (written int, err error) {
	if c.fd == 0 {
		return c.Conn.Write(p)
	}
	for written < len(p) {
		n, err := unix.Write(c.fd, p[written:])
		if err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			return written, err
		}
		written += max(n, 0)
	}
	return written, nil
}

func (c *conn) put(f frame) {
	c.out = append(le.AppendUint32(c.out, uint32(len(f.body))), byte(f.kind), byte(f.from))
	c.out = append(le.AppendUint64(c.out, uint64(f.index)), f.body...)
}

// flush ignores errors: a connection breaks only once the run is over, and the load notices any missing receipt.
func (c *conn) flush() {
	if len(c.out) > 0 {
		_, _ = c.secure.Write(c.out)
		c.out = c.out[:0]
	}
}

func (c *conn) fill() {
	c.in, c.next = c.in[:copy(c.in, c.in[c.next:])], 0
	c.mayRead = true
	for err := error(nil); err == nil; {
		var n int
		c.in = slices.Grow(c.in, 32<<10)
		n, err = c.secure.Read(c.in[len(c.in):cap(c.in)])
		c.in = c.in[:len(c.in)+n]
	}
}

// take returns the next frame, if all of it has arrived.
func (c *conn) take() (f frame, ok bool) {
	rest := c.in[c.next:]
	if len(rest) < headerBytes || len(rest) < headerBytes+int(le.Uint32(rest)) {
		return f, false
	}
	end := headerBytes + int(le.Uint32(rest))
	c.next += end
	return frame{kind(rest[4]), int(rest[5]), int64(le.Uint64(rest[6:])), rest[headerBytes:end]}, true
}

// A poller reads many conns on one thread.
type poller struct {
	fd     int
	conns  []*conn
	events [64]unix.EpollEvent
}

// wakeUp is the id of an event that only ends a poll.
const wakeUp = -1

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(0)
	return &poller{fd: fd}, err
}

func (p *poller) add(c *conn) error {
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { c.fd, dupErr = unix.Dup(int(fd)) })
	if err := errors.Join(err, dupErr, c.Conn.Close()); err != nil {
		return err
	}
	c.id, p.conns = len(p.conns), append(p.conns, c)
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(c.id)})
}

// poll waits up to some time for input, and passes handle each frame that has arrived. Only epoll_pwait2 takes less than a millisecond.
func (p *poller) poll(wait time.Duration, handle func(*conn, frame)) error {
	timeout := unix.NsecToTimespec(int64(max(wait, 0)))
	n, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.fd),
		uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(unsafe.Pointer(&timeout)), 0, 0)
	if errno == unix.EINTR {
		return nil
	} else if errno != 0 {
		return os.NewSyscallError("epoll_pwait2", errno)
	}
	for _, event := range p.events[:n] {
		if event.Fd == wakeUp {
			continue
		}
		c := p.conns[event.Fd]
		c.fill()
		for f, ok := c.take(); ok; f, ok = c.take() {
			handle(c, f)
		}
	}
	return nil
}

// dial connects to a replica, and tells it the caller's role.
func dial(address string, role int) (*conn, error) {
	raw, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: raw}
	// The skeleton's processes carry no secrets. Only the cost of the records matters.
	c.secure = tls.Client(c, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	_, err = c.secure.Write([]byte{byte(role)})
	return c, err
}

// accept is the other end of dial.
func accept(listener net.Listener, config *tls.Config) (c *conn, role int, err error) {
	raw, err := listener.Accept()
	if err != nil {
		return nil, 0, err
	}
	c = &conn{Conn: raw}
	c.secure = tls.Server(c, config)
	var first [1]byte
	_, err = c.secure.Read(first[:])
	return c, int(first[0]), err
}

func serverConfig() (*tls.Config, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(nil, template, template, public, private)
	return &tls.Config{
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
	}, err
}
