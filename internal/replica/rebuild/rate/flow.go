package rate

import "time"

const (
	// FreshTimeouts is how long a donor's report is believed, in timeouts.
	FreshTimeouts = 4
	// suspectTimeouts is how long a donor stays in the Suspect class, in timeouts.
	suspectTimeouts = 8
	// fallbackTime is how long the primary helps followers that were too slow.
	fallbackTime = time.Minute

	// These multiply a donor's weight, which is otherwise 1. Serving a copy delays a donor's own
	// work a little, so most should come from a donor that no commit waits for
	// (journal/prefer-donors-outside-the-quorum.md). A donor in the receiver's site saves traffic
	// between sites.
	outsideQuorumWeight = 64
	nearWeight          = 2
)

// A Report is what a donor says about its own condition when it answers a poll.
type Report struct {
	Sent    time.Duration // when the poll was sent, by the receiver's clock
	LogRate int64         // how fast the donor's log grows, in bytes a second
	MaxRate int64         // the most that the donor will send this receiver in a second; zero for no limit

	Leading       bool // the donor is the primary
	Copying       bool // the donor is itself being rebuilt, or its state is being repaired
	CommitsSlow   bool // the donor's LatencyGuard has tripped
	OutsideQuorum bool // the donor is so far from the primary that commits don't wait for it
}

// A Flow is the stream of data from one donor, and what the [Scheduler] knows about that donor.
type Flow struct {
	Window
	near   bool // the donor is in the receiver's site
	gone   bool // the donor has left the cluster
	active bool // the flow has a share of the total rate

	backingOff    bool    // the rate was told to decay at the last tick
	totalWhenFull float64 // the rate of all flows, when this flow's path last had a queue

	report       Report        // the donor's latest
	freshUntil   time.Duration // until then the report is believed
	suspectUntil time.Duration // until then the donor is in the Suspect class
}

// Place says whether the donor is in the receiver's site, and whether it has left the cluster.
func (f *Flow) Place(near, gone bool) { f.near, f.gone = near, gone }

// Fresh reports whether the donor has answered a recent poll.
func (f *Flow) Fresh(now time.Duration) bool { return now < f.freshUntil }

// State returns the flow's rate, and whether it is backing off. Both are zero for an idle flow.
func (f *Flow) State() (rate float64, backingOff bool) {
	if !f.active {
		return 0, false
	}
	return f.controller.rate, f.backingOff
}

// Distrust puts the donor in the Suspect class for a while.
func (f *Flow) Distrust(now time.Duration) { f.suspectUntil = now + suspectTimeouts*f.timeout }

// weight returns the flow's share of a bottleneck, relative to the other flows' shares.
func (f *Flow) weight() float64 {
	weight := 1.0
	if f.report.OutsideQuorum {
		weight *= outsideQuorumWeight
	}
	if f.near {
		weight *= nearWeight
	}
	return weight
}

// A Class is a donor's priority. A donor is asked only for data that no donor of a better
// (lower) class can supply.
type Class uint8

const (
	Follower   Class = iota // any donor that is in no other class
	Primary                 // spared, because every commit depends on it
	Rebuilding              // see Report.Copying
	Suspect                 // has recently sent wrong data, or left requests unanswered
)

// Class returns the class of f's donor.
func (s *Scheduler) Class(now time.Duration, f *Flow) Class {
	switch {
	case now < f.suspectUntil:
		return Suspect
	case f.report.Copying:
		return Rebuilding
	case f.report.Leading && now >= s.fallbackUntil:
		return Primary
	}
	return Follower
}

// FallBackOnPrimary puts the primary in the Follower class for a while.
func (s *Scheduler) FallBackOnPrimary(now time.Duration) { s.fallbackUntil = now + fallbackTime }
