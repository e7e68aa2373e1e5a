package blackbox

import (
	"slices"
	"time"
)

// resumeWithin is the longest that a healthy cluster may go without committing (docs/guarantees.md).
const resumeWithin = 10 * time.Second

// checkSilences checks the calls that were sent while the cluster had no quorum of voters.
// Repeating an old receipt needs no quorum. Assigning a new position and answering a read both need
// a quorum.
func (c *checker) checkSilences() {
	for _, fault := range c.Faults {
		if fault.Silence == "" {
			continue
		}
		for _, call := range c.Calls {
			if call.Forbidden != "" || call.Sent <= fault.Injected || call.Sent >= fault.Undoing {
				continue
			}
			c.count(fault.Silence)
			if len(call.Ops) == 0 && call.Ending == Answered && call.Done < fault.Undoing {
				c.violate(fault.Silence, "this read was answered during %+v: %+v", fault, call)
			}
		}
		for position, sent := range c.sentAt {
			if sent > fault.Injected && c.seenBy[position] < fault.Undoing {
				c.violate(fault.Silence, "%+v was sent and committed during %+v", c.log[position], fault)
			}
		}
	}
}

// checkResumption looks for a long wait between the acknowledgements of new writes. Such a wait is
// allowed only during a fault that removes the quorum.
func (c *checker) checkResumption() {
	var acknowledged []time.Duration
	for _, call := range c.Calls {
		isNew := func(r Receipt) bool { return !r.Duplicate && r.Outcome != idConflict }
		if slices.ContainsFunc(call.Receipts, isNew) {
			acknowledged = append(acknowledged, call.Done)
		}
	}
	slices.Sort(acknowledged)
	checkPeriod := func(from, to time.Duration) {
		c.count(WritesResume)
		first, _ := slices.BinarySearch(acknowledged, from)
		last, _ := slices.BinarySearch(acknowledged, max(from, to))
		for _, at := range append(slices.Clone(acknowledged[first:last]), to) {
			if at-from > resumeWithin {
				c.violate(WritesResume, "no new write was acknowledged for %v from %v", at-from, from)
			}
			from = at
		}
	}
	var healthySince time.Duration
	for _, fault := range c.Faults {
		if fault.Silence != "" {
			checkPeriod(healthySince, fault.Began)
			healthySince = fault.Ended
		}
	}
	checkPeriod(healthySince, c.LoadEnded)
}

func (c *checker) checkReplicas() {
	for _, fault := range c.Faults {
		c.count(VotesReturn)
		if fault.Unrecovered != "" {
			c.violate(VotesReturn, "after %s on %v, which ended at %v: %s", fault.Name, fault.Slots, fault.Ended, fault.Unrecovered)
		}
	}
	for _, final := range c.FinalLogs {
		c.count(FinalLogsReach)
		if seen := c.lastSeenBefore(final.Began); final.Last < seen {
			c.violate(FinalLogsReach, "the log of replica %d ends at %d, though %d had been seen", final.Slot, final.Last, seen)
		}
	}
	for _, verification := range c.Verifications {
		c.count(DirectoryIsGood)
		if verification.Complaint != "" {
			c.violate(DirectoryIsGood, "replica %d: %s", verification.Slot, verification.Complaint)
		}
	}
}
