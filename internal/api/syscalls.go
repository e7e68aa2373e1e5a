package api

import (
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
)

// This file limits how many clients' reads and writes are in the kernel at once.
//
// Go's scheduler has no priorities. When thousands of clients send more than the replica can
// read, their goroutines fill the run queues. The goroutines for peers, commits and heartbeats
// then wait behind them. So a client's system call needs a token from a semaphore, which has
// tokens for a third of the processors. Clients then queue at the semaphore, where they delay
// nothing else.
//
// The queue also batches the work. Everything that a client sends while it waits is read in one
// call, and its responses are written in one call.

// bulkBytes is the size from which a read or write bypasses the semaphore, because it moves
// enough data to be worth its cost. Otherwise a busy client would get only one buffer through for
// each pass over all the waiting clients.
const bulkBytes = 4 << 10

func newSyscallTokens() chan struct{} {
	return make(chan struct{}, (runtime.GOMAXPROCS(0)+2)/3)
}

// A limitedIO reads and writes one socket under the semaphore. A token is held only for one
// non-blocking system call, so a slow client cannot keep it.
type limitedIO struct{ in, out *limitedSyscall }

// A limitedSyscall is one direction of a [limitedIO]. Only one goroutine may use it at a time. It
// keeps the state of a call in its fields, so that a call allocates nothing.
type limitedSyscall struct {
	tokens chan struct{}                           // the port's semaphore
	await  func(ready func(fd uintptr) bool) error // the Read or Write method of syscall.RawConn
	try    func(fd uintptr) bool                   // the callback for await: makes the system call once

	bytes []byte // the buffer of the current call
	tried bool   // the system call has been made, and the token returned
	moved int    // bytes that the system call transferred
	err   error
}

// newLimitedIO returns nil for a connection that is not a TCP socket.
func newLimitedIO(conn net.Conn, tokens chan struct{}) *limitedIO {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	return &limitedIO{newLimitedSyscall(tokens, raw.Read, syscall.Read), newLimitedSyscall(tokens, raw.Write, syscall.Write)}
}

func newLimitedSyscall(tokens chan struct{}, await func(func(uintptr) bool) error, call func(int, []byte) (int, error)) *limitedSyscall {
	s := &limitedSyscall{tokens: tokens, await: await}
	s.try = func(fd uintptr) bool {
		// The socket has become ready after an EAGAIN. Return, so that move waits for the next
		// token outside this callback: closing the socket blocks while the callback runs.
		if s.tried {
			return true
		}
		s.moved, s.err = call(int(fd), s.bytes)
		s.tried = true
		<-s.tokens
		return !errors.Is(s.err, syscall.EAGAIN)
	}
	return s
}

// move waits until the kernel has read or written some bytes of p, and returns how many.
func (s *limitedSyscall) move(p []byte) (int, error) {
	for {
		s.tokens <- struct{}{}
		s.bytes, s.tried = p, false
		err := s.await(s.try)
		s.bytes = nil
		if !s.tried {
			<-s.tokens
		}
		switch {
		case err != nil:
			return 0, err
		case s.err == nil && s.moved == 0 && len(p) > 0:
			return 0, io.EOF
		case s.err == nil:
			return s.moved, nil
		case !errors.Is(s.err, syscall.EAGAIN) && !errors.Is(s.err, syscall.EINTR):
			return 0, s.err
		}
	}
}

// limitSyscalls puts the connection under the semaphore from now on. It is called when the
// connection first uses LedgerService. So neither an operator nor a client that is connecting
// after a failover has to wait in the queue.
func (c *clientConn) limitSyscalls() {
	if c.limited.Load() == nil {
		c.limited.CompareAndSwap(nil, newLimitedIO(c.raw, c.port.syscallTokens))
	}
}
