package reactor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// eventsPerPoll bounds the sockets that are read between two rounds of tasks.
const eventsPerPoll = 32

// A waiter is where a [Thread] sleeps: an epoll instance that Go's own poller does not watch.
type waiter struct {
	bell   *os.File // an eventfd. It is edge-triggered, so it need never be read.
	onBell func()   // is called when a poll finds that the bell has rung
	events [eventsPerPoll]unix.EpollEvent

	mu        sync.Mutex
	epoll     int // -1 once closed
	sockets   map[int32]edgeWatcher
	urgent    []*Socket // copied on each change
	lastToken int32     // the bell's token is zero
}

func newWaiter() (*waiter, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create an eventfd: %w", err), unix.Close(epoll))
	}
	w := &waiter{epoll: epoll, bell: os.NewFile(uintptr(bell), "eventfd"), sockets: map[int32]edgeWatcher{}}
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, bell, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}); err != nil {
		w.close()
		return nil, fmt.Errorf("watch an eventfd: %w", err)
	}
	return w, nil
}

// wake ends the current or the next sleep. It fails only once the waiter is closed.
func (w *waiter) wake() { _, _ = w.bell.Write(binary.NativeEndian.AppendUint64(make([]byte, 0, 8), 1)) }

// poll reports the sockets' events, without waiting.
func (w *waiter) poll() { w.report(w.collect(0)) }

// sleep is like poll, but first waits for an event or for wake, and then calls woken. It returns false after a timeout.
func (w *waiter) sleep(timeout time.Duration, woken func()) bool {
	milliseconds := -1
	if timeout != forever {
		milliseconds = int((timeout + time.Millisecond - 1) / time.Millisecond)
	}
	events := w.collect(milliseconds)
	woken()
	w.report(events)
	return len(events) > 0
}

func (w *waiter) collect(timeoutMilliseconds int) []unix.EpollEvent {
	count, _ := unix.EpollWait(w.epoll, w.events[:], timeoutMilliseconds) // only a signal makes it fail
	return w.events[:max(count, 0)]
}

func (w *waiter) report(events []unix.EpollEvent) {
	if len(events) == 0 {
		return
	}
	var watchers [eventsPerPoll]edgeWatcher
	w.mu.Lock()
	for i, event := range events {
		watchers[i] = w.sockets[event.Fd]
		if c, ok := watchers[i].(*Conn); ok {
			cacheline.PrefetchBytesForWrite(c.bytes())
		}
	}
	urgent := w.urgent
	w.mu.Unlock()
	for i, event := range events {
		if event.Fd == 0 {
			w.onBell()
		} else if watchers[i] != nil {
			watchers[i].onEdge(event.Events&unix.EPOLLIN != 0, event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0)
		}
	}
	if len(events) == eventsPerPoll { // more may be waiting
		for _, s := range urgent {
			s.resume()
		}
	}
}

// favor makes each full poll try a socket too, until undo is called.
func (w *waiter) favor(s *Socket) (undo func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.urgent = append(slices.Clip(w.urgent), s)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.urgent = slices.DeleteFunc(slices.Clone(w.urgent), func(other *Socket) bool { return other == s })
	}
}

// watch makes poll report some events of a socket, until unwatch is called.
func (w *waiter) watch(socket syscall.RawConn, events uint32, watcher edgeWatcher) (unwatch func(), err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.lastToken++; w.lastToken == 0 || w.sockets[w.lastToken] != nil; {
		w.lastToken++
	}
	token := w.lastToken
	change := func(operation int) error {
		return control(socket, func(fd int) error {
			return unix.EpollCtl(w.epoll, operation, fd, &unix.EpollEvent{Events: events, Fd: token})
		})
	}
	w.sockets[token] = watcher
	return sync.OnceFunc(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.sockets, token)
		_ = change(unix.EPOLL_CTL_DEL) // closing the socket does the same
	}), change(unix.EPOLL_CTL_ADD)
}

func (w *waiter) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = unix.Close(w.epoll)
	w.epoll = -1
	w.bell.Close()
}

func (w *waiter) watched() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.sockets)
}

// nap sleeps in the kernel, because Go's timers are good only to a millisecond. It may end early.
func (*waiter) nap(d time.Duration) {
	if d > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil)
	}
}
