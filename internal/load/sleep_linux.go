package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A sleeper suspends one goroutine for precise, short times.
//
// Go's timers wake through epoll's timeout, which is in whole milliseconds, and that would add to every
// latency. A sleep in the kernel would keep the processor from the goroutines that the sleeper has just
// started. A timerfd has neither fault: Go polls it like a socket.
type sleeper struct {
	fd    int
	timer *os.File
	count [8]byte // of expirations, which nothing needs
}

func newSleeper() (*sleeper, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &sleeper{fd: fd, timer: os.NewFile(uintptr(fd), "timer")}, nil
}

// sleep may return early.
func (s *sleeper) sleep(d time.Duration) {
	if d > 0 && unix.TimerfdSettime(s.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		_, _ = s.timer.Read(s.count[:])
	}
}

func (s *sleeper) close() { s.timer.Close() }
