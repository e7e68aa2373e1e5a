package server

import (
	"context"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"
)

// For each processor that is idle, Go's scheduler wakes a thread to look for work
// whenever some arrives, and that was a quarter of all that a replica did. With too few,
// a commit waits behind background work. So their number follows the load;
// journal/wake-ups.md has the figures.
const (
	leastProcessors = 4
	mostProcessors  = 8
	// busyShare is how much of its processors a replica may use before it takes more.
	busyShare = 0.7

	// A change stops the world for a moment, so one is given up only after a lull.
	processorsPeriod = 200 * time.Millisecond
	lullPeriods      = 5
)

// fitProcessors keeps the number of processors in step with the load, until ctx ends.
// It yields to an operator who has set GOMAXPROCS.
func fitProcessors(ctx context.Context) {
	available := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" || available <= leastProcessors {
		return
	}
	p := processors{count: leastProcessors, most: min(available, mostProcessors)}
	runtime.GOMAXPROCS(p.count)
	go func() {
		ticker := time.NewTicker(processorsPeriod)
		defer ticker.Stop()
		for spent, since := cpuTime(), time.Now(); ctx.Err() == nil; {
			<-ticker.C
			total, now := cpuTime(), time.Now()
			if p.observe(float64(total-spent) / float64(now.Sub(since))) {
				runtime.GOMAXPROCS(p.count)
			}
			spent, since = total, now
		}
	}()
}

type processors struct {
	count, most int
	lull        int // periods in a row for which fewer would have done
}

// observe takes the cores that were used in one period, and reports a change of count.
func (p *processors) observe(cores float64) bool {
	want := min(max(int(math.Ceil(cores/busyShare)), leastProcessors), p.most)
	if p.lull++; want >= p.count {
		p.lull = 0
	}
	if want <= p.count && p.lull < lullPeriods {
		return false
	}
	p.count, p.lull = want, 0
	return true
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it can't fail for the caller itself
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
