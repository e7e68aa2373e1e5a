package checker

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

const (
	// statusDelay is how long status may take to show a fault (docs/guarantees.md).
	statusDelay = int64(2 * time.Second)
	// maxSampleAge is how old a sample may be, and still stand for what status says now.
	maxSampleAge = int64(500 * time.Millisecond)
)

// checkSpares takes status at its word. If the primary has just said that k more replicas may fail,
// and then at most k do, writes must not stop for longer than FailoverWithin.
func (c *checker) checkSpares(w *worker) {
	limit := cmp.Or(c.meta.FailoverWithin, 5*time.Second)
	for _, failure := range c.journal.Events {
		if !isFailure(failure) {
			continue
		}
		said, found := c.primarysSampleBefore(failure.Time)
		if !found || said.Spare == 0 {
			continue
		}
		// A gap that begins later than the limit is not this failure's doing.
		end := min(c.excusedFrom(failure, said.Spare), failure.Time+2*int64(limit))
		gap, tested := c.activity.longestGap(failure.Time, end)
		if tested {
			w.checked[sparesAreReal]++
		}
		if gap >= limit {
			c.fail(sparesAreReal, "status said that %d more may fail, and after replica %d failed at %s no write was acknowledged for %v",
				said.Spare, failure.Slot, c.formatTime(failure.Time), gap)
		}
	}
}

func isFailure(e recording.Event) bool { return e.Kind == recording.Down || e.Kind == recording.Wiped }

// primarysSampleBefore returns the latest recent sample from the primary of the highest view.
func (c *checker) primarysSampleBefore(t int64) (latest recording.Sample, found bool) {
	for _, s := range c.journal.Samples {
		recent := s.Done < t && s.Sent > t-maxSampleAge
		if recent && s.Primary && cmp.Or(cmp.Compare(s.View, latest.View), cmp.Compare(s.Done, latest.Done)) >= 0 {
			latest, found = s, true
		}
	}
	return latest, found
}

// excusedFrom returns when status ceases to answer for a failure: once more replicas have failed than it
// allowed, or another kind of fault has begun. Faults count from statusDelay before the failure.
func (c *checker) excusedFrom(failure recording.Event, spare int) int64 {
	var failed slotSet
	for _, e := range c.journal.Events {
		switch {
		case e.Time < failure.Time-statusDelay:
		case isFailure(e):
			failed.set(e.Slot, true)
			if failed.size() > spare {
				return e.Time
			}
		case e.Kind == recording.Cut, e.Kind == recording.Impaired, e.Kind == recording.Twinned, e.Kind == recording.Slowed:
			return e.Time
		}
	}
	return forever
}

// longestGap returns the longest time in a period for which writes were sent and none was
// acknowledged. It also reports whether any write was sent in the period.
func (a activity) longestGap(from, to int64) (longest time.Duration, sent bool) {
	waitingSince := -1
	for i := a.index(from); i < a.index(to); i++ {
		sent = sent || a.sent[i].Load()
		switch {
		case a.answered[i].Load():
			waitingSince = -1
		case !a.sent[i].Load():
		case waitingSince < 0:
			waitingSince = i
		default:
			longest = max(longest, time.Duration(int64(i-waitingSince)*a.tick))
		}
	}
	return longest, sent
}
