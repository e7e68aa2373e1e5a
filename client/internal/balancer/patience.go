package balancer

import (
	"cmp"
	"net"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A request may be slow on every replica: it may be large for the client's link, or need many reads
// from disk. Sending it again then only starts the work again. This file has the two things that let
// such a request end. Bytes that arrive count as progress, and timeouts back off.

const (
	// faultsTolerated is how many replicas in a row may fail a request before the client suspects
	// the request instead. A cluster of five tolerates as many.
	faultsTolerated = 2
	// A request may take about twice the patience, so the largest can cross a link of 70 kbit/s.
	firstPatience = 2 * baseTimeout
	maxPatience   = time.Minute
)

// patience is the exponential back-off of the failure detector's timeouts, like that of TCP's
// retransmission timer. It belongs to the client and not to a request, so it also helps an
// application whose calls time out and are made again.
type patience struct {
	abandoned int           // links that the client has left since its oldest request was last answered
	extra     time.Duration // to add to timeouts
	renewed   timing.Instant
}

// backOff records that the client has left a link because its requests were not answered.
func (p *patience) backOff(now timing.Instant) {
	p.abandoned++
	if p.abandoned >= faultsTolerated || p.extra > 0 {
		p.extra = min(max(2*p.extra, firstPatience), maxPatience)
	}
	p.renewed = now
}

// expire forgets the back-off of a client that has been idle.
func (p *patience) expire(now timing.Instant) {
	if now.Since(p.renewed) > abandonAfter {
		*p = patience{}
	}
}

// BackingOff reports whether the Balancer needs calls of [Balancer.OldestAnswered].
func (b *Balancer) BackingOff() bool { return b.patience.abandoned > 0 || b.patience.extra > 0 }

// OldestAnswered records a response to the oldest request that the client had. If that request was
// slow, the next may be too, so the timeouts stay long enough for it. Only the wait since the previous
// response counts, so a mere queue or distance does not. OldestAnswered must be called before [Link.RequestEnded].
func (b *Balancer) OldestAnswered(l *Link, verb pb.Verb, now timing.Instant) {
	waited := now.Since(l.byVerb[verb].waitingSince)
	extra := min(b.patience.extra, waited)
	if waited < baseTimeout+4*l.conn.roundTrip || verb == pb.Verb_VERB_READ_LOG { // which waits until something is written
		extra = 0
	}
	b.patience = patience{extra: extra, renewed: now}
}

// awaitsSlowRequest reports whether the active link has requests that may need more than the usual timeouts.
func (b *Balancer) awaitsSlowRequest() bool { return b.patience.extra > 0 && b.active.requests > 0 }

// abandon drops the active link, because its requests were not answered in time.
func (b *Balancer) abandon(now timing.Instant) {
	if began := b.active.arrivals.began; began != 0 && now.Since(began) > maxTransit {
		b.active.replica.ejectFor(abandonAfter, now) // long enough for two others to be tried
	}
	b.patience.backOff(now)
	b.drop(b.active)
}

// A meteredConn counts the bytes that have been read from a socket.
type meteredConn struct {
	net.Conn
	count *atomic.Int64
	host  *host // is told of the first bytes
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.count.Add(int64(n)) == int64(n) && n > 0 {
		c.host.handshakes.Add(1)
	}
	return n, err
}

// largeMessage is a size, in bytes, that only the response to a request reaches.
const largeMessage = 4 << 10

// maxTransit is how long a response may take to arrive, before the client tries whether another replica is quicker.
const maxTransit = time.Second

// arrivals tracks the message that is arriving on a link.
type arrivals struct {
	lastMessage timing.Instant // when the last whole message came
	atMessage   int64          // the connection's count of bytes at that time
	atLook      int64          // the same count, when noteArrivals last saw it grow
	began       timing.Instant // when noteArrivals first saw the message, or zero
}

// noteArrivals takes more bytes of a large response as a sign of life. The responses to the ping and
// to all other requests are behind that response, so if it is slow it excuses them too.
func (b *Balancer) noteArrivals(l *Link, now timing.Instant) {
	a, count := &l.arrivals, l.conn.received.Load()
	if count == a.atLook || count-a.atMessage < largeMessage {
		return
	}
	a.atLook = count
	a.began = cmp.Or(a.began, now)
	if now.Since(a.began) > maxTransit {
		// The thin link is the client's own only if other replicas have been no quicker.
		if b.patience.extra == 0 && now > b.ownLinkThinUntil {
			return
		}
		b.ownLinkThinUntil = now.Add(abandonAfter)
	}
	l.lastHeard = now
	l.challenged = 0
	if now.Since(a.lastMessage) < pingAfter {
		return
	}
	l.progress = now
	for verb := range l.byVerb {
		l.byVerb[verb].progress = now
	}
}
