//go:build !linux

package transport

import "time"

func pause(d time.Duration) { time.Sleep(d) }
