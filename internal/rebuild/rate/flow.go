package rate

import (
	"slices"
	"time"
)

const (
	// FreshTimeouts is how long a donor's report is believed, in timeouts.
	FreshTimeouts = 4
	// suspectTimeouts is how long a donor stays in the Suspect class, in timeouts.
	suspectTimeouts = 8
	// fallbackTime is how long the primary helps followers that were too slow.
	fallbackTime = time.Minute
	// outsideQuorumWeight is the share of the work that goes to a donor which no commit waits
	// for, where any other donor's share is 1.
	outsideQuorumWeight = 8
)

// A Report is what a donor says about its own condition when it answers a poll.
type Report struct {
	Sent    time.Duration // when the poll was sent, by the receiver's clock
	LogRate int64         // how fast the donor's log grows, in bytes a second
	MaxRate int64         // the most that the donor will send this receiver in a second; zero for no limit

	Leading          bool // the donor is the primary
	Copying          bool // the donor is itself being rebuilt, or its state is being repaired
	CommitsSlow      bool // the donor's LatencyGuard has tripped
	CatchUpThrottled bool // the donor is the primary, and takes fewer writes so that a replica can catch up
	OutsideQuorum    bool // the donor is so far from the primary that commits don't wait for it
}

// A Flow is the stream of data from one donor, and what the [Scheduler] knows about that donor.
type Flow struct {
	Window
	near   bool // the donor is in the receiver's site
	gone   bool // the donor has left the cluster
	active bool // the flow has a share of the total rate

	report       Report        // the donor's latest
	freshUntil   time.Duration // until then the report is believed
	busyUntil    time.Duration // until then the donor counts as busy: its path was jittery, or its commits slow
	suspectUntil time.Duration // until then the donor is in the Suspect class
}

// Place says whether the donor is in the receiver's site, and whether it has left the cluster.
func (f *Flow) Place(near, gone bool) { f.near, f.gone = near, gone }

// Fresh reports whether the donor has answered a recent poll.
func (f *Flow) Fresh(now time.Duration) bool { return now < f.freshUntil }

// Distrust puts the donor in the Suspect class for a while.
func (f *Flow) Distrust(now time.Duration) { f.suspectUntil = now + suspectTimeouts*f.timeout }

// atDonorLimit reports whether the flow has nearly reached the limit that its donor has set.
func (f *Flow) atDonorLimit() bool {
	return f.report.MaxRate > 0 && f.controller.rate >= 0.9*float64(f.report.MaxRate)
}

func (f *Flow) weight() float64 {
	if f.report.OutsideQuorum {
		return outsideQuorumWeight
	}
	return 1
}

func (f *Flow) weightedLoad() float64 { return f.controller.load() / f.weight() }

// canTakeMore reports whether the flow would use a higher rate, and do no harm with it.
func (f *Flow) canTakeMore(now time.Duration) bool {
	donorKeepsUp := now >= f.slowUntil && !f.atDonorLimit() && !f.report.CommitsSlow
	return f.rateLimited(now) && donorKeepsUp && !f.controller.full()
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

// MustWait reports whether f's donor should not be asked yet, because a preferred donor is
// still finding out whether it can fill the link alone.
func (s *Scheduler) MustWait(now time.Duration, f *Flow) bool {
	return !f.near && slices.ContainsFunc(s.flows, func(other *Flow) bool {
		return s.preferred(now, other) && other.Busy() && other.controller.inSlowStart()
	})
}

// preferred reports whether donors in other sites should leave the link to f's donor, which
// saves traffic between sites. That donor must be a follower in the receiver's site, and must
// be healthy: a busy donor would supply the whole copy at its own clients' expense. Nor is a
// donor preferred if commits wait for it, while some follower outside the quorum could do the work.
func (s *Scheduler) preferred(now time.Duration, f *Flow) bool {
	if !f.near || !f.active || s.Class(now, f) != Follower {
		return false
	}
	healthy := f.Fresh(now) && now >= max(f.slowUntil, f.busyUntil) && !f.atDonorLimit()
	outsideQuorum := func(other *Flow) bool { return other.report.OutsideQuorum && s.Class(now, other) == Follower }
	return healthy && (f.report.OutsideQuorum || !s.anyFresh(now, outsideQuorum))
}

// yielding reports whether f should give way to a preferred donor. A yielding flow still takes
// the capacity that the preferred donor leaves unused, which is how a very slow preferred donor
// is found out. f stops yielding once it has twice that donor's rate. So a preferred donor with
// about an equal share, as after a busy spell, wins the rest of the link back.
func (s *Scheduler) yielding(now time.Duration, f *Flow) bool {
	return !f.near && slices.ContainsFunc(s.flows, func(other *Flow) bool {
		return s.preferred(now, other) && (!f.active || 2*other.controller.rate > f.controller.rate)
	})
}
