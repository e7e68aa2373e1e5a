//go:build race

package transport

import "runtime"

// In a synctest bubble, Go 1.26 fires expired timers on one shared context of the
// race detector's, which crashes if two threads do so at once.
func init() { runtime.GOMAXPROCS(1) }
