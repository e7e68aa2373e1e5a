//go:build !linux

package load

import "time"

type sleeper struct{}

func newSleeper() (*sleeper, error)    { return new(sleeper), nil }
func (*sleeper) sleep(d time.Duration) { time.Sleep(d) }
func (*sleeper) close()                {}
