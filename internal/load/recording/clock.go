package recording

import (
	"math"
	"os"
	"sync/atomic"
	"time"
)

// The processes that write one recording must agree on the time to within a microsecond. The wall
// clock is not good enough, because it may step between the starts of two processes. So every process
// reads the machine's monotonic clock and adds the same anchor, which turns the readings into dates.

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

// Now returns the recording's clock, in Unix nanoseconds. This clock never steps.
func Now() int64 { return started.UnixNano() + drift.Load() + int64(time.Since(started)) }

// wallOffset returns how far the machine's time of day is ahead of [Now].
func wallOffset() time.Duration {
	now := time.Now()
	return time.Duration(now.UnixNano()-started.UnixNano()-drift.Load()) - now.Sub(started)
}

// ClockAnchor returns what another process on this machine needs to share [Now].
func ClockAnchor() Anchor { return Anchor(started.UnixNano() + drift.Load() - uptime) }

// Adopt makes [Now] agree with the anchor's process. Call it before recording.
func (a Anchor) Adopt() { drift.Store(int64(a) + uptime - started.UnixNano()) }

// measureUptime returns what the machine's monotonic clock read when this process started. It takes
// several readings, and uses the reading that took the least time.
func measureUptime() (uptime int64) {
	narrowest := time.Duration(math.MaxInt64)
	for range 20 {
		before := time.Since(started)
		reading := machineClock()
		if width := time.Since(started) - before; width < narrowest {
			narrowest, uptime = width, reading-int64(before+width/2)
		}
	}
	return uptime
}

// machine returns the name of this machine. Processes with the same name share a clock.
func machine() string {
	name, _ := os.Hostname() // machines without a name count as one machine
	return name
}
