package checker

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// The log's timestamps come from the cluster under test, so they cannot be the only evidence about its
// retention. This file checks timestamps and ages against the witnesses' own clock.

// timeTolerance is how far a receipt's time may lie outside its call, and how much of an
// outage may pass before the cluster notices. It is several default election timeouts.
const timeTolerance = 2 * time.Second

// A clockError is a period in which a majority of the wall clocks was wrong in one direction.
type clockError struct {
	period
	offset time.Duration // of the median clock
}

func (c *checker) findClockErrors() (found []clockError) {
	offsets := make([]time.Duration, c.meta.Replicas)
	for _, e := range c.journal.Events {
		if e.Kind != recording.ClockSet {
			continue
		}
		if n := len(found); n > 0 && found[n-1].to == forever {
			found[n-1].to = e.Time
		}
		offsets[e.Slot] = e.Offset
		if median := slices.Sorted(slices.Values(offsets))[len(offsets)/2]; median != 0 {
			found = append(found, clockError{period{e.Time, forever}, median})
		}
	}
	return found
}

// clockSteps returns how far the machine's own time of day had been behind and ahead of the witnesses'
// clock, at most, up to a moment. Such a step moves the clocks of all the replicas on that machine.
func (c *checker) clockSteps(until int64) (behind, ahead int64) {
	for _, e := range c.journal.ClockSteps {
		if e.Time <= until {
			behind, ahead = max(behind, -int64(e.Offset)), max(ahead, int64(e.Offset))
		}
	}
	return behind, ahead
}

// checkTimestamp checks the timestamp on the receipt of a call that ran its operation.
func (c *checker) checkTimestamp(w *worker, call *recording.Call) {
	tolerance := int64(timeTolerance + c.meta.Skew)
	earliest, latest := call.Sent, call.Done
	for _, e := range c.clockErrors {
		switch {
		case e.from > call.Done+tolerance:
		case e.offset > 0: // the log's time never goes back, so it stays ahead after the error ends
			latest = max(latest, min(e.to, call.Done)+int64(e.offset))
		case e.to > call.Sent-tolerance:
			earliest = min(earliest, call.Sent+int64(e.offset))
		}
	}
	behind, ahead := c.clockSteps(call.Done + tolerance)
	w.checked[receiptsAreDated]++
	if call.Time < earliest-behind-tolerance || call.Time > latest+ahead+tolerance {
		c.fail(receiptsAreDated, "%s was sent at %s and answered at %s, with a receipt dated %s",
			c.name(call.Subject), c.formatTime(call.Sent), c.formatTime(call.Done), time.Unix(0, call.Time).UTC().Format(time.RFC3339Nano))
	}
}

// serviceSince returns an upper bound on the time for which the cluster was in service, from when a
// position was filled until the given time. There is no bound if no call near the position is known.
func (c *checker) serviceSince(position uint64, until int64) time.Duration {
	const farthest = 1 << 12 // positions to search back
	var sent int64
	for back := uint64(0); sent == 0 && back < min(position, farthest); back++ {
		sent = int64(c.sentAt.load(position - back))
	}
	if sent == 0 {
		return time.Duration(forever)
	}
	service := time.Duration(until-sent) + c.meta.Skew + clockSlack
	for _, outage := range c.outages.cutOff {
		overlap := time.Duration(min(outage.to, until) - max(outage.from, sent))
		service -= max(overlap-timeTolerance, 0)
	}
	return service
}
