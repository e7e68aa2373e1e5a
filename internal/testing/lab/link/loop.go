//go:build linux

package link

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"
)

// A loop is one thread and the connections that it serves.
type loop struct {
	poller, timer, wakeup int
	requests              chan func()
	stopping              bool

	connections map[*connection]struct{}
	sockets     map[int32]*socket
	waiting     flowHeap
	armedFor    instant
	reader      reader
	random      *rand.Rand
	lateness    *hdrhistogram.Histogram // microseconds
}

func startLoop(seed, stream uint64) (*loop, error) {
	l := &loop{
		requests: make(chan func(), 64), connections: map[*connection]struct{}{}, sockets: map[int32]*socket{},
		random: rand.New(rand.NewPCG(seed, stream)), lateness: newLateness(),
	}
	var errs [3]error
	l.poller, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	l.wakeup, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err := errors.Join(errs[0], errs[1], errs[2], l.watch(l.timer, 0), l.watch(l.wakeup, 0)); err != nil {
		l.closeDescriptors()
		return nil, fmt.Errorf("starting the link emulator: %w", err)
	}
	go l.run()
	return l, nil
}

func (l *loop) watch(fd int, events uint32) error {
	return unix.EpollCtl(l.poller, unix.EPOLL_CTL_ADD, fd,
		&unix.EpollEvent{Fd: int32(fd), Events: events | unix.EPOLLIN | unix.EPOLLET})
}

// do runs a function on the loop, and waits for it.
func (l *loop) do(request func()) {
	done := make(chan struct{})
	l.requests <- func() { request(); close(done) }
	_, _ = unix.Write(l.wakeup, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	<-done
}

func (l *loop) stop() {
	l.do(func() {
		for c := range l.connections {
			l.remove(c)
		}
		l.stopping = true
	})
	l.closeDescriptors()
}

func (l *loop) closeDescriptors() {
	for _, fd := range []int{l.poller, l.timer, l.wakeup} {
		_ = unix.Close(fd)
	}
}

func (l *loop) run() {
	runtime.LockOSThread()
	events := make([]unix.EpollEvent, 128)
	for {
		n, _ := unix.EpollWait(l.poller, events, l.arm()) // only a signal makes it fail
		for _, event := range events[:max(n, 0)] {
			if s := l.sockets[event.Fd]; s != nil {
				l.handle(s, event.Events)
			}
		}
		for at := now(); len(l.waiting) > 0 && l.waiting[0].wakeAt <= at; {
			l.advance(l.waiting[0])
		}
		for len(l.requests) > 0 {
			(<-l.requests)()
			if l.stopping {
				return
			}
		}
	}
}

// arm sets the timer for the first flow that waits, and returns epoll's timeout.
func (l *loop) arm() int {
	if len(l.waiting) == 0 {
		return -1
	}
	wakeAt := l.waiting[0].wakeAt
	wait := wakeAt - now()
	if wait <= 0 {
		return 0
	}
	if wakeAt != l.armedFor {
		l.armedFor = wakeAt
		_ = unix.TimerfdSettime(l.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
	}
	return -1
}

func (l *loop) add(c *connection) {
	l.connections[c] = struct{}{}
	for i := range c.sockets {
		if s := &c.sockets[i]; s.fd != noSocket {
			s.prepare()
			l.sockets[int32(s.fd)] = s
			if l.watch(s.fd, unix.EPOLLOUT|unix.EPOLLRDHUP) != nil {
				c.reset()
			}
		}
	}
	l.advance(&c.flows[1])
}

func (l *loop) remove(c *connection) {
	delete(l.connections, c)
	for i := range c.sockets {
		l.schedule(&c.flows[i], never)
		if s := &c.sockets[i]; s.fd != noSocket {
			delete(l.sockets, int32(s.fd))
			_ = unix.Close(s.fd)
			s.fd = noSocket
		}
	}
	c.flows[0].ended, c.flows[1].ended = true, true
}

func (l *loop) handle(s *socket, events uint32) {
	const hangUp = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 && !s.writable {
		s.writable = true
		l.advance(s.out)
	}
	if events&(unix.EPOLLIN|hangUp) != 0 {
		s.readable, s.hungUp = true, s.hungUp || events&hangUp != 0
		l.advance(s.in)
	}
}

// advance does all that a flow can do now, with one read at most so that no
// flow keeps the others waiting, and notes when to come back.
func (l *loop) advance(f *flow) {
	wakeAt := never
	if !f.ended {
		l.receive(f)
		at := now()
		f.move(at, l.random)
		l.deliver(f, at)
		wakeAt = f.next()
		if f.from.readable && f.wantsBytes(at) {
			wakeAt = now()
		} else if f.from.readable {
			f.backpressure = true
		}
	}
	if f.connection.finished() {
		l.remove(f.connection)
	} else {
		l.schedule(f, wakeAt)
	}
}

func (l *loop) receive(f *flow) {
	if !f.from.readable || !f.wantsBytes(now()) {
		return
	}
	bytes, age, more := l.reader.read(f.from)
	f.drained = !more
	if len(bytes) > 0 {
		// The time that the loop took to wake counts as part of the link's delay. Time spent behind
		// a full queue is additional.
		if f.backpressure {
			age = 0
		}
		f.buffer.write(bytes)
		f.blocked = f.blocked || f.path.from.tooLarge(len(bytes)) || f.path.to.tooLarge(len(bytes))
		f.read.push(packet{len(bytes), now() - min(age, maxLateness)})
	}
	f.backpressure = f.backpressure && f.from.readable
}

func (l *loop) deliver(f *flow, at instant) {
	due, punctual := f.leaving.due(), f.ready == 0
	for f.leaving.due() <= at {
		bytes := f.leaving.front().bytes
		f.ready += bytes
		f.leaving.take(bytes)
	}
	for f.ready > 0 && (f.to.writable || !f.to.open()) {
		first, _ := f.buffer.front(f.ready)
		n := f.to.write(first)
		f.buffer.discard(n)
		f.ready -= n
		if f.to.open() {
			f.path.bytes.Add(int64(n))
		}
	}
	if punctual && due <= at {
		_ = l.lateness.RecordValue(min(now()-due, maxLateness).Microseconds())
	}
	if f.endsAt != 0 && f.endsAt <= at && f.buffer.len() == 0 {
		f.ended = true
		if f.to.open() {
			_ = unix.Shutdown(f.to.fd, unix.SHUT_WR)
		}
	}
}

func (l *loop) schedule(f *flow, wakeAt instant) {
	f.wakeAt = wakeAt
	switch {
	case f.index >= 0 && wakeAt == never:
		heap.Remove(&l.waiting, f.index)
	case f.index >= 0:
		heap.Fix(&l.waiting, f.index)
	case wakeAt != never:
		heap.Push(&l.waiting, f)
	}
}

// A flowHeap orders flows by when they next move.
type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *flowHeap) Push(f any) {
	f.(*flow).index = len(*h)
	*h = append(*h, f.(*flow))
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	f.index = -1
	return f
}
