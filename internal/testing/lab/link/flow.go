//go:build linux

package link

import (
	"math/rand/v2"
	"time"
)

const (
	// windowBytes bounds what one flow has in the emulator, as a TCP window would.
	windowBytes = 16 << 20
	// readBytes limits one read, and so limits the bytes that wait outside a full queue.
	readBytes = 64 << 10
)

// A flow is one direction of a connection. Its bytes stay in one ring from the
// read to the write; only their sizes and times move through the stages.
type flow struct {
	connection *connection
	path       *path
	from, to   *socket
	buffer     ring

	read     stage   // waiting for the sender's own queue
	sending  stage   // waiting for the queue between the sites
	arriving stage   // crossing the wire, then waiting for the receiver's queue
	leaving  packets // through both queues when their time comes
	ready    int     // bytes that are due, but that the receiver has no room for

	backpressure bool // the sender has bytes that the flow has declined to read
	held         bool
	blocked      bool    // a packet was too large, and TCP would resend it in vain
	stalled      bool    // was cut, held or blocked when last advanced
	drained      bool    // the sender has closed, and everything it sent has been read
	endsAt       instant // when the receiver learns of the close; zero until the close is on the wire
	ended        bool
	lastDue      instant // of the last packet put on the wire, which jitter must not overtake

	wakeAt instant
	index  int // in the loop's heap, or -1
}

// A packet is some bytes and the instant at which they may move on.
type packet struct {
	bytes int
	due   instant
}

// packets is a first-in, first-out list that reuses its memory.
type packets struct {
	list []packet
	head int
}

func (p *packets) empty() bool { return p.head == len(p.list) }

func (p *packets) push(next packet) {
	if p.head > 0 && p.head >= len(p.list)/2 {
		p.list, p.head = p.list[:copy(p.list, p.list[p.head:])], 0
	}
	p.list = append(p.list, next)
}

func (p *packets) due() instant {
	if p.empty() {
		return never
	}
	return p.list[p.head].due
}

// take removes bytes from the front, no more than the first packet holds.
func (p *packets) take(bytes int) {
	p.list[p.head].bytes -= bytes
	if p.list[p.head].bytes == 0 {
		p.head++
	}
}

func (p *packets) front() packet { return p.list[p.head] }

// A stage is the packets that wait for one bottleneck.
type stage struct {
	packets
	again instant // when this flow may next book
}

func (s *stage) next() instant { return max(s.due(), s.again) }

// pass books the next packet, and returns it with the instant at which it has
// left the bottleneck.
func (s *stage) pass(b *bottleneck) (passed packet) {
	passed.bytes, passed.due, s.again = b.book(s.next(), s.front().bytes)
	s.take(passed.bytes)
	return passed
}

// wantsBytes reports whether to read from the sender. A full queue or a slow receiver applies
// backpressure by not reading.
func (f *flow) wantsBytes(at instant) bool {
	if f.drained || f.buffer.len() >= windowBytes {
		return false
	}
	// A held flow takes all it can, since its sender is about to die.
	return f.held || f.read.empty() && f.sending.empty() && f.arriving.due() > at && f.ready == 0
}

// move takes the packets through the stages as far as they can go by now.
func (f *flow) move(at instant, random *rand.Rand) {
	wasStalled := f.stalled
	f.stalled = f.held || f.blocked || f.path.cut.Load()
	if wasStalled && !f.stalled {
		f.sending.again = max(f.sending.again, at)
	}
	for f.read.next() <= at {
		f.sending.push(f.read.pass(&f.path.from.outbound))
	}
	for !f.stalled && f.sending.next() <= at {
		p := f.sending.pass(&f.path.wire.queue)
		p.due = f.cross(p.due, random)
		f.arriving.push(p)
	}
	closePending := f.drained && f.read.empty() && f.sending.empty() && f.endsAt == 0
	if closePending && !f.stalled {
		f.endsAt = f.cross(at, random)
	}
	for f.arriving.next() <= at {
		f.leaving.push(f.arriving.pass(&f.path.to.queue))
	}
}

// cross returns when something that is put on the wire at an instant comes off it.
func (f *flow) cross(at instant, random *rand.Rand) instant {
	at += f.path.wire.delay + time.Duration(f.path.from.delay.Load()+f.path.to.delay.Load())
	if jitter := f.path.wire.jitter; jitter > 0 {
		at += time.Duration(random.Int64N(int64(jitter)))
	}
	f.lastDue = max(f.lastDue, at)
	return f.lastDue
}

// next returns when the flow can move again without news from a socket.
func (f *flow) next() instant {
	next := min(f.read.next(), f.arriving.next(), f.leaving.due())
	if !f.stalled {
		next = min(next, f.sending.next())
	}
	if f.endsAt != 0 && !f.ended && f.buffer.len() == 0 {
		next = min(next, f.endsAt)
	}
	return next
}

// A ring is a queue of bytes. It starts empty, since most connections carry little.
type ring struct {
	bytes      []byte
	head, size int
}

func (r *ring) len() int { return r.size }

func (r *ring) write(p []byte) {
	if need := r.size + len(p); need > len(r.bytes) {
		grown := make([]byte, max(2*len(r.bytes), need, 4096))
		first, second := r.front(r.size)
		copy(grown[copy(grown, first):], second)
		r.bytes, r.head = grown, 0
	}
	copy(r.bytes, p[copy(r.bytes[(r.head+r.size)%len(r.bytes):], p):])
	r.size += len(p)
}

// front returns the oldest n bytes, in two parts if they wrap.
func (r *ring) front(n int) (first, second []byte) {
	first = r.bytes[r.head:min(r.head+n, len(r.bytes))]
	return first, r.bytes[:n-len(first)]
}

func (r *ring) discard(n int) {
	r.size -= n
	if r.size == 0 {
		r.head = 0
	} else {
		r.head = (r.head + n) % len(r.bytes)
	}
}
