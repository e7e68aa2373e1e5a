package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A link is a connection that carries batches. One goroutine reads it. Another
// writes it, and between writes stays only if the link is busy: a new goroutine has
// to grow its stack, but thousands of idle ones slow the garbage collector.
type link struct {
	*connection
	replica *replica

	flights map[uint64]*batch // by tag
	request pb.StreamRequest  // scratch space
	lanes   int
	wake    chan struct{} // closed when the link is dropped
	writing bool          // the writer is awake, or has been woken
	parked  bool          // it waits to be woken
	dropped bool

	// Once dropped, it stays open for a while for the answers to its writes.
	sequels map[uint64]*sequel // by tag
	hangUp  context.CancelFunc

	called instant       // when a new writer was asked for, until it begins
	waited time.Duration // how long the last one took to

	ready   bool    // by the replica's own account
	away    bool    // and it does not expect to be soon
	changed instant // when it became ready or ceased to be

	heard      instant // the last message of any kind
	progress   instant // the last answer to a batch, or when the wait for one began
	failed     instant // the last batch that it could not serve, though it claimed to be ready
	challenged instant // when it was asked for a sign of life, if it has been silent since
	pinged     instant // the ping that is unanswered, or zero
	pingDue    bool
	probe      probe

	listening atomic.Int64 // the instant since which the reader has run no callback; zero during one

	// A replica may be stuck on one verb while it answers the others.
	owed [verbs]struct {
		batches  int
		items    int // operations or ids
		progress instant
	}
}

// These tags are never a batch's: those count up from 1.
const (
	pingTag = 1<<63 + iota
	probeTag
)

func newLink(conn *connection, r *replica) *link {
	l := &link{connection: conn, replica: r, ready: true, lanes: leastLanes, flights: map[uint64]*batch{}, wake: make(chan struct{}, 1)}
	l.listening.Store(1)
	return l
}

// kick wakes the writer if it might have work.
func (c *Client) kick() { c.kickLink(c.link) }

func (c *Client) kickLink(l *link) {
	if l == nil || l.writing {
		return
	}
	now := c.now()
	if l.pingDue || l.probe.due || l == c.link && l.ready && slices.ContainsFunc(c.queue, func(b *batch) bool { return c.wants(l, b, now) }) {
		l.writing = true
		if l.parked {
			l.wake <- struct{}{}
		} else {
			l.called = now
			c.crowd.writers.start(func() { c.writeRequests(l) })
		}
	}
}

// ping does nothing if the link owes the answer to one already.
func (c *Client) ping(l *link, now instant) {
	if l != nil && l.pinged == 0 {
		l.pinged, l.pingDue = now, true
		c.kickLink(l)
	}
}

func (c *Client) writeRequests(l *link) {
	for stay := true; stay; {
		var wrote bool
		wrote, stay = c.writeOnce(l)
		if stay && !wrote {
			_, stay = <-l.wake
		}
	}
}

// frameBuffers are one pool for all sizes, because a writer does not know how much is due until it has encoded that.
var frameBuffers = sync.Pool{New: func() any { return new(streamcodec.Buffer) }}

// writeOnce sends what is due, if anything, and says whether the writer is to stay.
func (c *Client) writeOnce(l *link) (wrote, stay bool) {
	frames := frameBuffers.Get().(*streamcodec.Buffer)
	defer frameBuffers.Put(frames)
	c.mu.Lock()
	now := c.now()
	if l.called != 0 {
		l.called, l.waited = 0, now.since(l.called)
	}
	failed := c.sweep(now, nil)
	frames.Bytes = c.take(l, now, frames.Bytes[:0])
	wrote, stay = len(frames.Bytes) > 0, len(l.flights) > 2 && (c.traffic.busy || l.leeway(now) == 0)
	l.writing, l.parked = wrote, stay
	c.mu.Unlock()
	failed.tell()
	if !wrote {
		return false, stay
	}
	if _, err := l.stream.Write(frames.Bytes); err != nil {
		c.broke(l, err)
	}
	return true, true
}

// take moves batches from the queue, which has just been swept, into flight, and
// appends their frames.
func (c *Client) take(l *link, now instant, frames []byte) []byte {
	frame := func(tag uint64, verb pb.Verb, payload []byte, horizon uint64) {
		r := &l.request
		r.Tag, r.Verb, r.Payload, r.LogId, r.Horizon = tag, verb, payload, c.logID, horizon
		frames, r.Payload, r.Calls = streamcodec.AppendFrame(frames, r), nil, nil
	}
	if l.pingDue {
		l.pingDue = false
		frame(pingTag, pb.Verb_VERB_PING, nil, 0)
	}
	if p := &l.probe; p.due {
		p.due = false
		verb, payload := p.request()
		frame(probeTag, verb, payload, 0)
	}
	if l != c.link {
		return frames
	}
	c.queue = slices.DeleteFunc(c.queue, func(b *batch) bool {
		if !l.ready || b.notBefore > now || len(frames) >= MaxBatchBytes || !c.wants(l, b, now) {
			return false
		}
		c.seal(b)
		c.sequence++
		b.window = window{min(l.window.horizon, b.strays.limit()), l.window.next}
		b.divided = c.throttles[b.verb].overloaded(now) && b.divisible()
		if b.divided {
			l.request.Calls = b.beginnings()
		}
		frame(c.sequence, b.verb, b.payload, b.window.horizon)
		c.launch(l, c.sequence, b, now)
		return true
	})
	return frames
}

func (c *Client) launch(l *link, tag uint64, b *batch, now instant) {
	if len(l.flights) == 0 {
		l.progress = now
		c.wakeBy(now.add(c.tolerableSilence(l, now)))
	}
	owed := &l.owed[b.verb]
	if owed.batches == 0 {
		owed.progress = now
	}
	owed.batches, owed.items = owed.batches+1, owed.items+b.count
	b.attempts, b.sent, b.inFlight, l.flights[tag] = b.attempts+1, now, true, b
}

func (c *Client) readAnswers(l *link) {
	var response pb.StreamResponse
	var decoded answer
	for {
		err := l.reader.Read(&response)
		if err == nil {
			err = c.receive(l, &response, &decoded)
		}
		if err != nil {
			c.broke(l, err)
			return
		}
	}
}

// receive handles one message. An error condemns the link.
func (c *Client) receive(l *link, response *pb.StreamResponse, decoded *answer) error {
	c.mu.Lock()
	now := c.now()
	l.heard, l.challenged, l.window = now, 0, windowOf(response)
	b, err := c.settle(l, response, decoded, now)
	if b == nil || decoded.failure != nil || l != c.link || c.trouble != none {
		c.steer(now)
	}
	c.kick()
	c.rest()
	l.listening.Store(0)
	c.mu.Unlock()
	if b != nil {
		b.deliver(decoded, now)
		b.recycle()
	}
	l.listening.Store(int64(c.now()))
	return err
}

// settle does the bookkeeping for a message, and returns the batch that it finishes, if any.
func (c *Client) settle(l *link, response *pb.StreamResponse, decoded *answer, now instant) (*batch, error) {
	if l.dropped {
		l.overhear(response)
		return nil, nil
	}
	if health := response.GetHealth(); health != nil {
		c.note(l, health, now)
	}
	b, f := l.flights[response.GetTag()], response.GetFailure()
	switch {
	case response.GetTag() == probeTag:
		l.probe.end(f == nil, now)
		return nil, nil
	case b == nil && f != nil:
		return nil, causeOf(l.replica.address, f)
	case b == nil:
		if response.GetTag() == pingTag && l.pinged != 0 {
			l.replica.echo.add(now.since(l.pinged))
			l.pinged = 0
		}
		return nil, nil
	case f == nil:
		err := decoded.decode(b.verb, b.count, response)
		if err = cmp.Or(err, b.checkRefusals(decoded.receipts)); err != nil {
			return nil, fmt.Errorf("its answer does not fit the request: %w", err)
		}
		c.timeAnswer(l, b, now)
	}
	delete(l.flights, response.GetTag())
	b.inFlight, l.progress, l.owed[b.verb].progress = false, now, now
	l.owed[b.verb].batches--
	l.owed[b.verb].items -= b.count
	if f != nil {
		*decoded = (answer{failure: c.setback(l, b, f, now)})
		if decoded.failure == nil {
			b = nil
		}
		return b, nil
	}
	c.finish(b)
	c.throttles[b.verb].ease(b.count)
	c.obstacle, c.retryBudget = nil, min(c.retryBudget+b.count, maxRetryBudget)
	return b, nil
}

// timeAnswer learns what is usual. A reader of the log waits for as long as nothing
// is written, which says nothing of the replica.
func (c *Client) timeAnswer(l *link, b *batch, now instant) {
	if b.verb == pb.Verb_VERB_READ_LOG {
		return
	}
	c.gap.add(now.since(l.progress))
	c.latency[b.verb].add(now.since(b.sent))
	took, wasted := l.waited+now.since(b.sent), b.abandoned()
	l.lanes = lanesFor(l.replica.backlog.observe(took, wasted, now))
	l.replica.byVerb[b.verb].observe(took, wasted, now)
	l.waited = 0
	c.countAnswer(now)
}

// note records what a replica says of itself.
func (c *Client) note(l *link, health *pb.Health, now instant) {
	ours := bytes.Equal(health.GetLogId(), c.logID)
	ready := ours && usable(health)
	l.away = !ours || health.GetReadiness() != pb.Readiness_READINESS_WAITING
	if r := l.replica; r.degraded != health.GetDegraded() {
		c.reassess(r, r.distance, health.GetDegraded())
	}
	if ready == l.ready {
		return
	}
	l.ready, l.failed, l.changed = ready, 0, now
	if !ready && l != c.spare {
		c.obstacle = notReady(l.replica.address, health)
	}
	c.hasten()
	c.announce()
}

// hasten ends the back-off of every queued batch, for its cause has passed.
func (c *Client) hasten() {
	for _, b := range c.queue {
		b.notBefore = 0
	}
	c.kick()
}

func (c *Client) broke(l *link, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if l == c.link {
		c.obstacle = fmt.Errorf("lost the connection to %s: %w", l.replica.address, err)
		l.replica.shun(now)
	} else if l == c.spare {
		l.replica.avoid(now, patience)
	}
	c.drop(l)
	l.hangUp()
	c.steer(now)
}

// drop gives up a link. Whatever it had in flight is in doubt, and is queued again.
func (c *Client) drop(l *link) {
	if l == nil || l.dropped {
		return
	}
	listening, hangUp := context.WithTimeout(c.life, stallAfter)
	context.AfterFunc(listening, l.close)
	l.dropped, l.sequels, l.hangUp = true, map[uint64]*sequel{}, hangUp
	close(l.wake)
	for tag, b := range l.flights {
		if b.verb == pb.Verb_VERB_SUBMIT {
			l.sequels[tag] = newSequel(listening, b.count)
		}
		b.inFlight = false
		b.strays.add(b.window, l.sequels[tag])
		c.requeue(b)
	}
	l.flights = nil
	if len(l.sequels) == 0 {
		hangUp()
	}
	if l == c.link {
		c.link = nil
	} else if l == c.spare {
		c.spare = nil
		c.kick()
	}
}

// overhear handles a message on a link that has been dropped.
func (l *link) overhear(response *pb.StreamResponse) {
	if s := l.sequels[response.GetTag()]; s != nil {
		s.hear(response)
	}
	delete(l.sequels, response.GetTag())
	if len(l.sequels) == 0 {
		l.hangUp()
	}
}
