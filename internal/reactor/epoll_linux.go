package reactor

import (
	"cmp"
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// An epoll is a Linux epoll instance whose sockets each report one event when armed. The instance
// is itself watched by Go's own poller, so waiting for it blocks no thread.
type epoll struct {
	closing sync.RWMutex // held for reading while fd is in use
	fd      int          // -1 once the file is closed

	file   *os.File
	raw    syscall.RawConn
	events [eventsPerPoll]unix.EpollEvent
	tokens []int32
}

func newEpoll() (*epoll, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil { // without this, Go would not poll the file
		return nil, errors.Join(err, unix.Close(fd))
	}
	e := &epoll{fd: fd, file: os.NewFile(uintptr(fd), "epoll")}
	e.raw, err = e.file.SyscallConn()
	return e, err
}

func (e *epoll) add(socket syscall.RawConn, token int32) error {
	return e.control(socket, unix.EPOLL_CTL_ADD, 0, token)
}

// arm asks for one event when the socket is readable, which may be at once.
func (e *epoll) arm(socket syscall.RawConn, token int32) error {
	return e.control(socket, unix.EPOLL_CTL_MOD, unix.EPOLLIN, token)
}

// control holds both descriptors open during the call, so neither number can be reused meanwhile.
func (e *epoll) control(socket syscall.RawConn, operation int, events uint32, token int32) error {
	e.closing.RLock()
	defer e.closing.RUnlock()
	var failure error
	err := socket.Control(func(fd uintptr) {
		failure = unix.EpollCtl(e.fd, operation, int(fd), &unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: token})
	})
	return cmp.Or(err, failure)
}

// wait returns the tokens of some sockets that are readable. The slice is valid until the next call.
func (e *epoll) wait() ([]int32, error) {
	count, failure := 0, error(nil)
	err := e.raw.Read(func(instance uintptr) bool {
		count, failure = unix.EpollWait(int(instance), e.events[:], 0)
		return count != 0
	})
	if errors.Is(failure, unix.EINTR) {
		failure = nil
	}
	e.tokens = e.tokens[:0]
	for i := range count {
		e.tokens = append(e.tokens, e.events[i].Fd)
	}
	return e.tokens, cmp.Or(err, failure)
}

func (e *epoll) close() {
	e.closing.Lock()
	defer e.closing.Unlock()
	e.fd = -1
	e.file.Close()
}
