package sim

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// networkConditions say how the network treats every frame.
type networkConditions struct {
	latency, jitter time.Duration
	ordered         bool    // frames on one link keep their order, as over TCP
	loss, duplicate float64 // probabilities for each frame
	longDelay       float64 // the probability of a delay of up to 20 election timeouts
	bulkRate        int64   // bytes a second on each link; 0 if unlimited
}

// A network carries frames between slots. A frame goes to whichever process
// holds the slot's address when it arrives, so it can outlive both its sender
// and the process that it was meant for.
type network struct {
	networkConditions
	links [vsr.MaxSlots][vsr.MaxSlots]link // by sender, then receiver
	rules []*rule

	lastSent *packet

	bottlenecks     []*bottleneck // the grey faults in force, oldest first
	bottlenecksEver int
}

type link struct {
	cuts     int           // the number of faults that have cut this link
	refusals int           // like cuts, but a reply on the receiver's own connection still passes
	toTwin   bool          // this sender reaches the slot's twin, if it has one
	last     time.Duration // when the latest ordered frame arrives
	rate     int64         // of ordered frames, in bytes a second; 0 if unlimited
	delay    time.Duration // added to the network's latency
}

type packet struct {
	from          *process
	to            vsr.Slot
	target        *process // set for a reply, which returns on the connection of the request
	frame         []byte
	bulk          bool
	ownConnection bool // the frame is not ordered with the protocol's frames
	sender        vsr.Sender
	message       any
	sentAt        time.Duration
	queued        bool      // the frame has waited at a bottleneck
	bundled       []*packet // if the frame is a bundle, a packet for each of its messages
}

// messages yields a packet for each of a frame's messages.
func (p *packet) messages(yield func(*packet) bool) {
	if p.bundled == nil {
		yield(p)
	}
	slices.Values(p.bundled)(yield)
}

// A rule takes matching frames off the network. The frames are lost unless [world.release] delivers
// them.
type rule struct {
	matches func(*packet) bool
	held    []*packet
}

// heldFrames is the most frames that one rule keeps.
const heldFrames = 256

func (w *world) intercept(matches func(*packet) bool) *rule {
	r := &rule{matches: matches}
	w.net.rules = append(w.net.rules, r)
	return r
}

// removeRule stops a rule from taking frames. The frames that it holds can still be released.
func (w *world) removeRule(r *rule) {
	w.net.rules = slices.DeleteFunc(w.net.rules, func(other *rule) bool { return other == r })
}

// release delivers the held frames that match, or all of them if matches is nil. The rule keeps the
// frames, so they can be delivered again. A cut does not stop them, because they had already passed
// that point.
func (w *world) release(r *rule, matches func(*packet) bool) (count int) {
	for _, p := range r.held {
		if matches == nil || matches(p) {
			count++
			w.after(w.net.latency, func() { w.arrive(p) })
		}
	}
	return count
}

// send puts a frame on the network.
func (w *world) send(p *packet) {
	if p.from.dead || p.from.crashed() {
		return
	}
	w.decodeSent(p)
	frames := []*packet{p}
	if len(p.bundled) > 0 && len(w.net.rules) > 0 { // a rule picks messages by their kind
		frames = slices.Clone(p.bundled)
	}
	frames = slices.DeleteFunc(frames, func(frame *packet) bool { return !w.departs(frame) })
	if len(p.bundled) > 0 && len(frames) == len(p.bundled) { // no message was taken, so the bundle travels whole
		p.sentAt, frames = w.now, []*packet{p}
	}
	for _, frame := range frames {
		w.passBottlenecks(frame, 0)
	}
}

// departs checks a frame that is being sent, and reports whether it escapes the cuts, the losses and the rules.
func (w *world) departs(p *packet) bool {
	if p.from.dead || p.from.crashed() {
		return false
	}
	w.digest.Write(p.frame)
	p.sentAt = w.now
	p.from.chargeFrame(p.frame)
	for single := range p.messages {
		w.checkFrame(single)
		w.fireTriggers(p.from, single.message)
	}

	net, link := &w.net, &w.net.links[p.from.slot][p.to]
	cannotDial := link.refusals > 0 || !p.from.hasAddress(p.to)
	if link.cuts > 0 || p.target == nil && cannotDial || w.chance(net.loss) {
		w.traceFrame(p, "lost")
		return false
	}
	for _, r := range net.rules {
		if r.matches(p) {
			w.traceFrame(p, "held")
			if len(r.held) < heldFrames {
				r.held = append(r.held, p)
			}
			return false
		}
	}
	w.traceFrame(p, "sent")
	return true
}

// decodeSent fills in a packet's sender and message. A frame that goes to several peers is decoded once.
func (w *world) decodeSent(p *packet) {
	last := w.net.lastSent
	w.net.lastSent = p
	if last != nil && last.bundled == nil && last.from == p.from && bytes.Equal(last.frame, p.frame) {
		p.sender, p.message = last.sender, last.message
		return
	}
	var err error
	if p.sender, p.message, err = replica.DecodeFrame(p.from.slot, p.frame); err != nil {
		violate(soundness, "%v sent a frame that does not decode: %v", p.from, err)
	}
	if _, isBundle := p.message.(replica.Bundle); isBundle {
		for _, frame := range replica.Unbundle(p.frame) {
			single := &packet{from: p.from, to: p.to, frame: frame}
			w.decodeSent(single)
			p.bundled = append(p.bundled, single)
		}
	}
}

// propagate delivers a frame after the delay of its link.
func (w *world) propagate(p *packet) {
	link := &w.net.links[p.from.slot][p.to]
	w.after(w.transit(link, p), func() { w.arrive(p) })
	if w.chance(w.net.duplicate) {
		w.after(w.transit(link, p)+w.upTo(election), func() { w.arrive(p) })
	}
}

func (w *world) transit(link *link, p *packet) time.Duration {
	delay := w.net.latency + link.delay + w.exponential(w.net.jitter)
	switch {
	case w.chance(w.net.longDelay):
		delay += w.upTo(20 * election)
	case w.net.ordered && !p.ownConnection:
		delay = max(delay, link.last-w.now)
		if link.rate > 0 {
			delay += time.Duration(len(p.frame)) * time.Second / time.Duration(link.rate)
		}
		link.last = w.now + delay
	}
	return delay
}

// A bulkConn is one process's connection for bulk data to one peer.
type bulkConn struct {
	queue [][]byte // the first frame is on its way out
	pace  int64
}

// As in the real transport, the queue is bounded and the pace has a floor.
const (
	bulkFrames = 256
	minPace    = 8 << 10
)

// pumpBulk sends the first frame in a connection's queue, after the time that its size takes, and
// then continues with the next frame.
func (w *world) pumpBulk(p *process, to vsr.Slot) {
	line, rate := &p.bulk[to], w.net.bulkRate
	if line.pace > 0 && (rate == 0 || line.pace < rate) {
		rate = max(line.pace, minPace)
	}
	var takes time.Duration
	if rate > 0 {
		takes = time.Duration(len(line.queue[0])) * time.Second / time.Duration(rate)
	}
	w.after(takes, func() {
		w.send(&packet{from: p, to: to, frame: line.queue[0], bulk: true, ownConnection: true})
		line.queue = line.queue[1:]
		if len(line.queue) > 0 && !p.dead {
			w.pumpBulk(p, to)
		}
	})
}

func (w *world) arrive(p *packet) {
	target := p.target
	if target == nil {
		m := w.machines[p.to]
		if twin := w.twins[p.to]; twin != nil && w.net.links[p.from.slot][p.to].toTwin {
			m = twin
		}
		target = m.process
		if target == nil {
			return
		}
	}
	if p.from.dead && p.from.machine.disk != p.from.disk {
		w.probes["sim: frame outlives its sender's disk"]++
	}
	target.chargeFrame(p.frame)
	target.input(func() {
		target.noteGreyDelay(p)
		target.replica.Receive(p.from.slot, p.frame, func(parts ...[]byte) {
			w.send(&packet{from: target, to: p.from.slot, target: p.from, frame: bytes.Join(parts, nil)})
		})
	})
}

// A slotSet has a bit for each slot.
type slotSet uint16

func only(slot vsr.Slot) slotSet         { return 1 << slot }
func (s slotSet) has(slot vsr.Slot) bool { return s&only(slot) != 0 }
func (s slotSet) size() int              { return bits.OnesCount16(uint16(s)) }

func (s slotSet) each(yield func(vsr.Slot) bool) {
	for slot := range vsr.Slot(vsr.MaxSlots) {
		if s.has(slot) && !yield(slot) {
			return
		}
	}
}

func (s slotSet) String() string {
	var names []byte
	for slot := range s.each {
		names = append(names, ',', '0'+byte(slot))
	}
	return string(names[min(1, len(names)):])
}

func (w *world) everyone() slotSet { return 1<<w.plan.slots - 1 }

// cut drops the frames that one set of slots sends to another, until reconnect is called.
func (w *world) cut(from, to slotSet) (reconnect func()) {
	change := func(by int) {
		for a := range from.each {
			for b := range to.each {
				w.net.links[a][b].cuts += by
			}
		}
	}
	w.note("cut %v -> %v", from, to)
	change(+1)
	return func() {
		w.note("reconnect %v -> %v", from, to)
		change(-1)
	}
}

// refuse keeps one set of slots from opening connections to another, as a firewall or a stale address does,
// until [world.reconnectAll].
func (w *world) refuse(from, to slotSet) {
	w.note("refuse %v -> %v", from, to)
	for a := range from.each {
		for b := range to.each {
			w.net.links[a][b].refusals++
		}
	}
}

// isolate cuts a set of slots off from the rest, both ways.
func (w *world) isolate(side slotSet) (reconnect func()) {
	out, in := w.cut(side, w.everyone()&^side), w.cut(w.everyone()&^side, side)
	return func() { out(); in() }
}

// reconnectAll ends every cut.
func (w *world) reconnectAll() {
	for from := range w.net.links {
		for to := range w.net.links[from] {
			w.net.links[from][to].cuts, w.net.links[from][to].refusals = 0, 0
		}
	}
}
