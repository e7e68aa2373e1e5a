package replica

import "time"

const (
	admissionMinBytes = 16 << 10
	admissionMaxBytes = 32 << 20
	// creditBytes takes a burst, or rides out a change of primary, in a cluster that
	// was keeping up. Once spent, it comes back in creditRefill.
	creditBytes  = 3 << 20
	creditRefill = 8 * time.Second
	// A write did not wait in a queue if the log grew by less than this meanwhile. It is
	// more than all replicas admit at the least, so they can't hold back for ever in vain.
	unqueuedBytes = 128 << 10
	// periodsInWindow is how many times the pace is measured in a window.
	periodsInWindow = 6
)

// admission decides how many bytes of writes a replica may have unanswered: as many as
// the cluster gets through in one window. By Little's law that bounds the wait, whatever
// limits the cluster and however much is offered. The rest is refused at once, and so no
// work is done for callers who will have given up.
//
// Only a busy cluster shows what it can get through, so until a queue stands there is
// credit besides. And a cluster that is far away or has slow disks takes long with no
// queue at all, so the window comes on top of that time.
type admission struct {
	window   time.Duration
	replicas int

	learned   time.Duration // what an answer takes with no queue, if that is more than atBest
	own, even float64       // bytes a window: this replica's, and an even share of the log's
	credit    float64
	period    period

	syncs, executions stopwatch
	atBest            time.Duration // what those and distance account for
	logged            int64         // the log's length at the last tick
	following         bool          // it grows as the primary's does
}

// A period runs from one sign of progress to another.
type period struct {
	began    time.Duration
	logged   int64 // the log's length then
	answered int
	wait     time.Duration // the least that a batch spent in a queue
}

func newAdmission(election time.Duration, replicas int) admission {
	return admission{window: election * 3 / 4, replicas: replicas, credit: creditBytes}
}

// limit lets a replica count on an even share, or the one that had most under way
// at first would keep it for as long as the overload lasted.
func (a *admission) limit() int {
	share := max(a.own, a.even) * (1 + a.windows(a.usual()))
	return min(max(int(share+a.credit), admissionMinBytes), admissionMaxBytes)
}

func (a *admission) usual() time.Duration { return max(a.atBest, a.learned) }

func (a *admission) windows(d time.Duration) float64 { return float64(d) / float64(a.window) }

func (a *admission) late(wait time.Duration) bool { return wait > a.window/periodsInWindow }

// answered takes note of a batch that has committed.
func (a *admission) answered(b *batch, now time.Duration, logged int64) {
	took := now - b.sent
	switch {
	case took < a.learned:
		a.learned -= (a.learned - took) / 16
	case a.credit == 0 && a.following && logged-b.logged < int64(b.bytes+unqueuedBytes):
		a.learned = took // holding back has not helped, so this is no queue
	}
	a.period.answered += b.bytes
	a.advance(now, logged, took-a.usual())
}

func (a *admission) advance(now time.Duration, logged int64, wait time.Duration) {
	// The first that is late may end a pause, and only what follows shows the pace.
	first := a.late(wait) && !a.late(a.period.wait)
	a.period.wait = min(a.period.wait, wait)
	if length := now - a.period.began; length >= a.window/periodsInWindow || first {
		a.measure(length, max(logged-a.period.logged, 0))
		a.period = period{began: now, logged: logged, wait: wait}
	}
}

// measure ends a period. While any queue stands, the credit is at most two windows'
// work, or what a light load's bursts need. While a long one does, all that is done pays it off.
func (a *admission) measure(length time.Duration, logged int64) {
	own, even, part := float64(a.period.answered), float64(logged)/float64(a.replicas), a.windows(length)
	a.own = a.own*max(1-part, 0) + own/max(part, 1)
	a.even = a.even*max(1-part, 0) + even/max(part, 1)
	done := max(own, even)
	if a.late(a.period.wait) {
		a.credit = min(a.credit, max(2*max(done/part, a.own, a.even), unqueuedBytes/2))
	}
	if a.period.wait > a.window/2 {
		a.credit = max(a.credit-done, 0)
	} else {
		a.credit = min(a.credit+creditBytes*length.Seconds()/creditRefill.Seconds(), creditBytes)
	}
}

// restart is for when answers don't come at all, though the primary is in touch.
func (a *admission) restart() { a.own, a.even, a.credit = 0, 0, 0 }

// A stopwatch times the jobs of one lane.
type stopwatch struct {
	ended time.Duration
	took  [2]time.Duration
}

func (s *stopwatch) stop(queued, now time.Duration) {
	s.ended, s.took = now, [...]time.Duration{now - max(queued, s.ended), s.took[0]}
}

// delay is what the lane costs a batch, which must wait for the job before its own.
func (s *stopwatch) delay() time.Duration { return 2 * min(s.took[0], s.took[1]) }

func (r *Replica) tickAdmission() {
	f, a, logged := &r.front, &r.front.admission, r.replicatedBytes()
	trips, lately := r.reach(), r.reachBy((*peer).latestRoundTrip)
	if primary := &r.gossip.peers[r.state.Primary]; !r.state.Leading {
		trips, lately = primary.roundTrip()+primary.Reach, primary.latestRoundTrip()+primary.Reach
	}
	if trips < unreachable {
		// A longer route is believed at once, but not under overload: it may be a queue on the link.
		if r.now >= f.strainedUntil {
			trips = min(lately, trips+a.window)
		}
		// This replica stands in for the others, but it may be the only slow one.
		a.atBest = trips + min(a.syncs.delay()+a.executions.delay(), a.window)
	}
	// A batch that is late while the log grows is in a queue. A sudden flood could
	// spend all the credit before its answer said so.
	if len(f.batches) > 0 && f.batches[0].view == r.state.View && logged > a.logged {
		if wait := r.now - f.batches[0].sent - a.usual(); a.late(wait) {
			a.advance(r.now, logged, wait)
		}
	}
	a.logged, a.following = logged, !r.state.Behind
}

// replicatedBytes is the length of the log that is known to have got through to followers.
// Entries go on arriving while disks pause, and would make the pause look like a queue.
func (r *Replica) replicatedBytes() int64 {
	if r.state.Leading {
		return r.state.AppendedBytes - r.state.UncommittedBytes
	}
	return r.state.AppendedBytes - r.state.UnwrittenBytes
}
