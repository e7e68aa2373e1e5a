package server

import (
	"os"
	"runtime"
)

// maxProcessors is more than a replica uses at its peak. Given more, Go's
// scheduler spreads the same work over more threads, which then spend their time
// being woken; journal/wake-ups.md has the figures.
const maxProcessors = 6

// limitProcessors yields to an operator who has set GOMAXPROCS.
func limitProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessors {
		runtime.GOMAXPROCS(maxProcessors)
	}
}
