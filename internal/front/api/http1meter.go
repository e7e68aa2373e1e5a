package api

import (
	"bytes"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
)

const (
	// headerLineCost is the memory, in bytes, of one parsed line of HTTP/1 headers, however
	// short.
	headerLineCost = 192
	// freeHeaderLines is how many lines of each connection are not charged. A request with more
	// header names than this is refused.
	freeHeaderLines = 128
	// maxHeaderLines is the most lines that fit in the bytes that net/http reads for one
	// request's headers.
	maxHeaderLines = 4096
)

// An http1Meter charges a connection for the memory of HTTP/1 headers that are still arriving.
//
// It counts the lines that have come since the server last wrote. The lines of the latest read
// stay counted after a write, since they may begin the next request. Lines of a request's body
// count too, which overcharges a body with very many lines while that request is under way.
type http1Meter struct {
	meter streamcodec.Meter

	mu            sync.Mutex
	lines         int // lines that are counted now
	lastReadLines int // lines in the latest read
}

func (m *http1Meter) received(p []byte) {
	const bufferBytes = 4 << 10 // net/http keeps no more than this of a read
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(p) > 0 {
		m.lastReadLines = bytes.Count(p[max(len(p)-bufferBytes, 0):], []byte{'\n'})
		m.setLines(m.lines + m.lastReadLines)
	}
}

func (m *http1Meter) sent() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.setLines(m.lastReadLines)
}

func (m *http1Meter) setLines(lines int) {
	lines = min(lines, maxHeaderLines)
	adjust(m.meter, headerLineCost*(max(lines, freeHeaderLines)-max(m.lines, freeHeaderLines)))
	m.lines = lines
}

// adjust charges bytes to a meter, or releases them if the number is negative.
func adjust(meter streamcodec.Meter, bytes int) {
	switch {
	case bytes > 0:
		meter.Take(bytes) // if this evicts the connection, its next read fails
	case bytes < 0:
		meter.Give(-bytes)
	}
}
