package health

import "time"

const (
	// WatchdogInterval is the time between two calls of [Watchdog.Check], while the process runs.
	WatchdogInterval = 100 * time.Millisecond
	// StuckAfter is how long the loop may go without a turn. The value leaves clients time to move
	// within the five seconds that docs/flow-control.md promises.
	StuckAfter = 3 * time.Second
)

// A LoopState is a [Watchdog]'s verdict on a replica's event loop.
type LoopState int

const (
	// LoopTurns means that the loop has lately finished a turn.
	LoopTurns LoopState = iota
	// LoopStarved means that the loop has finished no turn for [StuckAfter], but the process was
	// paused for some of that time. The replica is not ready, and a restart would not help.
	LoopStarved
	// LoopStuck means that the process has run for [StuckAfter], and the loop has finished no turn.
	// The replica is neither ready nor live.
	LoopStuck
)

// A Watchdog is a watchdog timer for a replica's event loop. The [Progress] monitor runs on that
// loop, so the loop's owner must run the watchdog elsewhere. One pause of the whole process,
// however long, changes no verdict on a sound loop. The zero value is ready for use.
type Watchdog struct {
	turns     uint64        // as of the last check
	checkedAt time.Duration // the time of that check
	checks    int           // since the check that last found a new turn
	waited    time.Duration // since the same check; a long pause counts only in part
}

// Check takes a count that grows as the loop finishes turns, and judges the loop.
func (w *Watchdog) Check(now time.Duration, turns uint64) LoopState {
	if turns != w.turns {
		*w = Watchdog{turns: turns, checkedAt: now}
		return LoopTurns
	}
	w.checks++
	w.waited += min(now-w.checkedAt, StuckAfter/2) // after one pause, the loop has the other half for its backlog
	w.checkedAt = now
	switch {
	case w.checks >= int(StuckAfter/WatchdogInterval):
		return LoopStuck
	case w.waited >= StuckAfter:
		return LoopStarved
	}
	return LoopTurns
}
