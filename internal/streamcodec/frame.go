// Package streamcodec is what the Go client and a replica share of the fast path:
// its limits, its framing and its packed lists. The formats are specified in
// proto/ledgerlog/v1/stream.proto.
package streamcodec

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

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
// UpgradeProtocol then sends and receives the batch stream's messages on the bare
// connection. They are framed as in gRPC: a zero, a 32-bit big-endian length and
// the message.
const (
	UpgradePath     = "/stream"
	UpgradeProtocol = "ledgerlog/1"

	headerBytes = 5
)

// AppendFrame appends one framed message.
func AppendFrame(b []byte, message proto.Message) []byte {
	start := len(b)
	b, err := proto.MarshalOptions{}.MarshalAppend(append(b, 0, 0, 0, 0, 0), message)
	if err != nil {
		panic(fmt.Sprintf("streamcodec: cannot encode our own message: %v", err))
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
	// Meter is told of the memory that a larger message takes as it arrives.
	Meter Meter

	in    *bufio.Reader
	limit int
}

// A Meter counts memory.
type Meter interface {
	// Take returns false if there is no more to be had.
	Take(bytes int) bool
	Give(bytes int)
}

type unmetered struct{}

func (unmetered) Take(int) bool { return true }
func (unmetered) Give(int)      {}

// NewReader reads messages of up to limit bytes.
func NewReader(in io.Reader, limit int) *Reader {
	return &Reader{Meter: unmetered{}, in: bufio.NewReaderSize(in, 4096), limit: limit}
}

// Read decodes the next message, which then shares no memory with the Reader.
func (r *Reader) Read(message proto.Message) error {
	return r.Next(func(frame []byte) error { return decode(frame, message) })
}

// Next waits for a whole frame, and lends it to use.
func (r *Reader) Next(use func(frame []byte) error) error {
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
		return r.readLarge(total, use)
	}
	frame, err := r.in.Peek(total)
	if err != nil {
		return err
	}
	defer r.in.Discard(total) //nolint:errcheck // the bytes are buffered
	return use(frame)
}

// readLarge grows its buffer only as bytes arrive, so that a length that is
// merely claimed costs nothing.
func (r *Reader) readLarge(total int, use func([]byte) error) error {
	buffer := NewBuffer(0)
	defer buffer.Release()
	taken := 0
	defer func() { r.Meter.Give(taken) }()
	for len(buffer.Bytes) < total {
		have := len(buffer.Bytes)
		buffer.Grow(min(total-have, max(have, r.in.Size())))
		room := buffer.Bytes
		more := cap(room) - taken
		taken += more
		if !r.Meter.Take(more) {
			return &FrameError{"there is no memory for this message"}
		}
		n, err := io.ReadFull(r.in, room[have:min(total, cap(room))])
		buffer.Bytes = room[:have+n]
		if err != nil {
			return err
		}
	}
	return use(buffer.Bytes)
}

func decode(frame []byte, message proto.Message) error {
	if err := proto.Unmarshal(frame[headerBytes:], message); err != nil {
		return &FrameError{"a frame does not hold a message of the batch stream: " + err.Error()}
	}
	return nil
}
