package work

import "runtime"

// A Team is a number of workers that share a job which is bound by the processor.
type Team struct {
	Size      int
	Scheduler Scheduler
}

// Team returns one worker for a small job. A large job gets up to sixteen, beyond which the disk or
// the memory binds. On a machine with processors to spare, two are left for the replica's loop.
func (s Scheduler) Team(large bool) Team {
	processors := runtime.GOMAXPROCS(0)
	switch {
	case !large:
		return Team{1, s}
	case s != nil:
		return Team{4, s} // a simulation must not depend on the machine
	}
	return Team{max(min(processors, 4), min(processors-2, 16)), s}
}

// Parallel is [Scheduler.Parallel].
func (t Team) Parallel(name string, pieces int, do func(worker, piece int)) {
	t.Scheduler.Parallel(name, t.Size, pieces, do)
}
