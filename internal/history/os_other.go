//go:build !linux

package history

import (
	"os"
	"time"
)

func startWriteback(*os.File, int64, int64) {}

// machineClock makes do with the wall clock.
func machineClock() int64 { return time.Now().UnixNano() }
