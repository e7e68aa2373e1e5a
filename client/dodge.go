package client

import (
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// briefShun is for a replica that was only silent. The client can't return to it
// before it speaks again, so there is no need to stay away for long.
const briefShun = 250 * time.Millisecond

// A probe is sent on the spare when the link's answers are overdue. For writes it is
// a write of nothing, which goes the whole way through the log, and for balances it
// asks for no account's. So if it comes back promptly and they don't, the cluster is
// sound and the link's replica is not.
type probe struct {
	sent     instant
	due      bool    // it is yet to be written
	out      bool    // it is unanswered
	overtook instant // when it came back, if that was promptly
}

// dodge moves to the spare as soon as the link's replica is shown to be at fault,
// and returns when to look again.
//
// That answers are late shows nothing: if the primary is slow or gone they would be
// as late anywhere, and sending them twice would only add to the load. It takes a
// replica that is silent while the spare is not, or one that a probe has overtaken.
// Even then, what is sent again is paid for from the budget for retries.
func (c *Client) dodge(now instant) (next instant) {
	l := c.link
	if l == nil || c.spare == nil || len(l.flights) == 0 {
		return never
	}
	writes, nextForWrites := c.pursue(l, pb.Verb_VERB_SUBMIT, now)
	reads, nextForReads := c.pursue(l, pb.Verb_VERB_BALANCES, now)
	if verdict := min(l.silentAt(now), writes, reads); verdict > now {
		return min(verdict, nextForWrites, nextForReads)
	}
	cost := 0
	for _, owed := range l.owed {
		cost += owed.items * retryCost
	}
	if !c.spareIsSound(now) || cost > c.retryBudget || now < c.nextMove {
		return now.add(slack)
	}
	c.retryBudget -= cost
	if r := l.replica; l.pinged != 0 && now.since(l.pinged) >= slack {
		// Should this be a false alarm, the next will take a longer silence.
		r.echo.add(2 * r.echo.limit())
		r.shunnedUntil = max(r.shunnedUntil, now.add(briefShun))
	} else {
		r.shun(now)
	}
	c.trouble = none
	c.moveTo(c.spare, now)
	c.drop(l)
	c.rouse()
	return never
}

// silentAt returns when the link's ping will have been unanswered for unusually
// long. Time that the reader spent in callbacks does not count.
func (l *link) silentAt(now instant) instant {
	listening := instant(l.listening.Load())
	switch {
	case l.pinged == 0:
		return never
	case listening == 0:
		return l.pinged.add(l.patience(now))
	}
	return max(l.pinged, listening).add(l.replica.echo.limit())
}

// pursue probes while the link's answers to a verb are overdue. It returns when they
// will count as overtaken, and when to look again.
func (c *Client) pursue(l *link, verb pb.Verb, now instant) (overtaken, next instant) {
	owed, p := &l.owed[verb], &c.spare.probes[verb]
	wait := c.latency[verb].limit()
	if verb != pb.Verb_VERB_SUBMIT {
		// Reads wait for the replica's own execution, whose every hiccup is not worth a move.
		wait = max(wait, pingAfter)
	}
	switch due := max(owed.progress, p.sent).add(wait); {
	case owed.batches == 0 || c.latency[verb].mean == 0 || p.out:
		return never, never
	case p.overtook != 0 && p.sent > owed.progress:
		if l.listening.Load() == 0 {
			return never, now.add(slack) // their answers may be lying unread
		}
		// When a pause of the primary ends, both are answered at about the same time.
		return p.overtook.add(slack), never
	case due > now:
		return never, due
	}
	*p = probe{sent: now, due: true, out: true}
	c.kickLink(c.spare)
	return never, never
}

// slowEverywhere reports whether the link's writes are overdue, and the probe that went
// after them has done no better.
func (c *Client) slowEverywhere() bool {
	if c.spare == nil {
		return false
	}
	owed, p := &c.link.owed[pb.Verb_VERB_SUBMIT], &c.spare.probes[pb.Verb_VERB_SUBMIT]
	return owed.batches > 0 && (p.out || p.sent > owed.progress) && p.overtook == 0
}

// probed takes the answer to a probe. One that was slow too shows nothing.
func (c *Client) probed(l *link, verb pb.Verb, succeeded bool, now instant) {
	p := &l.probes[verb]
	if p.out = false; l != c.spare {
		return
	}
	if succeeded && now.since(p.sent) <= c.latency[verb].limit()+2*l.roundTrip {
		p.overtook = now
	}
	c.wakeBy(now.add(slack))
}
