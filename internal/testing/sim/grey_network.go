package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A grey fault leaves a machine alive and answering, but too slow to do its work. This file holds
// the grey faults of the network, and grey_machine.go holds those of processors and disks.
// Each function that begins a fault returns a function that ends it.

// A trafficClass is a set of the three connections that a replica keeps to each peer.
type trafficClass uint8

const (
	protocolClass trafficClass = 1 << iota
	urgentClass
	bulkClass
	allClasses = protocolClass | urgentClass | bulkClass
)

func (c trafficClass) String() string {
	return map[trafficClass]string{protocolClass: "protocol", urgentClass: "urgent", bulkClass: "bulk", allClasses: "all"}[c]
}

func (p *packet) class() trafficClass {
	switch {
	case p.bulk:
		return bulkClass
	case p.ownConnection || p.target != nil:
		return urgentClass
	}
	return protocolClass
}

// A route is a set of connections.
type route struct {
	from, to slotSet
	classes  trafficClass
}

func (p route) String() string {
	return fmt.Sprintf("%v connections %v -> %v", p.classes, p.from, p.to)
}

// outOf returns all the connections on which a slot sends, and into all those on which it receives.
func (w *world) outOf(slot vsr.Slot) route { return route{only(slot), w.everyone(), allClasses} }
func (w *world) into(slot vsr.Slot) route  { return route{w.everyone(), only(slot), allClasses} }

const (
	// turnBytes is how much one connection sends before the next connection has its turn.
	turnBytes = 4 << 10
	// maxQueuedBytes bounds the frames that wait on one connection, as the transport does.
	maxQueuedBytes = 32 << 20
)

// A bottleneck is a point in the network that the frames on some route must pass. Its connections
// take turns, so they share its rate evenly, as TCP connections roughly do.
type bottleneck struct {
	route
	serial int // a frame passes the bottlenecks in this order

	bytesPerSecond int64              // for all connections together; 0 if unlimited
	loses          func(*packet) bool // the frame disappears; may be nil
	blocks         func(*packet) bool // the frame and all behind it wait until the fault ends; may be nil

	burst   time.Duration // a token bucket's depth, as the time that it takes to fill; 0 if there is none
	emptyAt time.Duration // when the bucket was empty, or will be

	queues  []*frameQueue // the connections that have frames waiting, in the order of their turns
	sending bool
}

// A frameQueue holds the frames of one connection that wait at a bottleneck.
type frameQueue struct {
	from      *process
	to        vsr.Slot
	class     trafficClass
	frames    []*packet
	bytes     int // in those frames
	sentBytes int // of the first frame
}

// thinLink limits the rate of all the connections on a route together.
func (w *world) thinLink(on route, bytesPerSecond int64) (end func()) {
	return w.addBottleneck(&bottleneck{route: on, bytesPerSecond: bytesPerSecond}, fmt.Sprintf("share %d bytes a second", bytesPerSecond))
}

// shapeLink is like [world.thinLink], but a token bucket lets a burst pass at once.
func (w *world) shapeLink(on route, bytesPerSecond int64, burstBytes int) (end func()) {
	b := &bottleneck{route: on, bytesPerSecond: bytesPerSecond, burst: timeFor(burstBytes, bytesPerSecond)}
	return w.addBottleneck(b, fmt.Sprintf("share %d bytes a second, in bursts of %d", bytesPerSecond, burstBytes))
}

// loseLargeFrames loses the frames on a route that exceed a size. Later frames pass.
func (w *world) loseLargeFrames(on route, maxBytes int) (end func()) {
	large := func(p *packet) bool { return len(p.frame) > maxBytes }
	return w.addBottleneck(&bottleneck{route: on, loses: large}, fmt.Sprintf("lose frames of over %d bytes", maxBytes))
}

// blockLargeFrames stops each connection on a route at its first frame that exceeds a size. That is
// what TCP does when a switch silently drops large packets.
func (w *world) blockLargeFrames(on route, maxBytes int) (end func()) {
	large := func(p *packet) bool { return len(p.frame) > maxBytes }
	return w.addBottleneck(&bottleneck{route: on, blocks: large}, fmt.Sprintf("stop at a frame of over %d bytes", maxBytes))
}

// loseFrames loses each frame on a route with some probability. At 1, the route is a black hole.
func (w *world) loseFrames(on route, odds float64) (end func()) {
	unlucky := func(*packet) bool { return w.chance(odds) }
	return w.addBottleneck(&bottleneck{route: on, loses: unlucky}, fmt.Sprintf("lose %.0f%% of frames", 100*odds))
}

func (w *world) addBottleneck(b *bottleneck, what string) (end func()) {
	w.note("%v %s", b.route, what)
	w.net.bottlenecksEver++
	b.serial = w.net.bottlenecksEver
	w.net.bottlenecks = append(w.net.bottlenecks, b)
	return func() { w.removeBottleneck(b) }
}

// removeBottleneck ends a fault, and sends on the frames that were waiting.
func (w *world) removeBottleneck(b *bottleneck) {
	i := slices.Index(w.net.bottlenecks, b)
	if i < 0 {
		return
	}
	w.note("%v are sound again", b.route)
	w.net.bottlenecks = slices.Delete(w.net.bottlenecks, i, i+1)
	queues := b.queues
	b.queues = nil
	for _, q := range queues {
		for _, p := range q.frames {
			w.passBottlenecks(p, b.serial)
		}
	}
}

// removeBottlenecks ends all grey faults of the network.
func (w *world) removeBottlenecks() {
	for len(w.net.bottlenecks) > 0 {
		w.removeBottleneck(w.net.bottlenecks[0])
	}
}

// passBottlenecks takes a frame through the bottlenecks that follow a given one, and then on to its receiver.
func (w *world) passBottlenecks(p *packet, after int) {
	for _, b := range w.net.bottlenecks {
		onPath := b.from.has(p.from.slot) && b.to.has(p.to) && b.classes&p.class() != 0
		switch {
		case b.serial <= after || !onPath:
		case b.loses != nil && b.loses(p):
			return
		case b.loses == nil:
			p.queued = true
			b.enqueue(p)
			w.pumpBottleneck(b)
			return
		}
	}
	w.propagate(p)
}

func (b *bottleneck) enqueue(p *packet) {
	i := slices.IndexFunc(b.queues, func(q *frameQueue) bool { return q.from == p.from && q.to == p.to && q.class == p.class() })
	if i < 0 {
		i = len(b.queues)
		b.queues = append(b.queues, &frameQueue{from: p.from, to: p.to, class: p.class()})
	}
	if q := b.queues[i]; q.bytes < maxQueuedBytes {
		q.frames = append(q.frames, p)
		q.bytes += len(p.frame)
	}
}

// pumpBottleneck gives the next connection its turn, unless a turn is under way.
func (w *world) pumpBottleneck(b *bottleneck) {
	i := slices.IndexFunc(b.queues, func(q *frameQueue) bool { return b.blocks == nil || !b.blocks(q.frames[0]) })
	if b.sending || i < 0 {
		return
	}
	q := b.queues[i]
	bytes, takes := len(q.frames[0].frame)-q.sentBytes, time.Duration(0)
	if b.bytesPerSecond > 0 {
		bytes = min(q.bytes-q.sentBytes, turnBytes)
		takes = timeFor(bytes, b.bytesPerSecond)
	}
	if b.burst > 0 {
		b.emptyAt = max(b.emptyAt, w.now-b.burst) + takes
		takes = max(b.emptyAt-w.now, 0)
	}
	b.sending = true
	w.after(takes, func() {
		b.sending = false
		if i := slices.Index(b.queues, q); i >= 0 { // otherwise the fault has ended
			b.queues = slices.Delete(b.queues, i, i+1)
			w.endTurn(b, q, bytes)
		}
	})
}

// endTurn sends on the frames that a connection's turn has completed, and begins the next turn.
func (w *world) endTurn(b *bottleneck, q *frameQueue, bytes int) {
	q.sentBytes += bytes
	for len(q.frames) > 0 && q.sentBytes >= len(q.frames[0].frame) {
		p := q.frames[0]
		q.frames = q.frames[1:]
		q.bytes -= len(p.frame)
		q.sentBytes -= len(p.frame)
		w.passBottlenecks(p, b.serial)
	}
	if len(q.frames) > 0 && !q.from.dead {
		b.queues = append(b.queues, q)
	}
	w.pumpBottleneck(b)
}

// timeFor returns how long some bytes take at a rate. A rate of zero is unlimited.
func timeFor(bytes int, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(bytesPerSecond)
}
