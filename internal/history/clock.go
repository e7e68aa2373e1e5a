package history

import (
	"os"
	"sync/atomic"
	"time"
)

// The processes that record one history must agree on the time to within a
// microsecond. The wall clock won't do: it may step between their starts. So each
// reads the machine's monotonic clock, and all add the same anchor to it, which
// makes the times look like dates.

// An Anchor is the Unix time, in nanoseconds, at which the machine's monotonic
// clock read zero.
type Anchor int64

var (
	started = time.Now()
	// uptime is the machine's monotonic clock at started.
	uptime = measureUptime()
	// drift is how far the anchor in use is from the one that this process found.
	drift atomic.Int64
)

// Now is the clock of a history, in Unix nanoseconds. It never steps.
func Now() int64 { return started.UnixNano() + drift.Load() + int64(time.Since(started)) }

// ClockAnchor returns what another process on this machine needs to share [Now].
func ClockAnchor() Anchor { return Anchor(started.UnixNano() + drift.Load() - uptime) }

// Adopt makes [Now] agree with the anchor's process. Call it before recording.
func (a Anchor) Adopt() { drift.Store(int64(a) + uptime - started.UnixNano()) }

// measureUptime relates Go's monotonic clock, which counts from the start of the
// process, to the machine's. It keeps the reading that was least interrupted.
func measureUptime() (uptime int64) {
	narrowest := time.Duration(forever)
	for range 20 {
		before := time.Since(started)
		reading := machineClock()
		if width := time.Since(started) - before; width < narrowest {
			narrowest, uptime = width, reading-int64(before+width/2)
		}
	}
	return uptime
}

// machine names this process's clock.
func machine() string {
	name, _ := os.Hostname() // machines without a name are taken to be one
	return name
}
