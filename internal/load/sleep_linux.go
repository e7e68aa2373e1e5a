package load

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Go's timers wake through epoll, whose timeout is in whole milliseconds. That
// would add up to a millisecond to every latency, so a pacer sleeps in the kernel.

// sleepPrecisely prepares the calling goroutine for sleep, until it calls undo.
func sleepPrecisely() (undo func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // without it, sleeps run 50 µs over
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // the default
		runtime.UnlockOSThread()
	}
}

// sleep may return early.
func sleep(d time.Duration) {
	spec := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&spec, nil)
}
