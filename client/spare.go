package client

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

// A busy client keeps a spare link, open and idle, to the next best replica. It
// can then move without dialling, and so can afford to move on slight evidence
// (dodge.go).
//
// Only traffic earns a spare, so a cluster's spares are bounded by its rate, and not
// by the number of its clients.
const (
	// A client is busy once it has had busyAnswers in one sparePeriod, until it
	// has not for busyFor.
	busyAnswers = 16
	busyFor     = 10 * time.Second
	// sparePeriod is the time between two checks on the spare.
	sparePeriod = 500 * time.Millisecond
	// maxSpares bounds those of a whole process, which may be short of files.
	maxSpares = 256
)

var spareTurns = semaphore.NewWeighted(maxSpares)

// traffic tells a busy client from a quiet one.
type traffic struct {
	answers   int
	since     instant
	busyUntil instant
	keeping   bool // keepSpare is running
}

// countAnswer gets the client a spare if it has become busy.
func (c *Client) countAnswer(now instant) {
	t := &c.traffic
	if now.since(t.since) > sparePeriod {
		t.answers, t.since = 0, now
	}
	if t.answers++; t.answers != busyAnswers || len(c.replicas) == 1 {
		return
	}
	t.busyUntil = now.add(busyFor)
	if !t.keeping && spareTurns.TryAcquire(1) {
		t.keeping = true
		go c.keepSpare()
	}
}

// keepSpare holds the best spare that can be had, for as long as the client is busy.
func (c *Client) keepSpare() {
	defer spareTurns.Release(1)
	var current, spare *link
	for failures, nextTry := 0, instant(0); ; sleep(c.life, sparePeriod) {
		c.mu.Lock()
		now := c.now()
		if now > c.traffic.busyUntil || c.life.Err() != nil {
			c.traffic.keeping = false
			c.drop(c.spare)
			c.mu.Unlock()
			return
		}
		if c.checkSpare(now); current != c.link || spare != c.spare {
			current, spare, failures, nextTry = c.link, c.spare, 0, now
		}
		candidates := c.betterSpares(now)
		c.mu.Unlock()
		if len(candidates) > 0 && now >= nextTry && !slices.ContainsFunc(candidates, c.dialSpare) {
			nextTry = c.now().add(backoff(failures, firstShun, maxShun))
			failures++
		}
	}
}

// checkSpare drops a spare that has died, and keeps both round trips measured.
func (c *Client) checkSpare(now instant) {
	if s := c.spare; s != nil && s.asked != 0 && now.since(s.asked) > s.patience(now) {
		c.drop(s)
	}
	c.ping(c.link, now)
	c.ping(c.spare, now)
}

// betterSpares lists replicas, best first. It leaves out those that rank above the
// current one: navigate is courting them, so they are of no use just now.
func (c *Client) betterSpares(now instant) (better []*replica) {
	if c.link == nil || c.trouble != none {
		return nil
	}
	ranked := rank(c.replicas)
	for _, r := range ranked[slices.Index(ranked, c.link.replica)+1:] {
		if c.spare != nil && c.spare.ready && r == c.spare.replica {
			break
		}
		if r.shunnedUntil <= now {
			better = append(better, r)
		}
	}
	return better
}

// dialSpare reports whether the replica has become the spare.
func (c *Client) dialSpare(r *replica) bool {
	ctx, cancel := context.WithTimeout(c.life, dialTimeout)
	defer cancel()
	conn, standing, err := c.dial(ctx, r, none)
	if err != nil {
		return false
	}
	fit := usable(standing) && c.checkLog(r.address, standing) == nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if !fit || c.link == nil || c.link.replica == r {
		conn.close()
		return false
	}
	c.drop(c.spare)
	c.spare = newLink(conn, r)
	go c.readAnswers(c.spare)
	return true
}

// release ends the service of a retired link that owes nothing. If it was left only
// for a better one, it is the next best, and so becomes the spare.
func (c *Client) release(l *link, now instant) {
	if !c.traffic.keeping || !l.ready || l.replica.shunnedUntil > now {
		c.drop(l)
		return
	}
	c.drop(c.spare)
	c.spare, c.retired, l.pinged = l, nil, 0
}

// spareIsSound reports whether there is a spare, and nothing against it. A distant
// one gets the benefit of the doubt while its answer to a ping may be on the way.
func (c *Client) spareIsSound(now instant) bool {
	s := c.spare
	return s != nil && s.ready && (s.asked == 0 || now.since(s.asked) <= 2*s.roundTrip)
}

// fallBack replaces a link that is in trouble with the spare, if it can.
func (c *Client) fallBack() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if c.trouble == none || !c.spareIsSound(now) {
		return false
	}
	c.moveTo(c.spare, now)
	return true
}
