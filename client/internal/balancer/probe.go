package balancer

import (
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A probe is a canary request, which tells a slow replica from a slow cluster. It goes through
// the spare when the active link's responses to some verb are overdue. For writes the probe is
// an empty write, which goes the whole way through the log. For reads it is a read of the zero
// id, which never exists.
//
// A probe overtakes the overdue requests if it takes less time than they had already waited,
// and they are still unanswered. Then the cluster is healthy and the active replica is not.
type probe struct {
	verb     pb.Verb        // of the overdue requests
	sent     timing.Instant // when the probe was asked for
	allowed  time.Duration  // what the requests had waited by then, plus two of the spare's round trips
	due      bool           // the probe is yet to be written
	pending  bool           // the probe is unanswered
	failed   bool           // the response was a failure
	overtook timing.Instant // when the probe succeeded, if it did so in the time allowed; or zero
	ended    timing.Instant // when the response came
	proof    bool           // the probe is for [Balancer.seekProof], and has nothing to overtake
}

// minWaitBeforeProbe is the least time for which requests must be overdue, by verb. Reads wait
// for the replica's own execution, and look-ups for its disk too. A brief delay in either
// is not worth a switch.
var minWaitBeforeProbe = [...]time.Duration{
	pb.Verb_VERB_SUBMIT:   0,
	pb.Verb_VERB_BALANCES: pingAfter,
	pb.Verb_VERB_LOOKUPS:  StallTimeout,
}

const idBytes = 16

func (p *probe) request() (pb.Verb, []byte) {
	if p.verb == pb.Verb_VERB_SUBMIT {
		return pb.Verb_VERB_PROBE, nil
	}
	return p.verb, make([]byte, idBytes)
}

func (p *probe) end(succeeded bool, now timing.Instant) {
	p.pending = false
	p.failed = !succeeded
	p.ended = now
	if succeeded && !p.proof && now.Since(p.sent) <= p.allowed {
		p.overtook = now
	}
}

// stillApplies reports whether the active link has had no response, of the probe's verb,
// since the probe was sent, and still awaits one.
func (p *probe) stillApplies(active *Link) bool {
	return active != nil && active.byVerb[p.verb].Batches > 0 && p.sent > active.byVerb[p.verb].progress
}

// probeDeadline returns when the spare will have proved no better than the active link, or
// Never if no probe is pending or has failed. If the whole cluster is slow, one spare after
// another misses its deadline, and each deadline is longer than the last.
func (b *Balancer) probeDeadline(now timing.Instant) timing.Instant {
	p := &b.spare.probe
	if p.proof {
		if p.pending || p.failed && b.needsProof(now) {
			return p.sent.Add(proofTimeout + b.timeout(b.spare, now))
		}
		return timing.Never
	}
	if p.pending || p.failed && p.stillApplies(b.active) {
		return p.sent.Add(max(b.timeout(b.spare, now), p.allowed/2))
	}
	return timing.Never
}

// probeIfOverdue sends a probe if the active link's responses are overdue. It returns when
// the requests will count as overtaken, and when to look again. Both links must exist.
func (b *Balancer) probeIfOverdue(now timing.Instant) (overtaken, next timing.Instant) {
	if deadline := b.probeDeadline(now); deadline != timing.Never {
		return timing.Never, deadline
	}
	l, p := b.active, &b.spare.probe
	if p.overtook != 0 && p.stillApplies(l) {
		if l.readingSince.Load() == 0 {
			return timing.Never, now.Add(minMargin) // the responses may be lying unread
		}
		// Allow a margin: when a pause of the primary ends, the probe and the requests are
		// answered at about the same time.
		return p.overtook.Add(minMargin), timing.Never
	}
	next = timing.Never
	for verb, minWait := range minWaitBeforeProbe {
		v := &l.byVerb[verb]
		if v.Batches == 0 {
			continue
		}
		if b.latency[verb].mean == 0 {
			minWait = StallTimeout // the usual latency is not known yet
		}
		if due := max(v.progress, p.sent).Add(max(b.latency[verb].upperBound(), minWait)); due > now {
			next = min(next, due)
			continue
		}
		allowed := now.Since(v.progress) + 2*b.spare.conn.roundTrip
		*p = probe{verb: pb.Verb(verb), sent: now, allowed: allowed, due: true, pending: true}
		b.sender.WakeWriter(b.spare)
		return timing.Never, b.probeDeadline(now)
	}
	return timing.Never, next
}
