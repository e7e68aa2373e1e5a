// Package exchange is what the Go client and a replica share of the fast path:
// its limits, its framing and its packed lists. The formats are specified in
// proto/ledgerlog/v1/exchange.proto.
package exchange

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
)

const (
	// MaxOps bounds the operations in one request.
	MaxOps = 8192
	// MaxIDs bounds the ids in one read.
	MaxIDs = 1024
	// MaxPayloadBytes bounds a request's payload.
	MaxPayloadBytes = 1 << 20
	// MaxRequestBytes bounds a whole request.
	MaxRequestBytes = MaxPayloadBytes + 256
	// MaxResponseBytes bounds a whole response.
	MaxResponseBytes = 16 << 20
)

// A client that asks, in HTTP/1.1, to upgrade a GET of UpgradePath to
// UpgradeProtocol then sends and receives the exchange's messages on the bare
// connection. They are framed as in gRPC: a zero, a 32-bit big-endian length and
// the message.
const (
	UpgradePath     = "/exchange"
	UpgradeProtocol = "ledgerlog/1"

	headerBytes = 5
)

// AppendFrame appends one framed message.
func AppendFrame(b []byte, message proto.Message) []byte {
	start := len(b)
	b, err := proto.MarshalOptions{}.MarshalAppend(append(b, 0, 0, 0, 0, 0), message)
	if err != nil {
		panic(fmt.Sprintf("exchange: cannot encode our own message: %v", err))
	}
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(b)-start-headerBytes))
	return b
}

// A FrameError reports a stream that cannot be followed any further.
type FrameError struct{ Problem string }

func (e *FrameError) Error() string { return e.Problem }

// A Reader takes framed messages from a stream. Between messages it holds only
// a small buffer, since a replica may have tens of thousands.
type Reader struct {
	in    *bufio.Reader
	limit int
}

// NewReader reads messages of up to limit bytes.
func NewReader(in io.Reader, limit int) *Reader {
	return &Reader{in: bufio.NewReaderSize(in, 4096), limit: limit}
}

// Read decodes the next message, which then shares no memory with the Reader.
func (r *Reader) Read(message proto.Message) error {
	header, err := r.in.Peek(headerBytes)
	if err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case header[0] != 0:
		return &FrameError{"a frame must begin with a zero byte"}
	case size > int64(r.limit):
		return &FrameError{fmt.Sprintf("a message of %d bytes is over the limit of %d: send smaller batches", size, r.limit)}
	}
	total := headerBytes + int(size)
	if total > r.in.Size() {
		return r.readLarge(message, total)
	}
	frame, err := r.in.Peek(total)
	if err != nil {
		return err
	}
	defer r.in.Discard(total) //nolint:errcheck // the bytes are buffered
	return decode(frame, message)
}

// readLarge grows its buffer only as bytes arrive, so that a length that is
// merely claimed costs nothing.
func (r *Reader) readLarge(message proto.Message, total int) error {
	buffer := NewBuffer()
	defer buffer.Release()
	for len(buffer.Bytes) < total {
		have := len(buffer.Bytes)
		room := slices.Grow(buffer.Bytes, min(total-have, max(have, r.in.Size())))
		n, err := io.ReadFull(r.in, room[have:min(total, cap(room))])
		if buffer.Bytes = room[:have+n]; err != nil {
			return err
		}
	}
	return decode(buffer.Bytes, message)
}

func decode(frame []byte, message proto.Message) error {
	if err := proto.Unmarshal(frame[headerBytes:], message); err != nil {
		return &FrameError{"a frame does not hold a message of the exchange: " + err.Error()}
	}
	return nil
}

// A Buffer is scratch space that connections borrow while they need it.
type Buffer struct{ Bytes []byte }

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// NewBuffer returns an empty buffer.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Release ends the use of b.
func (b *Buffer) Release() {
	if b.Bytes = b.Bytes[:0]; cap(b.Bytes) <= 4*MaxPayloadBytes {
		buffers.Put(b)
	}
}
