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

	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
)

const (
	// Both ends send a heartbeat at this interval, even when they are busy. An end that receives
	// nothing for silentBeats intervals closes the connection. TCP alone would take many minutes
	// to give up on a path that drops everything, and would back off for nearly as long after the
	// path was restored.
	heartbeatInterval = 250 * time.Millisecond
	silentBeats       = 6

	// corkBytes is how much ciphertext is gathered for one system call.
	corkBytes       = 128 << 10
	readBufferBytes = 128 << 10
)

var errSilent = fmt.Errorf("heard nothing for %v", silentBeats*heartbeatInterval)

// A socket is the connection beneath TLS. It detects a dead link, gathers TLS records into larger
// writes, and paces them. Detection belongs at this layer because it sees every byte arrive, so
// it can tell a slow link from a dead one even in the middle of a record.
type socket struct {
	net.Conn
	raw    syscall.RawConn // nil if the connection is not a TCP socket, or has moved to a thread
	reader io.Reader
	reads  atomic.Uint64 // incremented before and after each read, so it is odd during a read

	// mu guards the writing state. TLS may also write from the reading goroutine, to answer a key
	// update.
	mu          sync.Mutex
	corked      bool   // writes are gathered in pending
	nonBlocking bool   // writes must not block: what the kernel does not accept stays in pending
	pending     []byte // ciphertext that has not been written yet
	pacer       pacer
	writeOnce   func(fd uintptr) bool // the method writePending, bound once to save an allocation

	moving  sync.Mutex // keeps close from overlapping moveTo, which replaces Conn
	closing sync.Once
	reason  error // why the socket was closed; set before closed is closed
	closed  chan struct{}
}

func newSocket(raw net.Conn) *socket {
	s := &socket{Conn: raw, reader: raw, closed: make(chan struct{})}
	s.writeOnce = s.writePending
	if tcp, ok := raw.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn()
	}
	go s.closeIfSilent()
	return s
}

// closeIfSilent is the connection's failure detector. It closes the socket if one read waits for
// silentBeats intervals. Time between reads does not count, because slow delivery is not the
// peer's fault. It counts ticks and not elapsed time, so that a process that was itself paused
// reads what has arrived before it gives up on the peer.
func (s *socket) closeIfSilent() {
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

// moveTo hands the socket to a thread, before its reader and writer begin. If that fails, it closes the socket.
func (s *socket) moveTo(thread *reactor.Thread) {
	s.moving.Lock()
	adopted, err := thread.Adopt(s.Conn)
	if err == nil {
		s.Conn, s.reader, s.raw = adopted, adopted, nil
	}
	s.moving.Unlock()
	if err != nil {
		s.close(err)
	}
}

// addReadBuffer makes reads buffered. It is called after the handshake, so that an
// unauthenticated connection does not cost the buffer's memory.
func (s *socket) addReadBuffer(bytes int) { s.reader = bufio.NewReaderSize(s.Conn, bytes) }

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

// cork buffers writes until there are corkBytes of them, or until uncork.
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

// takePacer returns the socket's pacer, and leaves the socket unpaced.
func (s *socket) takePacer() (taken pacer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken, s.pacer = s.pacer, pacer{}
	return taken
}

func (s *socket) canWriteNonBlocking() bool { return s.raw != nil }

// setNonBlocking turns non-blocking writes on or off, and reports whether any bytes are pending.
func (s *socket) setNonBlocking(on bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nonBlocking = on
	return len(s.pending) > 0
}

func (s *socket) flush() error {
	if s.nonBlocking {
		return s.raw.Write(s.writeOnce)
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

// writePending ignores a failure. The bytes stay pending, so the writer goroutine will get the same error.
func (s *socket) writePending(fd uintptr) (done bool) {
	n, _ := syscall.Write(int(fd), s.pending)
	s.pending = s.pending[:copy(s.pending, s.pending[max(n, 0):])]
	return true
}

// close ends the socket, and remembers the first reason given.
func (s *socket) close(reason error) {
	s.closing.Do(func() {
		s.reason = reason
		close(s.closed)
		s.moving.Lock()
		defer s.moving.Unlock()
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
