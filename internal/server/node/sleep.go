package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeAsleep returns for how long the machine has been suspended since it booted.
func timeAsleep() time.Duration {
	var all, awake unix.Timespec
	if unix.ClockGettime(sleepingClock, &all) != nil || unix.ClockGettime(wakingClock, &awake) != nil {
		return 0
	}
	return time.Duration(all.Nano() - awake.Nano())
}
