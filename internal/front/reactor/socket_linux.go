package reactor

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Socket is a TCP connection that a [Thread] reads. Go's own poller does not watch it, so its
// packets wake no other thread. Its reader is ordinary blocking code, TLS included, which runs as a
// coroutine of the thread. A Socket has no deadlines.
type Socket struct {
	net.Conn // closed; it only gives the addresses
	thread   *Thread
	file     *os.File // in blocking mode
	raw      syscall.RawConn
	urgent   bool // see [Thread.AdoptUrgent]
	closing  sync.Once
	closed   chan struct{}

	resuming sync.Mutex // held while the coroutine runs
	step     func()     // runs the coroutine until it yields or ends

	// Only the reader uses the rest.
	yield     func(struct{}) bool // nil outside Serve
	mayRead   bool                // the reader has not read since it was resumed
	receiving struct {
		run func(fd uintptr)
		p   []byte
		n   int
		err error
	}
}

// Adopt replaces a TCP connection, which nobody may be using, by a [Socket]. It returns any other
// kind of connection as it is.
func (t *Thread) Adopt(conn net.Conn) (net.Conn, error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn, nil
	}
	s := &Socket{Conn: conn, thread: t, closed: make(chan struct{})}
	s.raw, _ = tcp.SyscallConn() // fails only for a nil connection
	// Go stops watching a descriptor only when it is closed, so the socket moves to a duplicate.
	err := s.control(func(fd int) error {
		own, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return err
		}
		_ = unix.SetNonblock(own, false) // fails only for a bad descriptor
		s.file = os.NewFile(uintptr(own), "socket")
		return nil
	})
	if err != nil {
		return nil, err
	}
	conn.Close()
	s.raw, _ = s.file.SyscallConn()
	return s, nil
}

// AdoptUrgent is Adopt for a socket that shares its thread with thousands. While those are waiting to be read, the
// thread tries this socket in every round. The thread's tasks may write to the socket, and leave the thread if it is full.
func (t *Thread) AdoptUrgent(conn net.Conn) (net.Conn, error) {
	adopted, err := t.Adopt(conn)
	if s, ok := adopted.(*Socket); ok {
		s.urgent = true
	}
	return adopted, err
}

// Serve runs a connection's reader, and returns when the reader does. A [Socket]'s reader runs on
// its thread, and so delays the thread whenever it waits for anything but that socket.
func Serve(conn net.Conn, reader func()) {
	s, ok := conn.(*Socket)
	if !ok {
		reader()
		return
	}
	ended := make(chan struct{})
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer close(ended)
		unwatch, err := s.thread.kernel.watch(s.raw, unix.EPOLLIN, edgeFunc(func(bool, bool) { s.resume() }))
		defer unwatch()
		if err != nil {
			s.Close()
		}
		if s.urgent {
			defer s.thread.kernel.favor(s)()
		}
		s.yield = yield
		reader()
		s.yield = nil
	})
	s.step = func() { next() }
	s.resume() // a buffer above the socket may hold bytes already
	select {
	case <-ended:
	case <-s.closed:
	}
	s.resuming.Lock()
	defer s.resuming.Unlock()
	stop()
}

func (s *Socket) resume() {
	s.resuming.Lock()
	defer s.resuming.Unlock()
	s.mayRead = true
	s.step()
}

// Read makes one system call each time that the reader is resumed, so that no socket keeps the others waiting.
// An urgent socket is read until it is empty.
func (s *Socket) Read(p []byte) (n int, err error) {
	if s.yield == nil || len(p) == 0 {
		return s.file.Read(p)
	}
	for s.mayRead || s.yield(struct{}{}) {
		n, err := s.receive(p)
		s.mayRead = s.urgent && n == len(p)
		switch {
		case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
		case err != nil:
			return 0, err
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
	return 0, net.ErrClosed
}

// receive reads what has arrived. Its closure is made once, since a new one would be allocated for each call.
func (s *Socket) receive(p []byte) (n int, err error) {
	call := &s.receiving
	if call.run == nil {
		call.run = func(fd uintptr) { call.n, _, call.err = unix.Recvfrom(int(fd), call.p, unix.MSG_DONTWAIT) }
	}
	call.p = p
	err = s.raw.Control(call.run)
	return call.n, cmp.Or(err, call.err)
}

func (s *Socket) Write(p []byte) (n int, err error) {
	if s.urgent {
		_ = s.control(func(fd int) (err error) { // the write below meets any error again
			n, err = unix.SendmsgN(fd, p, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
			return err
		})
		if n == len(p) {
			return n, nil
		}
		s.thread.Leave()
	}
	rest, err := s.file.Write(p[n:])
	return n + rest, err
}

// Close ends the connection, and any read or write that is waiting.
func (s *Socket) Close() error {
	s.closing.Do(func() { close(s.closed) })
	_ = s.control(func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RDWR) }) // fails if the connection has ended
	return s.file.Close()
}

// control holds the descriptor open during a call.
func (s *Socket) control(call func(fd int) error) error {
	var failure error
	err := s.raw.Control(func(fd uintptr) { failure = call(int(fd)) })
	return cmp.Or(err, failure)
}
