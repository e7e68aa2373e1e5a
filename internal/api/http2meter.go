package api

import (
	"encoding/binary"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
)

// The memory that net/http holds for an HTTP/2 connection, in bytes.
const (
	// streamCost is charged for each open stream. It covers the stream's state, its decoded
	// headers, the first chunk of its body, and the end of a response that waits for the client.
	streamCost = 32 << 10
	// queuedFrameCost is charged for each acknowledgement or reset that waits to be written.
	queuedFrameCost = 256
	// freeStreamBytes of each connection are not charged, since the number of connections has
	// its own bound. They cover one stream, and the flow-control credit that net/http batches.
	freeStreamBytes = streamCost + 8<<10
)

// The parts of HTTP/2 that an http2Meter needs, from RFC 9113.
const (
	clientPreface    = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes = 9

	dataFrame         = 0
	headersFrame      = 1
	resetFrame        = 3
	windowUpdateFrame = 8
	endStreamFlag     = 1
)

// An http2Meter charges a connection for the memory that net/http's HTTP/2 server holds for it.
//
// Handlers cannot do this accounting. A stream holds memory before its handler starts, and also
// after the handler returns, for as long as the client grants no window for the response. Some
// streams, such as malformed ones, are answered without any handler of ours. So the meter follows
// the frames in both directions. It only counts: it changes no byte, and enforces no rule of
// HTTP/2.
type http2Meter struct {
	meter streamcodec.Meter

	mu           sync.Mutex
	in, out      frameScanner
	lastStream   uint32              // the highest id that the client has opened
	open         map[uint32]struct{} // streams, by id
	bodyBytes    int                 // received, and not yet returned as flow-control credit
	queuedFrames int                 // received frames whose reply may be waiting to be written
	chargedBytes int                 // what meter is charged now
}

func (m *http2Meter) received(p []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.in.scan(p, m.frameReceived)
	m.charge()
}

func (m *http2Meter) sent(p []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.out.scan(p, m.frameSent)
	m.charge()
}

func (m *http2Meter) frameReceived(f frameStart) {
	m.queuedFrames++
	switch {
	case f.kind == headersFrame && f.stream > m.lastStream:
		if m.open == nil {
			m.open = map[uint32]struct{}{}
		}
		m.open[f.stream] = struct{}{}
		m.lastStream = f.stream
	case f.kind == resetFrame:
		delete(m.open, f.stream)
	case f.kind == dataFrame:
		m.bodyBytes += f.payloadBytes
	}
}

func (m *http2Meter) frameSent(f frameStart) {
	m.queuedFrames = max(m.queuedFrames-1, 0)
	switch {
	case f.kind == dataFrame || f.kind == headersFrame:
		m.queuedFrames = 0 // net/http writes these only when no control frame is waiting
		if f.flags&endStreamFlag != 0 {
			delete(m.open, f.stream)
		}
	case f.kind == resetFrame:
		delete(m.open, f.stream)
	case f.kind == windowUpdateFrame && f.stream == 0:
		m.bodyBytes = max(m.bodyBytes-int(f.firstWord), 0)
	}
}

func (m *http2Meter) charge() {
	cost := len(m.open)*streamCost + m.bodyBytes + m.queuedFrames*queuedFrameCost
	change := max(cost-freeStreamBytes, 0) - m.chargedBytes
	m.chargedBytes += change
	adjust(m.meter, change)
}

// A frameStart is the header of an HTTP/2 frame.
type frameStart struct {
	payloadBytes int
	kind, flags  byte
	stream       uint32
	firstWord    uint32 // the payload's first four bytes, if it has that many
}

// A frameScanner finds the frames in one direction of a connection, however the bytes are split.
type frameScanner struct {
	start      [frameHeaderBytes + 4]byte
	startBytes int // how many bytes of start are filled
	skipBytes  int // how many bytes of the last frame's payload are still to come
}

func (s *frameScanner) scan(p []byte, found func(frameStart)) {
	for {
		skipped := min(s.skipBytes, len(p))
		s.skipBytes -= skipped
		p = s.fill(p[skipped:], frameHeaderBytes)
		if s.startBytes < frameHeaderBytes {
			return
		}
		payloadBytes := int(binary.BigEndian.Uint32(s.start[:]) >> 8)
		wanted := min(frameHeaderBytes+payloadBytes, len(s.start))
		p = s.fill(p, wanted)
		if s.startBytes < wanted {
			return
		}
		const reservedBit = 1 << 31
		found(frameStart{
			payloadBytes: payloadBytes, kind: s.start[3], flags: s.start[4],
			stream:    binary.BigEndian.Uint32(s.start[5:]) &^ reservedBit,
			firstWord: binary.BigEndian.Uint32(s.start[frameHeaderBytes:]) &^ reservedBit,
		})
		s.startBytes = 0
		s.skipBytes = frameHeaderBytes + payloadBytes - wanted
	}
}

// fill copies from p until start holds this many bytes, and returns the rest of p.
func (s *frameScanner) fill(p []byte, bytes int) []byte {
	n := copy(s.start[s.startBytes:max(bytes, s.startBytes)], p)
	s.startBytes += n
	return p[n:]
}
