package balancer

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Under overload every replica is late, and so is every spare. To look for a better one costs TLS
// handshakes, each of which takes as much of a full link as a hundred transfers, and so makes responses
// later still. So a client that sees an overload opens no spare, unless its replica is at fault.
//
// An overloaded or stalled cluster also makes sound replicas send their clients away, since each sees only
// its own queue. The client's backlog would then cross the links on which the quorum is trying to catch up.
// So the client follows such advice only when the spare has committed an empty write.

const (
	// lateMemory is for how many times its queueing delay a late write counts as a sign of overload.
	// So a brief pause is soon forgotten.
	lateMemory = 4
	// maxRefusalHold is the longest that a replica holds back a refusal, to slow its callers down.
	maxRefusalHold = time.Second
	// refusalMemory is how long a refusal counts as a sign of overload. It lets the next one arrive.
	refusalMemory = 2 * maxRefusalHold
	// maxProofWait is how long a client waits for an empty write to commit. It is the longest that a failure may stop writes,
	// and the time for one more probe.
	// After it, another replica may at least serve reads, as when all disks are full.
	maxProofWait = 5*time.Second + pingAfter
)

// observeQueue takes a late response to a write as a sign of overload.
func (l *Link) observeQueue(verb pb.Verb, now timing.Instant) {
	if verb == pb.Verb_VERB_SUBMIT {
		l.writesSlowUntil = max(l.writesSlowUntil, now.Add(lateMemory*l.Latency(verb).QueueDelay(now.Reading())))
	}
}

// RequestRefused records that the replica has refused a request for overload.
func (l *Link) RequestRefused(verb pb.Verb, now timing.Instant) {
	l.refusingUntil = now.Add(refusalMemory)
	if verb == pb.Verb_VERB_SUBMIT {
		l.writesSlowUntil = max(l.writesSlowUntil, l.refusingUntil)
	}
}

// seesOverload reports whether the active link is healthy, and there is a reason to expect it to be slow.
func (b *Balancer) seesOverload(now timing.Instant) bool {
	return b.active != nil && b.state == healthy && now < max(b.active.writesSlowUntil, b.active.refusingUntil)
}

// needsProof reports whether the active replica stopped serving during an overload, and expects to serve again.
func (b *Balancer) needsProof(now timing.Instant) bool {
	l := b.active
	switch {
	case b.state != notReady || now.Since(b.stateSince) > maxProofWait:
		return false
	case l.ready:
		return l.lastFailed < l.writesSlowUntil
	}
	return !l.unavailable && l.readyChanged < l.writesSlowUntil
}

// seekProof reports whether the spare has just committed an empty write. If it has not, seekProof
// sends one, unless one is under way. The caller must look again within pingAfter.
func (b *Balancer) seekProof(now timing.Instant) (proved bool) {
	s := b.spare
	switch p := &s.probe; {
	case p.pending || s.isDraining():
	case now.Since(p.ended) < pingAfter:
		return p.committed
	default:
		*p = probe{due: true, pending: true}
		s.onTrial = cmp.Or(s.onTrial, now)
		b.sender.WakeWriter(s)
	}
	return false
}

// A probe is an empty write, which goes the whole way through the log.
type probe struct {
	due       bool // it is yet to be written
	pending   bool // it is unanswered
	committed bool
	ended     timing.Instant // when the response came
}

// TakeProbe reports whether a probe is due. If so, the caller must write it, with [ProbeTag].
func (l *Link) TakeProbe() (due bool) {
	due = l.probe.due
	l.probe.due = false
	return due
}

// ProbeAnswered records the response to a probe.
func (l *Link) ProbeAnswered(committed bool, now timing.Instant) {
	l.probe = probe{committed: committed, ended: now}
}
