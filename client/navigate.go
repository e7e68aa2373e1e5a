package client

import (
	"bytes"
	"cmp"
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

// An errand is all that navigate needs to know of the client.
type errand struct {
	why         trouble
	link, spare *replica
	covered     bool // the client has a spare that will do for now, or needs none
}

// instruct tells navigate if its errand has changed.
func (c *Client) instruct() {
	e := errand{why: c.trouble, covered: c.trouble == none && !c.traffic.busy}
	if c.link != nil {
		e.link = c.link.replica
	}
	switch s := c.spare; {
	case s != nil && len(s.flights) > 0:
		e.covered = c.trouble == none // let it finish
	case s != nil && s.ready:
		// In worse trouble than a stall, the client would have moved to a sound spare.
		e.spare, e.covered = s.replica, c.trouble <= stalled
	}
	if e != c.errand {
		c.errand = e
		c.rouse()
	}
}

func (c *Client) rouse() {
	if !c.navigating && len(c.targets(c.now())) > 0 {
		c.navigating = true
		go c.navigate()
	}
	select {
	case c.alarm <- struct{}{}:
	default:
	}
}

// targets lists the replicas that would make a better spare, in the order to try them:
// by rank, but the shunned last, and of those the latest to have failed.
func (c *Client) targets(now instant) (targets []*replica) {
	e, bar := c.errand, len(c.ranked)
	switch {
	case !e.covered:
	case e.why == stalled:
		return nil // its probe is under way
	case e.spare != nil:
		bar = e.spare.place
	default:
		bar = e.link.place
	}
	for _, r := range c.ranked[:bar] {
		if r != e.link && r != e.spare {
			targets = append(targets, r)
		}
	}
	slices.SortStableFunc(targets, func(a, b *replica) int { return cmp.Compare(a.grudge(now), b.grudge(now)) })
	if e.why == mute {
		targets = append(targets, e.link) // the fault may be the connection's alone
	}
	return targets
}

// navigate gets the client the best spare that will have it, and ends when there is
// none better. It courts every target, takes the first that is ready, and starts over.
func (c *Client) navigate() {
	for c.life.Err() == nil {
		c.mu.Lock()
		select {
		case <-c.alarm:
		default:
		}
		targets, why, pause := c.targets(c.now()), c.errand.why, c.nextMove.since(c.now())
		c.navigating = len(targets) > 0
		c.mu.Unlock()
		switch {
		case len(targets) == 0:
			return
		case pause > 0:
			sleep(c.life, pause)
		default:
			if l := c.race(targets, why); l != nil {
				c.adopt(l)
			}
		}
	}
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
		c.report(r, err)
		if stumbled != nil {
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
	conn, health, err := c.dial(ctx, r, why)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, conn.close)
	defer stop()
	for ; err == nil; health, err = conn.nextHealth() {
		if err = c.checkLog(r.address, health); err != nil {
			break
		}
		if usable(health) && stop() {
			return conn, nil
		}
		stumble(notReady(r.address, health))
	}
	conn.close()
	return nil, err
}

func usable(health *pb.Health) bool {
	return health.GetReadiness() == pb.Readiness_READINESS_READY && len(health.GetLogId()) > 0
}

func notReady(address string, health *pb.Health) error {
	why := " is recovering or stopping: see `ledgerlog status`"
	switch {
	case len(health.GetLogId()) == 0:
		why = " knows of no log: if the cluster is new, run `ledgerlog init`"
	case health.GetReadiness() == pb.Readiness_READINESS_WAITING:
		why = " hears no primary: see `ledgerlog status`"
	}
	return &remoteError{message: address + why}
}

// checkLog binds the client to the first log that it can use, and rejects all others.
func (c *Client) checkLog(address string, health *pb.Health) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	theirs := health.GetLogId()
	if len(c.logID) == 0 && usable(health) {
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
	r.excuse = err
	if c.link == nil {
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

// adopt makes a new link the spare, unless the need has passed.
func (c *Client) adopt(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if c.life.Err() != nil || !slices.Contains(c.targets(now), l.replica) {
		l.close()
		return
	}
	c.drop(c.spare)
	c.spare = l
	go c.readAnswers(l)
	c.steer(now)
}

// sleep waits for d, or for the end of ctx.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
