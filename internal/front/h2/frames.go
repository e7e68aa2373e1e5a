package h2

import (
	"bufio"
	"encoding/binary"
	"io"
	"sync"

	"golang.org/x/net/http2"
)

// The frames of a small call are read and written here, without the connection's framer. In a crowd each
// connection's memory has left the processor's cache by its next call, so a call should touch little of it.

const (
	frameHeaderBytes = 9
	inputBytes       = 2 << 10
)

// An inputBuffer reads the socket through a buffer, which it gives back while the connection is idle.
type inputBuffer struct {
	*bufio.Reader // nil while idle
	source        io.Reader
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, inputBytes) }}

func (b *inputBuffer) acquire() {
	if b.Reader == nil {
		b.Reader = readers.Get().(*bufio.Reader)
		b.Reset(b.source)
	}
}

// release must be called only while nothing is buffered.
func (b *inputBuffer) release() {
	b.Reset(nil)
	readers.Put(b.Reader)
	b.Reader = nil
}

// peekFrame returns the next frame if all of it is buffered, and otherwise a header whose stream is zero.
// The payload is valid until the next read from the socket.
func (b *inputBuffer) peekFrame() (header http2.FrameHeader, payload []byte) {
	next, _ := b.Peek(b.Buffered())
	if len(next) < frameHeaderBytes {
		return header, nil
	}
	length := binary.BigEndian.Uint32(next) >> 8
	if int(length) > len(next)-frameHeaderBytes {
		return header, nil
	}
	id := binary.BigEndian.Uint32(next[5:]) &^ (1 << 31)
	return http2.FrameHeader{Type: http2.FrameType(next[3]), Flags: http2.Flags(next[4]), Length: length, StreamID: id}, next[frameHeaderBytes:][:length]
}

// skipFrame consumes the frame that peekFrame has returned.
func (b *inputBuffer) skipFrame(header http2.FrameHeader) {
	_, _ = b.Discard(frameHeaderBytes + int(header.Length)) // the bytes are buffered
}

func (b *outputBuffer) writeFrame(kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) {
	var header [frameHeaderBytes]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(payload))<<8|uint32(kind))
	header[4] = byte(flags)
	binary.BigEndian.PutUint32(header[5:], stream)
	_, _ = b.Write(header[:]) // it never fails
	_, _ = b.Write(payload)
}

// emptyTable is HPACK's update of the dynamic table's size to zero. After it, no setting of the client's needs another.
const emptyTable = 0x20

// appendField encodes a field of a response without the dynamic table, and so without any state.
func appendField(block []byte, field Field) []byte {
	switch {
	case field.Name == ":status" && field.Value == "200":
		return append(block, 0x80|8) // in the static table
	case field.Name == "content-type":
		block = append(block, 0x0f, 31-0x0f) // a literal whose name is in the static table
	default:
		block = appendString(append(block, 0), field.Name)
	}
	return appendString(block, field.Value)
}

func appendString(block []byte, text string) []byte {
	const mask = 0x7f
	if len(text) < mask {
		return append(append(block, byte(len(text))), text...)
	}
	return append(binary.AppendUvarint(append(block, mask), uint64(len(text)-mask)), text...)
}
