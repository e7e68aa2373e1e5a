package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// stagger is the head start that the best replica gets over the next. It then
	// doubles, since replicas that are slow from a crowd are not helped by more.
	stagger    = 100 * time.Millisecond
	maxStagger = time.Second

	firstDialDelay = 20 * time.Millisecond
	maxDialDelay   = 250 * time.Millisecond // when calls are waiting
	maxReturnDelay = 2 * time.Second        // when the client merely prefers another replica
)

// navigate links the client to the best replica that will have it, and ends when
// there is none better. It courts every replica that would be an improvement, takes
// the first that is ready, and starts over whenever the link's condition changes.
func (c *Client) navigate() {
	for c.life.Err() == nil {
		c.mu.Lock()
		select {
		case <-c.alarm:
		default:
		}
		targets, why := c.targets(c.now()), c.trouble
		c.navigating = len(targets) > 0
		// One move is made at once. A run of them means that moving doesn't help.
		pause := c.nextMove.since(c.now())
		c.mu.Unlock()
		switch {
		case len(targets) == 0:
			return
		case pause > 0:
			sleep(c.life, pause)
		case c.fallBack():
		default:
			if l := c.race(targets, why); l != nil {
				c.adopt(l, why)
			}
		}
	}
}

// rouse tells navigate that its errand has changed.
func (c *Client) rouse() {
	if !c.navigating {
		c.navigating = true
		go c.navigate()
	}
	select {
	case c.alarm <- struct{}{}:
	default:
	}
}

// targets lists the replicas that would be better than the current one, best first.
func (c *Client) targets(now instant) []*replica {
	ranked := rank(c.replicas)
	if c.link != nil {
		current := slices.Index(ranked, c.link.replica)
		if c.trouble == none {
			return ranked[:current]
		}
		ranked = slices.Delete(ranked, current, current+1)
	}
	var fresh, shunned []*replica
	for _, r := range ranked {
		if r.shunnedUntil > now {
			shunned = append(shunned, r)
		} else {
			fresh = append(fresh, r)
		}
	}
	if c.trouble == mute {
		shunned = append(shunned, c.link.replica) // the fault may be the connection's alone
	}
	return append(fresh, shunned...)
}

// race returns a link to the first target that is ready, or nil if the errand
// changes first. Each target starts when the one before it stumbles or is slow.
func (c *Client) race(targets []*replica, why trouble) *link {
	ctx, cancel := context.WithCancel(c.life)
	defer cancel()
	won, stumbled := make(chan *link), make(chan struct{}, len(targets))
	var latest *replica
	for headStart, next := stagger, true; ; {
		if next && len(targets) > 0 {
			latest, targets = targets[0], targets[1:]
			go c.court(ctx, latest, why, won, stumbled)
		}
		var slow <-chan time.Time
		if len(targets) > 0 {
			slow = time.After(headStart)
		}
		select {
		case l := <-won:
			return l
		case <-stumbled:
			next = true
		case <-slow:
			headStart, next = min(2*headStart, maxStagger), !latest.dials[why].moving(c.now())
		case <-c.alarm:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// court tries one replica until it is ready or the race is over.
func (c *Client) court(ctx context.Context, r *replica, why trouble, won chan<- *link, stumbled chan<- struct{}) {
	limit := maxDialDelay
	if why == none {
		c.mu.Lock()
		wait := r.shunnedUntil.since(c.now())
		c.mu.Unlock()
		limit = maxReturnDelay
		sleep(ctx, wait)
	}
	stumble := func(err error) {
		if ctx.Err() != nil {
			return
		}
		if c.report(r, err); stumbled != nil {
			stumbled <- struct{}{}
			stumbled = nil
		}
	}
	for failures := 0; ctx.Err() == nil; failures++ {
		conn, err := c.dialReady(ctx, r, why, stumble)
		if err == nil {
			select {
			case won <- newLink(conn, r):
			case <-ctx.Done():
				conn.close()
			}
			return
		}
		stumble(err)
		sleep(ctx, backoff(failures, firstDialDelay, limit))
	}
}

// dialReady connects, and waits for the replica to say that it is ready.
func (c *Client) dialReady(ctx context.Context, r *replica, why trouble, stumble func(error)) (*connection, error) {
	conn, standing, err := c.dial(ctx, r, why)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, conn.close)
	defer stop()
	for ; err == nil; standing, err = conn.nextStanding() {
		if err = c.checkLog(r.address, standing); err != nil {
			break
		}
		if usable(standing) && stop() {
			return conn, nil
		}
		stumble(notReady(r.address, standing))
	}
	conn.close()
	return nil, err
}

func usable(standing *pb.Standing) bool {
	return standing.GetReadiness() == pb.Readiness_READINESS_READY && len(standing.GetLogId()) > 0
}

func notReady(address string, standing *pb.Standing) error {
	why := " is recovering or stopping: see `ledgerlog status`"
	switch {
	case len(standing.GetLogId()) == 0:
		why = " knows of no log: if the cluster is new, run `ledgerlog init`"
	case standing.GetReadiness() == pb.Readiness_READINESS_WAITING:
		why = " hears no primary: see `ledgerlog status`"
	}
	return &remoteError{message: address + why}
}

// checkLog binds the client to the first log that it can use, and rejects all others.
func (c *Client) checkLog(address string, standing *pb.Standing) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	theirs := standing.GetLogId()
	if len(c.logID) == 0 && usable(standing) {
		c.logID = theirs
	}
	if len(c.logID) == 0 || len(theirs) == 0 || bytes.Equal(theirs, c.logID) {
		return nil
	}
	return fmt.Errorf("%w: %s holds log %x, not %x: it is in another cluster, or the cluster was founded anew",
		ErrWrongLog, address, theirs, c.logID)
}

// report records why a replica cannot be used. If none ever will be, calls fail
// now rather than at their deadlines.
func (c *Client) report(r *replica, err error) {
	var failed failures
	c.mu.Lock()
	if r.excuse = err; c.link == nil {
		c.obstacle = err
		// What a replica said tells more than a failure to reach another.
		if i := slices.IndexFunc(c.replicas, (*replica).spoke); i >= 0 {
			c.obstacle = c.replicas[i].excuse
		}
	}
	if err := c.hopeless(); err != nil {
		failed = c.failQueue(err)
		c.announce()
	}
	c.mu.Unlock()
	failed.tell()
}

// hopeless returns the reason, if waiting cannot help.
func (c *Client) hopeless() error {
	switch {
	case c.link != nil:
		return nil
	case c.life.Err() != nil:
		return ErrClosed
	case slices.ContainsFunc(c.replicas, func(r *replica) bool { return !r.rejects() }):
		return nil
	}
	return c.replicas[0].excuse
}

// adopt makes a new link the current one, unless the need has passed.
func (c *Client) adopt(l *link, why trouble) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.life.Err() != nil || why != none && c.trouble == none {
		l.close()
		return
	}
	c.moveTo(l, c.now())
	go c.readAnswers(l)
}

// moveTo makes l the current link. A predecessor that still speaks is left to
// answer what it has taken, so that a planned move sends nothing twice.
func (c *Client) moveTo(l *link, now instant) {
	if l == c.spare {
		c.spare = nil
	} else if c.spare != nil && c.spare.replica == l.replica {
		c.drop(c.spare)
	}
	old, trouble := c.link, c.trouble
	c.drop(c.retired)
	c.link, c.retired, c.trouble = l, old, none
	if old != nil && trouble != none {
		old.replica.shun(now)
	}
	if trouble == mute || trouble == stalled {
		c.drop(old)
	} else if old != nil && len(old.flights) == 0 {
		c.release(old, now)
	}
	l.heard, l.replica.excuse = now, nil
	c.wakeBy(now.add(pingAfter))
	c.hasten()
	c.announce()

	if c.moves++; now.since(c.nextMove) > time.Second {
		c.moves = 0
	}
	if c.nextMove = now; c.moves > 1 {
		c.nextMove = now.add(backoff(c.moves-2, firstDialDelay, maxDialDelay))
	}
}

// sleep waits for d, or for the end of ctx.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
