package client

import (
	"errors"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// How long the client bears with a replica.
const (
	// slack is the least by which anything may be later than usual and not be
	// suspect. It is about what a sound but busy host takes to run a thread.
	slack = 6 * time.Millisecond
	// pingAfter is the longest silence, while calls wait, before the client pings.
	pingAfter = 80 * time.Millisecond
	// patience is how long a ping, a probe or an election may take, besides round trips.
	patience = 200 * time.Millisecond
	// stallAfter is how long a replica may answer pings and nothing else, and how long
	// it is held against one that it failed a batch.
	stallAfter = 3 * patience
	// abandonAfter is how long a link that answers nothing is kept when there is no better.
	abandonAfter = 10 * time.Second
)

// A trouble is a reason to leave the link. The later ones are the more certain.
type trouble uint8

const (
	none      trouble = iota
	stalled           // the replica answers only pings
	unwilling         // it says that it cannot serve, and will answer what it has taken
	mute              // it is frozen or cut off
	unlinked          // there is no link
	troubles
)

// diagnose judges the link. That stays in use until a spare is ready, so a false alarm does no harm.
func (c *Client) diagnose(now instant) trouble {
	switch l := c.link; {
	case l == nil:
		return unlinked
	case len(l.flights) > 0 && now.since(l.progress) > abandonAfter:
		c.obstacle = errors.New(l.replica.address + " stopped answering")
		c.drop(l)
		return unlinked
	case l.mute(now):
		return mute
	case l.unwilling(now):
		return unwilling
	case l.stalled(now):
		return stalled
	}
	return none
}

func (l *link) leeway(now instant) time.Duration { return l.replica.backlog.leeway(now) }

func (l *link) patience(now instant) time.Duration { return patience + 4*l.roundTrip + l.leeway(now) }

func (l *link) mute(now instant) bool {
	return l.challenged != 0 && now.since(l.challenged) > l.patience(now)
}

func (l *link) unwilling(now instant) bool {
	if l.ready {
		return now.since(l.failed) < stallAfter
	}
	return l.away || now.since(l.changed) > l.patience(now)
}

// stalled leaves out readers of the log, who wait for as long as nothing is written.
func (l *link) stalled(now instant) bool {
	for _, owed := range l.owed[:pb.Verb_VERB_READ_LOG] {
		if owed.batches > 0 && now.since(owed.progress) > stallAfter+4*l.roundTrip+2*l.leeway(now) {
			return true
		}
	}
	return false
}

// sound reports whether there is nothing against a spare. A distant one gets the
// benefit of the doubt while its answer to a ping may be on the way.
func (l *link) sound(now instant) bool {
	return l.ready && len(l.flights) == 0 && (l.pinged == 0 || now.since(l.pinged) <= 2*l.roundTrip)
}

// excuseLateness does not count against a replica the time by which the client's own timer
// is late: this process was paused or starved, and the answers may be lying unread.
func (c *Client) excuseLateness(now instant) {
	late := now.since(c.wakeAt)
	if late <= 0 {
		return
	}
	c.wakeAt = now
	for _, l := range []*link{c.link, c.spare} {
		if l == nil {
			continue
		}
		if l.challenged != 0 {
			l.challenged = min(l.challenged.add(late), now)
		}
		for verb := range l.owed {
			l.owed[verb].progress = min(l.owed[verb].progress.add(late), now)
		}
	}
}

// watch challenges a link that has gone quiet, and returns when to look again.
func (c *Client) watch(now instant) (next instant) {
	l := c.link
	switch {
	case l == nil && c.spare == nil, l != nil && l.ready && len(l.flights) == 0:
		return never
	case l == nil:
		return now.add(pingAfter)
	case !l.ready && len(c.queue) == 0 && c.trouble != none:
		return now.add(time.Second)
	}
	if l.challenged == 0 {
		if due := max(l.heard, l.progress).add(c.tolerableSilence(l, now)); due > now {
			return due
		}
		c.challenge(l, now)
		c.challenge(c.spare, now)
		if c.spare != nil {
			return l.silentAt(now)
		}
	}
	// The longer it has been, the less it matters just when the client looks again.
	return now.add(min(max(pingAfter, l.leeway(now), now.since(l.challenged)-patience)/2, time.Second))
}

// challenge asks for a sign of life. Any message will do.
func (c *Client) challenge(l *link, now instant) {
	if l != nil && l.challenged == 0 {
		l.challenged = now
		c.ping(l, now)
	}
}

// tolerableSilence is shorter for a client that has somewhere to go. It doubles with
// each ping that is answered while the calls are not.
func (c *Client) tolerableSilence(l *link, now instant) time.Duration {
	if c.spare == nil {
		return pingAfter + l.leeway(now)
	}
	return min(max(c.gap.limit(), l.heard.since(l.progress)), pingAfter)
}

// silentAt returns when a challenge will have been unanswered for unusually long.
// Time that the reader spent in callbacks does not count.
func (l *link) silentAt(now instant) instant {
	listening := instant(l.listening.Load())
	switch {
	case l.challenged == 0:
		return never
	case listening == 0:
		return l.challenged.add(l.patience(now))
	}
	return max(l.challenged, listening).add(l.replica.echo.limit())
}

// A probe goes through the spare when the link's answers to some verb are overdue. It is
// a write of nothing, which goes the whole way through the log, or a read of no id that
// exists. If it takes less time than they had waited already, and they still have not
// come, then the cluster is sound and the link's replica is not.
type probe struct {
	verb     pb.Verb
	sent     instant
	waited   time.Duration // by the link, when it was sent
	due      bool          // it is yet to be written
	out      bool          // it is unanswered
	failed   bool
	overtook instant // when it came back, if that was soon enough
}

// leastWait comes before a probe. Reads wait for the replica's own execution, and
// look-ups for its disk, whose every hiccup is not worth a move.
var leastWait = [...]time.Duration{pb.Verb_VERB_BALANCES: pingAfter, pb.Verb_VERB_LOOKUPS: stallAfter}

func (p *probe) request() (pb.Verb, []byte) {
	if p.verb == pb.Verb_VERB_SUBMIT {
		return pb.Verb_VERB_PROBE, nil
	}
	return p.verb, make([]byte, len(ID{}))
}

func (p *probe) end(succeeded bool, now instant) {
	p.out, p.failed = false, !succeeded
	if succeeded && now.since(p.sent) <= p.waited {
		p.overtook = now
	}
}

// follows reports whether the link still awaits the answers that the probe went after.
func (p *probe) follows(l *link) bool {
	return l != nil && l.owed[p.verb].batches > 0 && p.sent > l.owed[p.verb].progress
}

// probeLapses returns when the spare will have shown itself no better than the link. If the
// whole cluster is slow, that happens to one spare after another, and ever more seldom.
func (c *Client) probeLapses(now instant) instant {
	if s, p := c.spare, &c.spare.probe; p.out || p.failed && p.follows(c.link) {
		return p.sent.add(max(s.patience(now), p.waited/2))
	}
	return never
}

// pursue probes while the link's answers are overdue. It returns when they will count
// as overtaken, and when to look again.
func (c *Client) pursue(now instant) (overtaken, next instant) {
	l, p := c.link, &c.spare.probe
	switch lapses := c.probeLapses(now); {
	case lapses != never:
		return never, lapses
	case p.overtook != 0 && p.follows(l) && l.listening.Load() == 0:
		return never, now.add(slack) // their answers may be lying unread
	case p.overtook != 0 && p.follows(l):
		// When a pause of the primary ends, both are answered at about the same time.
		return p.overtook.add(slack), never
	}
	next = never
	for verb, least := range leastWait {
		owed := &l.owed[verb]
		if owed.batches == 0 {
			continue
		}
		if c.latency[verb].mean == 0 {
			least = stallAfter
		}
		if due := max(owed.progress, p.sent).add(max(c.latency[verb].limit(), least)); due > now {
			next = min(next, due)
			continue
		}
		*p = probe{verb: pb.Verb(verb), sent: now, waited: now.since(owed.progress) + 2*c.spare.roundTrip, due: true, out: true}
		c.kickLink(c.spare)
		return never, c.probeLapses(now)
	}
	return never, next
}

// An estimate follows how long something takes, as TCP does a round trip.
type estimate struct{ mean, deviation time.Duration }

func (e *estimate) add(sample time.Duration) {
	if e.mean == 0 {
		e.mean = sample
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// limit is how long it would be unusual to wait.
func (e estimate) limit() time.Duration { return e.mean + max(4*e.deviation, slack) }
