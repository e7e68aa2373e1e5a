package h2

import (
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// These were set with the lab scenario "retry-storm", with stock gRPC clients whose own replica was cut off.
const (
	// minLateCancels is how many late cancellations justify a probe, and then a pause.
	minLateCancels = 8
	// standingQueue is the delay of a probe, beyond the shortest round trip, that shows a standing queue.
	standingQueue = 500 * time.Millisecond
	// A pause is drawn from zero up to a bound. The bound is firstPause, and doubles up to longestPause
	// if the queue stands again within repeatWithin. With 2 s and 4 s, a backlog took a third longer to drain.
	firstPause   = 4 * time.Second
	longestPause = 16 * time.Second
	repeatWithin = 8 * time.Second
)

// A backlogGuard is randomised back-off, done for a client that does none itself.
//
// A request that its caller has cancelled still crosses the network. So if callers resend after each
// timeout, faster than their link carries, the queue in their sockets grows for ever and every response
// is too late. No refusal can help, since it is too late as well.
//
// The sign is a late cancellation: that of a request which has been answered. The guard then measures the
// queue with an empty SETTINGS frame, whose acknowledgement waits in that queue. If the queue stands and most
// requests are cancelled late, the guard allows no new streams until the queue has drained, and for a random
// time more. So the connections that share a link take turns. Requests that arrive meanwhile are served as usual.
type backlogGuard struct {
	enabled bool // by the first request; see [waitsForStreams]

	unacknowledged int           // SETTINGS frames
	sentAt         time.Time     // of the latest SETTINGS frame
	roundTrip      time.Duration // the shortest wait for an acknowledgement; zero before the first

	requests, lateCancels int // since sentAt

	paused     bool
	pauseBound time.Duration // of the latest pause
	resume     *time.Timer   // ends the pause; nil until the queue has first drained
	resumedAt  time.Time
}

// waitsForStreams reports whether a request comes from a library that is known to wait while it may open no stream.
// Go's net/http dials instead, once for each call, and those handshakes keep a thin link full.
func waitsForStreams(s *Stream) bool {
	return strings.Contains(s.Header("user-agent"), "grpc-go/")
}

func (c *Conn) sendSettings(settings ...http2.Setting) {
	g := &c.backlog
	g.unacknowledged++
	g.sentAt = time.Now()
	g.requests, g.lateCancels = 0, 0
	must(c.framer.WriteSettings(settings...))
}

func (c *Conn) allowStreams(count int) {
	c.sendSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(count)})
}

func (c *Conn) onLateCancel() {
	g := &c.backlog
	g.lateCancels++
	switch {
	case !g.enabled || g.paused || g.lateCancels < minLateCancels:
	case g.unacknowledged == 0:
		c.sendSettings()
		c.flushLater()
	case time.Since(g.sentAt) > g.roundTrip+standingQueue && 2*g.lateCancels > g.requests:
		c.beginPause()
	}
}

func (c *Conn) beginPause() {
	g := &c.backlog
	g.paused = true
	if time.Since(g.resumedAt) < repeatWithin {
		g.pauseBound = min(2*g.pauseBound, longestPause)
	} else {
		g.pauseBound = firstPause
	}
	c.allowStreams(0)
	c.flushLater()
}

func (c *Conn) onSettingsAck() {
	g := &c.backlog
	if g.unacknowledged == 0 {
		return
	}
	g.unacknowledged--
	if g.unacknowledged > 0 {
		return
	}
	if took := time.Since(g.sentAt); g.roundTrip == 0 || took < g.roundTrip {
		g.roundTrip = max(took, time.Nanosecond)
	}
	if g.paused {
		g.resume = time.AfterFunc(rand.N(g.pauseBound), c.endPause)
	}
}

func (c *Conn) endPause() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.backlog.paused, c.backlog.resumedAt = false, time.Now()
		c.allowStreams(c.maxStreams())
		c.flush()
	}
}
