//go:build !linux

package recording

import (
	"os"
	"time"
)

func startWriteback(*os.File, int64, int64) {}

// machineClock falls back on the wall clock.
func machineClock() int64 { return time.Now().UnixNano() }
