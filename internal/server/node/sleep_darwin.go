package node

import "golang.org/x/sys/unix"

// These clocks differ in that only the first goes on while the machine is suspended.
const sleepingClock, wakingClock = unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_UPTIME_RAW
