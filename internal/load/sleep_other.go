//go:build !linux

package load

import "time"

func sleepPrecisely() (undo func()) { return func() {} }

func sleep(d time.Duration) { time.Sleep(d) }
