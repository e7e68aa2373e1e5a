package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// A replica is what the client knows of one address.
type replica struct {
	*host

	address  string
	place    int           // in the client's ranking
	distance time.Duration // the shortest round trip seen, or unmeasured
	echo     estimate      // how long it takes to answer a ping
	degraded bool          // it has said that a neighbour would serve better
	excuse   error         // why it could not be used at the last try

	// The client does not go back to a replica that has just failed it, and stays
	// away longer each time, so that a sick one cannot lure it to and fro.
	strikes      int
	shunnedAt    instant
	shunnedUntil instant
}

const (
	unmeasured = time.Hour

	// Round trips this close, and a quarter more, count as the same site.
	sameSite = 700 * time.Microsecond

	firstShun    = 2 * time.Second
	maxShun      = 30 * time.Second
	forgiveAfter = time.Minute

	surveyPings    = 3
	surveyGrace    = 30 * time.Millisecond // for the other replicas, once one is measured
	firstSurveyGap = 2 * time.Second
	maxSurveyGap   = 10 * time.Minute
)

// shuffle fixes the order among equally near replicas. It is random for each
// client, which spreads the load, and lasting, which restores the spread after a
// replica has been away.
func shuffle(replicas []*replica) {
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
}

// rejects reports whether only an operator could make the replica usable.
func (r *replica) rejects() bool {
	return errors.Is(r.excuse, ErrDenied) || errors.Is(r.excuse, ErrWrongLog)
}

func (r *replica) spoke() bool {
	_, said := errors.AsType[*remoteError](r.excuse)
	return said || r.rejects()
}

func (r *replica) shun(now instant) {
	if now.since(r.shunnedUntil) > forgiveAfter {
		r.strikes = 0
	}
	r.avoid(now, backoff(r.strikes, firstShun, maxShun))
	r.strikes++
}

// avoid is for a fault that may not have been the replica's, and is not held against it.
func (r *replica) avoid(now instant, d time.Duration) {
	r.shunnedAt, r.shunnedUntil = now, max(r.shunnedUntil, now.add(d))
}

// grudge is when a shunned replica last failed, and zero for any other.
func (r *replica) grudge(now instant) instant {
	if r.shunnedUntil > now {
		return r.shunnedAt
	}
	return 0
}

// rank orders replicas by site, nearest first, and within a site as given.
// Degraded ones come last.
func rank(replicas []*replica) (ranked []*replica) {
	for rest := slices.Clone(replicas); len(rest) > 0; {
		nearest := slices.MinFunc(rest, func(a, b *replica) int { return cmp.Compare(a.distance, b.distance) }).distance
		rest = slices.DeleteFunc(rest, func(r *replica) bool {
			near := r.distance <= nearest+nearest/4+sameSite
			if near {
				ranked = append(ranked, r)
			}
			return near
		})
	}
	degraded := slices.DeleteFunc(slices.Clone(ranked), func(r *replica) bool { return !r.degraded })
	ranked = append(slices.DeleteFunc(ranked, func(r *replica) bool { return r.degraded }), degraded...)
	return ranked
}

// rerank reports whether the order has changed.
func (c *Client) rerank() bool {
	before := c.ranked
	c.ranked = rank(c.replicas)
	for place, r := range c.ranked {
		r.place = place
	}
	return !slices.Equal(before, c.ranked)
}

// startSurveys begins to measure every replica, and returns when there is enough
// to go on, or when the first tries have failed or are slow.
func (c *Client) startSurveys() {
	tried := make(chan bool, len(c.replicas))
	for _, r := range c.replicas {
		go c.survey(r, tried)
	}
	enough := time.After(time.Second)
	for waiting, measured := len(c.replicas), false; waiting > 0; waiting-- {
		select {
		case ok := <-tried:
			if ok && !measured {
				measured, enough = true, time.After(surveyGrace)
			}
		case <-enough:
			return
		}
	}
}

// survey measures one replica again and again, since any one sample may be slow
// for a passing reason, but ever more rarely.
func (c *Client) survey(r *replica, tried chan<- bool) {
	for samples, why := 0, unlinked; c.life.Err() == nil; why = none {
		distance, degraded, ok := c.measure(r, why)
		if ok {
			samples++
			c.mu.Lock()
			c.reassess(r, min(r.distance, distance), degraded)
			c.mu.Unlock()
		}
		if tried != nil {
			tried <- ok
			tried = nil
		}
		sleep(c.life, backoff(samples, firstSurveyGap, maxSurveyGap))
	}
}

// reassess records news of a replica, and looks for a better one if need be.
func (c *Client) reassess(r *replica, distance time.Duration, degraded bool) {
	r.distance, r.degraded = distance, degraded
	if c.rerank() && c.trouble == none {
		c.rouse()
	}
}

func (c *Client) measure(r *replica, why trouble) (distance time.Duration, degraded, ok bool) {
	ctx, cancel := context.WithTimeout(c.life, dialTimeout)
	defer cancel()
	conn, health, err := c.dial(ctx, r, why)
	if err != nil {
		return 0, false, false
	}
	context.AfterFunc(ctx, conn.close)
	for range surveyPings - 1 {
		if _, err := conn.ping(); err != nil {
			return 0, false, false
		}
	}
	return conn.roundTrip, health.GetDegraded(), true
}
