package rebuild

import (
	"slices"
	"time"
)

const (
	strainTicks = 32 // in a period
	// strainPeriods in a row must be slow: a checkpoint or a garbage collection
	// slows commits too, but passes by itself.
	strainPeriods = 3
	// A copy is new if it follows this many periods without one.
	restPeriods     = 16
	strainAllowance = 700 * time.Microsecond
)

// A strain tells whether copying is slowing this replica's commits, through a
// disk or a processor that no probe would show to be busy.
//
// It compares latency now with latency while nobody copied hard. If commits have
// slowed for a reason of their own, the copy falls toward its floor, the slower
// latency becomes the usual one, and the copy speeds up again.
//
// The commonest such reason is the loss of the very replica that is copying, since
// commits then wait for a slower one. So the latency of a new copy's first moments,
// when it is still slow, counts as usual too.
type strain struct {
	worst [strainTicks]time.Duration // by tick
	ticks int

	usual, spread time.Duration // the mean of the periods' medians, and their mean deviation
	slow          int           // periods in a row
	rested, hard  int           // likewise: the last run without a hard copy, and the present one with
}

func (s *strain) strained() bool { return s.slow >= strainPeriods }

// observe takes the worst commit latency of one tick, or zero if there was none.
func (s *strain) observe(latency time.Duration, copyingHard bool) {
	s.worst[s.ticks] = latency
	s.ticks++
	if s.ticks < strainTicks {
		return
	}
	s.ticks = 0
	switch {
	case copyingHard:
		s.hard++
	case s.hard > 0:
		s.rested, s.hard = 1, 0
	default:
		s.rested++
	}
	slices.Sort(s.worst[:])
	idle, _ := slices.BinarySearch(s.worst[:], 1)
	if idle > strainTicks*3/4 { // too few commits to judge by
		s.slow = 0
		return
	}
	median := s.worst[(idle+strainTicks)/2]
	switch {
	case s.usual == 0:
		s.usual = median
	case s.hard == 2 && s.rested >= restPeriods: // the first may have begun before the loss
		s.usual = max(s.usual, median)
	case !copyingHard:
		s.spread += ((median - s.usual).Abs() - s.spread) / 16
		s.usual += (median - s.usual) / 3
	}
	s.slow++
	if !copyingHard || median <= s.usual+s.usual/10+strainAllowance+2*s.spread {
		s.slow = 0
	}
}
