package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// idleSlice is the time slice that an idle job asks for. It only has to be well above the kernel's default of up to 3 ms.
const idleSlice = 20 * time.Millisecond

// runIdle runs a job on a thread with a long time slice. From Linux 6.12, a waking thread with a shorter slice preempts
// such a thread at once. The thread keeps its weight, so it cannot starve while it holds a lock or delays the collector's pause.
// On a full machine, SCHED_IDLE stopped a thread for over a second (journal/one-background-scheduler.md).
func runIdle(job work.Job) (then func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		setSlice(attr, idleSlice)
		defer setSlice(attr, 0)
	}
	return job()
}

// setSlice sets the calling thread's time slice, which needs no privilege. Zero restores the default.
func setSlice(attr *unix.SchedAttr, slice time.Duration) {
	attr.Runtime = uint64(slice)
	_ = unix.SchedSetAttr(0, attr, 0) // only latency depends on it
}
