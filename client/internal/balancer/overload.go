package balancer

import (
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Under overload every replica is late, and so is every spare. To look for a better one costs TLS
// handshakes, each of which takes as much of a full link as a hundred transfers, and so makes responses
// later still. A client that sees an overload therefore makes no fast failover, sends no early probe,
// and neither opens nor replaces a spare. It still leaves a replica that is certainly at fault.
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
	// proofTimeout is how long a spare has to commit an empty write, before another is tried.
	proofTimeout = StallTimeout + maxRefusalHold
	// maxProofWait is how long a client waits for that. It is the longest that a failure may stop writes.
	// After it, another replica may at least serve reads, as when all disks are full.
	maxProofWait = 5 * time.Second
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

// isCautious reports whether the active link is healthy, and there is a reason to expect it to be slow.
func (b *Balancer) isCautious(now timing.Instant) bool {
	l := b.active
	if l == nil || b.state != healthy {
		return false
	}
	return now < max(l.writesSlowUntil, l.refusingUntil) || b.patience.extra > 0
}

// watchCaution returns when to look whether a client that keeps a spare may open one again. A quiet
// client's timer would otherwise stop, and nothing would notice that the reason for caution has passed.
func (b *Balancer) watchCaution(now timing.Instant) (next timing.Instant) {
	b.spareDeferred = b.keepSpare && b.isCautious(now)
	if !b.spareDeferred {
		return timing.Never
	}
	if b.active.requests == 0 {
		b.patience.expire(now)
	}
	return now.Add(time.Second)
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
	p := &b.spare.probe
	switch {
	case p.pending || b.spare.requests > 0:
		return false
	case p.proof && !p.failed && now.Since(p.ended) < baseTimeout:
		return true
	case !p.proof || !p.failed || now.Since(p.ended) > proofTimeout:
		*p = probe{verb: pb.Verb_VERB_SUBMIT, sent: now, proof: true}
	case now.Since(p.ended) < pingAfter:
		return false
	}
	p.due, p.pending = true, true
	b.sender.WakeWriter(b.spare)
	return false
}
