package transport

import (
	"syscall"
	"time"
)

// pause sleeps for about d. An idle Go runtime waits for its timers in epoll,
// which counts whole milliseconds, so short sleeps go straight to the kernel.
func pause(d time.Duration) {
	if d >= 2*time.Millisecond {
		time.Sleep(d)
		return
	}
	spec := syscall.NsecToTimespec(int64(d))
	_ = syscall.Nanosleep(&spec, nil) // if this sleep is interrupted, the pacer's next one is longer
}
