package replica

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

const (
	// maxBundleBytes is one TLS record. No message can be read before all of its frame has arrived, so a larger one goes alone.
	maxBundleBytes = 16 << 10
	// slabBytes is how much memory is allocated at a time for one peer's frames.
	slabBytes = 4 << 10
	// minRoomBytes holds any header or record of the commit path.
	minRoomBytes = 256

	// A message that may linger waits for the next frame to its peer, if such frames are at most steadyGap apart
	// on average. It leaves at the first step after maxLinger. The reference load has an entry every 0.65 ms.
	steadyGap = time.Millisecond
	maxLinger = 750 * time.Microsecond
)

// An outbox coalesces messages. All that one step sends to a peer on the connection for entries
// leaves as one frame, in order, at the end of that step. Journal: journal/the-cost-of-an-entry.md.
type outbox struct {
	env   Env
	clock *clock.Clock

	frames    [vsr.MaxSlots]pendingFrame
	waiting   vsr.SlotSet // the peers whose frames hold a message
	addressed vsr.SlotSet // the peers that get a frame in this step
	encoder   wire.Codec  // for the message between begin and add
}

// A pendingFrame is the next frame to one peer.
type pendingFrame struct {
	from     vsr.Sender
	timed    bool     // the header needs a reading of the clocks
	parts    [][]byte // a place for the header, and then each message's prefix and record, and its bulk data
	messages int
	prompt   bool   // this step has added a message that may not linger
	bytes    int    // of the messages
	slab     []byte // empty; its capacity is the memory for the next records

	lingersSince time.Duration // the first step that ended without sending this frame; zero if none has
	promptAt     time.Duration // the last step that added a prompt message
	meanGap      time.Duration // between such steps, as a moving average
}

// An envelope says how a message is sent.
type envelope struct {
	to      vsr.Slot
	from    vsr.Sender
	channel channel
	timed   bool // the message needs a reading of the clocks
	lingers bool // the message may wait a moment for a frame that leaves anyway
}

// begin returns an encoder for one message to a peer. The caller walks the message, and then calls add.
func (o *outbox) begin(to vsr.Slot) *wire.Codec {
	o.encoder = wire.Encoder(o.frames[to].room()[:bundlePrefixBytes])
	return &o.encoder
}

// add queues the message that has just been encoded. bulk follows the message's record, and is not copied.
func (o *outbox) add(e envelope, bulk ...[]byte) {
	f := &o.frames[e.to]
	record := f.keep(o.encoder.Encoded())
	size := len(record)
	for _, part := range bulk {
		size += len(part)
	}
	if f.messages > 0 && (f.bytes+size > maxBundleBytes || !mayStandFor(e.from, f.from)) {
		o.send(e.to)
	}
	if f.messages == 0 {
		f.parts = append(f.parts, nil)
	}
	f.from = e.from
	record[0] = byte(e.channel)
	binary.LittleEndian.PutUint16(record[1:], uint16(size-bundlePrefixBytes)) // a message that overflows this is alone, and has no prefix
	f.parts = append(append(f.parts, record), bulk...)
	f.messages++
	f.bytes += size
	f.timed = f.timed || e.timed
	f.prompt = f.prompt || !e.lingers
	o.waiting |= vsr.SetOf(e.to)
	if !e.lingers || f.meanGap > steadyGap {
		o.addressed |= vsr.SetOf(e.to)
	}
}

// mayStandFor reports whether a sender's later identity may head a message that was made under an earlier one.
// Only its standing may differ, by further commits of the same view. That makes no recipient heed it more readily.
func mayStandFor(later, earlier vsr.Sender) bool {
	earlier.Standing.Index = max(earlier.Standing.Index, later.Standing.Index)
	return later == earlier
}

// endStep sends the frames that are due. busy says that another step is sure to follow soon.
func (o *outbox) endStep(now time.Duration, busy bool) {
	for slot := range (o.waiting | o.addressed).All {
		f := &o.frames[slot]
		if f.prompt {
			f.meanGap += (min(now-f.promptAt, 4*steadyGap) - f.meanGap) / 8
			f.promptAt, f.prompt = now, false
		}
		if f.lingersSince == 0 {
			f.lingersSince = now
		}
		flowing := busy && now-f.promptAt < 2*steadyGap
		if o.addressed.Has(slot) || !flowing || now-f.lingersSince >= maxLinger {
			o.send(slot)
		}
	}
	o.addressed = 0
}

// send passes a peer's pending frame, if it has one, to the environment.
func (o *outbox) send(to vsr.Slot) {
	f := &o.frames[to]
	f.lingersSince = 0
	if f.messages == 0 {
		return
	}
	ch, reading := bundleChannel, clock.Reading{}
	if f.messages == 1 {
		ch, f.parts[1] = channel(f.parts[1][0]), f.parts[1][bundlePrefixBytes:]
	}
	if f.timed {
		reading = o.clock.Reading()
	}
	header := wire.Encoder(append(f.room(), byte(ch)))
	walkHeader(&header, &f.from, &reading)
	f.parts[0] = f.keep(header.Encoded())
	o.env.Send(to, f.parts...)
	clear(f.parts)
	f.parts, f.messages, f.bytes, f.timed = f.parts[:0], 0, 0, false
	o.waiting &^= vsr.SetOf(to)
}

// room returns an empty slice to encode into. The caller passes the result to keep.
func (f *pendingFrame) room() []byte {
	if cap(f.slab) < minRoomBytes {
		f.slab = make([]byte, 0, slabBytes)
	}
	return f.slab
}

// keep takes encoded bytes out of the slab, unless they have outgrown it.
func (f *pendingFrame) keep(encoded []byte) []byte {
	if len(encoded) <= cap(f.slab) {
		f.slab = f.slab[len(encoded):len(encoded)]
	}
	return encoded
}
