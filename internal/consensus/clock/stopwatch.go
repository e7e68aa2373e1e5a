package clock

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A stopwatch measures the running time. It counts only time that this replica and f of its peers
// have all seen pass on their monotonic clocks. At least one of those f+1 clocks is correct, so the
// stopwatch does not run fast. It may run slow, which only keeps history for longer.
//
// It has a token bucket for each peer. The peer's clock fills the bucket, and the stopwatch drains
// all buckets as it runs. It runs only while f buckets hold credit. A bucket can go into debt, so
// that two peers who confirm the same second at different moments cannot make it count twice.
type stopwatch struct {
	peers     vsr.SlotSet                 // the other members
	witnesses int                         // how many of them must confirm that time has passed: f, or f+1 on a standby
	limit     time.Duration               // any longer step of a clock is a gap, and is not counted
	credits   [vsr.MaxSlots]time.Duration // the buckets, by slot
	elapsed   time.Duration               // the running time
}

// capacity bounds a bucket's credit and its debt. Over any interval, the stopwatch can gain on the
// true time by a full bucket and one late refill, which together are at most the limit.
func (s *stopwatch) capacity() time.Duration { return s.limit / 2 }

// witness notes that a peer's monotonic clock has advanced by a step.
func (s *stopwatch) witness(slot int, step time.Duration) {
	if step > s.limit {
		s.restart(slot)
		return
	}
	s.credits[slot] = min(s.credits[slot]+step, s.capacity())
}

// restart forgets a peer's credit or debt.
func (s *stopwatch) restart(slot int) { s.credits[slot] = 0 }

// run counts as much of a step of this replica's monotonic clock as the peers confirm.
func (s *stopwatch) run(step time.Duration) {
	if step > s.limit {
		return // the process was frozen, or its clock has jumped
	}
	var space [8]time.Duration // keeps the copy off the heap
	credits := space[:0]
	for slot := range s.peers.All {
		credits = append(credits, s.credits[slot])
	}
	slices.Sort(credits)
	step = max(min(step, credits[len(credits)-s.witnesses]), 0)
	s.elapsed += step
	for slot := range s.peers.All {
		s.credits[slot] = max(s.credits[slot]-step, -s.capacity())
	}
}
