package transport

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Both ends send a heartbeat this often, busy or not, and an end that waits for
	// silentBeats of them in vain hangs up. TCP alone would take many minutes to
	// give up on a path that drops everything, and would back off for nearly as
	// long after the path was mended.
	heartbeatInterval = 250 * time.Millisecond
	silentBeats       = 6

	// corkBytes is how much ciphertext is gathered for one system call.
	corkBytes       = 128 << 10
	readBufferBytes = 128 << 10
)

var errSilent = fmt.Errorf("heard nothing for %v", silentBeats*heartbeatInterval)

// A socket is the connection beneath TLS. Here, where bytes can be seen to move
// however slowly, is the place to tell a dead link from a slow one. It is also
// where records are gathered into larger writes, and paced.
type socket struct {
	net.Conn
	raw    syscall.RawConn // nil if the connection is not the kernel's
	reader io.Reader
	reads  atomic.Uint64 // steps before and after each, so it is odd while one waits

	// TLS may write from the reading goroutine, to answer a change of keys.
	mu      sync.Mutex
	corked  bool
	hurried bool // a write must not wait: what the kernel won't take stays pending
	pending []byte
	pacer   pacer

	closing sync.Once
	reason  error
	closed  chan struct{}
}

func newSocket(raw net.Conn) *socket {
	s := &socket{Conn: raw, reader: raw, closed: make(chan struct{})}
	if tcp, ok := raw.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn()
	}
	go s.watch()
	return s
}

// watch closes the socket if one read waits too long. Time spent delivering is
// no fault of the peer's. And it counts ticks, not time, so that a process that
// was itself paused reads what has arrived before it blames anyone.
func (s *socket) watch() {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	var last uint64
	for silent := 0; silent < silentBeats; {
		select {
		case <-s.closed:
			return
		case <-ticker.C:
		}
		if now := s.reads.Load(); now == last && now%2 == 1 {
			silent++
		} else {
			last, silent = now, 0
		}
	}
	s.close(errSilent)
}

// widen adds a read buffer, which is worth its memory once the peer is known.
func (s *socket) widen() { s.reader = bufio.NewReaderSize(s.Conn, readBufferBytes) }

func (s *socket) Read(p []byte) (int, error) {
	s.reads.Add(1)
	defer s.reads.Add(1)
	return s.reader.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending = append(s.pending, p...)
	if s.corked && len(s.pending) < corkBytes {
		return len(p), nil
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	return len(p), nil
}

// cork holds writes back until there are enough, or until uncork.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	return s.flush()
}

func (s *socket) canHurry() bool { return s.raw != nil }

// hurry says whether writes may wait, and reports whether any bytes are pending.
func (s *socket) hurry(on bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurried = on
	return len(s.pending) > 0
}

func (s *socket) flush() error {
	if s.hurried {
		// A failure is left for the writer to meet again.
		return s.raw.Write(func(fd uintptr) bool {
			n, _ := syscall.Write(int(fd), s.pending)
			s.pending = s.pending[:copy(s.pending, s.pending[max(n, 0):])]
			return true
		})
	}
	rest := s.pending
	s.pending = s.pending[:0]
	for len(rest) > 0 {
		n, err := s.Conn.Write(rest[:s.pacer.take(len(rest))])
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// close ends the socket, and remembers the first reason given.
func (s *socket) close(reason error) {
	s.closing.Do(func() {
		s.reason = reason
		close(s.closed)
		_ = s.Close()
	})
}

// cause returns why the socket was closed, or err if it is still open.
func (s *socket) cause(err error) error {
	select {
	case <-s.closed:
		return s.reason
	default:
		return err
	}
}
