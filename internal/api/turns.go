package api

import (
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
)

// Go's scheduler has no priorities. When thousands of clients send more than the
// replica can read, its peers' sockets wait in one line with theirs, and so does every
// step of a commit and of a heartbeat. So clients take turns at the kernel, on a third of
// the processors. Their line then forms here, and the rest of the replica is not in it.
//
// The line is also what slows a crowd down: what a client sends while it waits is
// read all at once, and so are its answers written.

// bulkBytes is the size from which a read or write is worth its cost, and skips the
// line. A busy client would otherwise get one buffer for each round of the crowd.
const bulkBytes = 4 << 10

func newKernelTurns() chan struct{} {
	return make(chan struct{}, (runtime.GOMAXPROCS(0)+2)/3)
}

// A queuer reads and writes one socket, each time in its turn. A turn lasts for one
// system call that can't block, so no client can keep one.
type queuer struct{ in, out *way }

// A way is one direction. It is for one goroutine at a time, and makes no garbage.
type way struct {
	turns chan struct{}
	await func(ready func(fd uintptr) bool) error
	try   func(fd uintptr) bool

	bytes []byte
	tried bool
	moved int
	err   error
}

// newQueuer returns nil for a connection that is not the kernel's.
func newQueuer(conn net.Conn, turns chan struct{}) *queuer {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	return &queuer{newWay(turns, raw.Read, syscall.Read), newWay(turns, raw.Write, syscall.Write)}
}

func newWay(turns chan struct{}, await func(func(uintptr) bool) error, call func(int, []byte) (int, error)) *way {
	w := &way{turns: turns, await: await}
	w.try = func(fd uintptr) bool {
		// Once woken, it queues outside: closing the socket waits for this function.
		if w.tried {
			return true
		}
		w.moved, w.err = call(int(fd), w.bytes)
		w.tried = true
		<-w.turns
		return !errors.Is(w.err, syscall.EAGAIN)
	}
	return w
}

// move returns once the kernel has moved some of the bytes.
func (w *way) move(p []byte) (int, error) {
	for {
		w.turns <- struct{}{}
		w.bytes, w.tried = p, false
		err := w.await(w.try)
		w.bytes = nil
		if !w.tried {
			<-w.turns
		}
		switch {
		case err != nil:
			return 0, err
		case w.err == nil && w.moved == 0 && len(p) > 0:
			return 0, io.EOF
		case w.err == nil:
			return w.moved, nil
		case !errors.Is(w.err, syscall.EAGAIN) && !errors.Is(w.err, syscall.EINTR):
			return 0, w.err
		}
	}
}

// queueUp makes a connection take turns from now on. That is done at its first call on
// the ledger, so that a client that is moving here, or an operator, waits for nobody.
func (g *guest) queueUp() {
	if g.queuer.Load() == nil {
		g.queuer.CompareAndSwap(nil, newQueuer(g.raw, g.door.kernelTurns))
	}
}
