// Package streamcodec encodes the batch stream, the API's fast path. The Go client and the replica
// both use it. It holds the stream's limits and framing (frame.go), the packed lists in its
// responses (packed.go), the checksums of its messages (checksum.go), the text form of an id (id.go),
// and a pool of buffers (buffer.go).
//
// The formats are specified in proto/ledgerlog/v1/stream.proto: start reading there.
package streamcodec

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

const (
	// MaxOps bounds the operations in one request.
	MaxOps = 8192
	// MaxIDs bounds the ids in one read.
	MaxIDs = 1024
	// MaxHoldIDs bounds the ids in one read of holds, each of which may bring two of the largest records.
	MaxHoldIDs = 256
	// MaxPayloadBytes bounds a request's payload.
	MaxPayloadBytes = 1 << 20
	// MaxRequestBytes bounds a whole request.
	MaxRequestBytes = MaxPayloadBytes + 256
	// maxPackedRecordBytes bounds an operation, the legs of its hold before and after, and a kilobyte for the receipt, names and a front's framing.
	maxPackedRecordBytes = ledger.MaxOpBytes + 2*ledger.MaxLegs*ledger.MaxLegBytes + 1<<10
	// MaxResponseBytes bounds a whole response. The largest is a look-up, since every other read has fewer records or comes in pages.
	MaxResponseBytes = MaxIDs * maxPackedRecordBytes
)

// The batch stream can run without gRPC. A client sends an HTTP/1.1 GET of UpgradePath that asks
// to upgrade to UpgradeProtocol. Both sides then exchange frames on the bare connection.
// A frame is as in gRPC: a zero byte, a 32-bit big-endian length, and the message.
const (
	UpgradePath     = "/stream"
	UpgradeProtocol = "ledgerlog/1"
	// CallsHeader is in the response of a server that knows StreamRequest.calls.
	CallsHeader = "Ledgerlog-Calls"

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

// SoleMessage returns the message in b, if b is exactly one frame.
func SoleMessage(b []byte) (message []byte, ok bool) {
	if len(b) < headerBytes || b[0] != 0 {
		return nil, false
	}
	return b[headerBytes:], int64(binary.BigEndian.Uint32(b[1:])) == int64(len(b)-headerBytes)
}

// A FrameError reports a frame that can't be read, after which the stream is unusable.
type FrameError struct{ Problem string }

func (e *FrameError) Error() string { return e.Problem }

// A Reader reads framed messages from a stream. Between messages it holds only a small buffer,
// since a replica may have tens of thousands of Readers.
type Reader struct {
	// Meter is charged for the memory of a message that is too large for the small buffer,
	// as the message arrives.
	Meter Meter

	in    *bufio.Reader
	limit int // the largest message, in bytes
}

// A Meter charges memory to a quota.
type Meter interface {
	// Take charges bytes, and returns false if the quota is exhausted. Even then the bytes are
	// charged, and must be given back.
	Take(bytes int) bool
	// Give returns bytes that were taken.
	Give(bytes int)
}

type unmetered struct{}

func (unmetered) Take(int) bool { return true }
func (unmetered) Give(int)      {}

// NewReader returns a Reader of messages of up to limit bytes.
func NewReader(in io.Reader, limit int) *Reader {
	return &Reader{Meter: unmetered{}, in: bufio.NewReaderSize(in, 4096), limit: limit}
}

// Await waits for the first byte of the next message, and returns the stream's error if there is
// none. An error consumes nothing, so the caller may try again later.
func (r *Reader) Await() error {
	_, err := r.in.Peek(1)
	return err
}

// Read decodes the next message, which then shares no memory with the Reader.
func (r *Reader) Read(message proto.Message) error {
	return r.Next(func(frame []byte) error { return decode(frame, message) })
}

// Next waits for a whole frame, and passes it, with its header, to the function use.
// The frame is valid only until use returns.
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

// readLarge reads a frame that does not fit in the small buffer. It allocates memory only as
// bytes arrive, so a peer can't use up memory by merely claiming a great length.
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
