package client

import "time"

// How a call finds a replica.
//
// A client sends every call on one connection, its link. It may hold one more, the
// spare, and it moves in only one way: the spare becomes the link. That leaves three
// questions, each with a file of its own.
//
// Is the link in trouble (evidence.go)? It may have closed. Its replica may say that it
// can't serve, or may leave even a ping unanswered. Or it may answer pings and nothing
// else, which alone shows little: if the primary is slow, answers would be as late
// anywhere, and sending the calls twice would only add to the load. So a probe goes
// through the spare, and the replica is at fault only if that overtakes them.
//
// Which spare (navigate.go)? The best by rank (rank.go) that will have the client. It
// looks for one while its link is in trouble, while some replica ranks higher, and while
// it is busy. A spare is judged as the link is. One that fails is closed and the next is
// tried, so however many replicas are faulty, a client comes to a sound one.
//
// When to move (this file)? When the evidence is beyond doubt, which for silence takes
// 0.3 s. But a busy client has its spare at hand and knows what is usual, so it moves in
// haste, after a few round trips, as long as its budget for retries can pay. A link that
// still answers becomes the spare and finishes what it has taken, so a planned move sends
// nothing twice. Any other is dropped, and its batches go again, in doubt. Either way a
// batch is in one place at a time, and a wrong guess costs only time: what a dropped link
// still answers serves just to settle that doubt (horizon.go).
//
// Moving is work, and a crowd that moves on a false alarm brings on the next. So dials take
// turns (dials.go), limits stretch while a replica's answers are late (backlog.go), and
// a run of moves slows down.

const (
	// A client is busy once it has had busyAnswers in one sparePeriod, until it has not
	// for abandonAfter. So a cluster's spares are bounded by its rate, not by its clients.
	busyAnswers = 16
	// sparePeriod is the time between two checks on the spare.
	sparePeriod = 500 * time.Millisecond
)

// traffic tells a busy client from a quiet one.
type traffic struct {
	busy    bool
	until   instant
	answers int
	since   instant
	checked instant // when the spare last was
}

func (c *Client) countAnswer(now instant) {
	t := &c.traffic
	if now.since(t.since) > sparePeriod {
		t.answers, t.since = 0, now
	}
	t.answers++
	if t.answers != busyAnswers || len(c.replicas) == 1 {
		return
	}
	t.until = now.add(abandonAfter)
	if !t.busy && c.crowd.spares.TryAcquire(1) {
		t.busy = true
		c.wakeBy(now)
	}
}

func (c *Client) calmDown() {
	if c.traffic.busy {
		c.traffic.busy = false
		c.crowd.spares.Release(1)
	}
}

// steer makes every decision about the link and the spare. It may be called at any
// time, and sets the timer for when it must be called again.
func (c *Client) steer(now instant) {
	if c.life.Err() != nil {
		return
	}
	c.excuseLateness(now)
	c.trouble = c.diagnose(now)
	next := c.checkSpare(now)
	if c.spare != nil {
		before := c.link
		next = min(next, c.weigh(now))
		if c.link != before {
			c.steer(now)
			return
		}
	}
	c.instruct()
	c.wakeBy(max(min(next, c.watch(now)), now.add(grain)))
}

// checkSpare closes a spare that has failed or is not needed, and returns when to look again.
func (c *Client) checkSpare(now instant) (next instant) {
	t := &c.traffic
	if now > t.until {
		c.calmDown()
	}
	switch s := c.spare; {
	case s == nil:
	case len(s.flights) > 0:
		if now.since(s.progress) <= s.patience(now) {
			return now.add(pingAfter)
		}
		c.drop(s)
	case s.mute(now) || s.unwilling(now) || c.probeLapses(now) <= now:
		s.replica.avoid(now, firstShun)
		c.drop(s)
	case c.trouble == none && (s.replica == c.link.replica || !t.busy && !c.prefersSpare(now)):
		c.drop(s)
	}
	if !t.busy {
		return never
	}
	if now.since(t.checked) >= sparePeriod {
		t.checked = now
		c.ping(c.link, now) // which keeps its round trip measured
		c.challenge(c.spare, now)
	}
	return t.checked.add(sparePeriod)
}

func (c *Client) prefersSpare(now instant) bool {
	return c.spare.replica.place < c.link.replica.place && c.spare.replica.shunnedUntil <= now
}

// weigh moves to the spare if there is cause, or else returns when there may be.
func (c *Client) weigh(now instant) (next instant) {
	l, s := c.link, c.spare
	silent, overtaken, next := never, never, c.probeLapses(now)
	if l != nil && len(l.flights) > 0 && len(s.flights) == 0 {
		silent = l.silentAt(now)
		overtaken, next = c.pursue(now)
	}
	suspect := min(silent, overtaken)
	planned := c.trouble == none && suspect > now && c.prefersSpare(now)
	certain := c.trouble > stalled || c.trouble == stalled && overtaken <= now
	switch {
	case !planned && !certain && suspect > now:
		return min(next, suspect)
	case !s.sound(now) || now < c.nextMove:
		return now.add(slack)
	case planned || l == nil:
	case certain:
		l.replica.shun(now)
		if c.trouble != unwilling {
			c.drop(l)
		}
	case c.payForHaste(l):
		l.blame(now)
		c.drop(l)
	default:
		return now.add(slack)
	}
	c.move(now)
	return never
}

// payForHaste takes what would be sent again out of the budget for retries, if it is there.
func (c *Client) payForHaste(l *link) bool {
	cost := 0
	for _, owed := range l.owed {
		cost += owed.items * retryCost
	}
	if cost > c.retryBudget {
		return false
	}
	c.retryBudget -= cost
	return true
}

// blame is for a link that is left in haste. A replica that was only silent can't be
// returned to before it speaks again, so there is no need to stay away for long. But should
// this be a false alarm, the next will take a longer silence.
func (l *link) blame(now instant) {
	if r := l.replica; l.challenged != 0 && now.since(l.challenged) >= slack {
		r.echo.add(2 * r.echo.limit())
		r.avoid(now, patience)
	} else {
		r.shun(now)
	}
}

// move swaps the link and the spare. One move is made at once. A run of them means that
// moving doesn't help.
func (c *Client) move(now instant) {
	c.link, c.spare = c.spare, c.link
	c.link.heard, c.link.challenged, c.link.replica.excuse = now, 0, nil
	c.hasten()
	c.announce()

	c.moves++
	if now.since(c.nextMove) > time.Second {
		c.moves = 0
	}
	c.nextMove = now
	if c.moves > 1 {
		c.nextMove = now.add(backoff(c.moves-2, firstDialDelay, maxDialDelay))
	}
}
