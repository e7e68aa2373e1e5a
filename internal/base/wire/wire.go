// Package wire has the primitives from which every internal binary format is built, on the network
// and on disk: little-endian integers, varints and length-prefixed bytes.
//
// Encoders use encoding/binary's Append functions, and the two here. Decoders use a [Reader], whose
// error is sticky, so that a decoder reads all its fields and then checks one error. Messages between
// replicas of different releases need more than that, and use a [Codec].
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is cut short, too long or out of range.
var ErrMalformed = errors.New("malformed encoding")

// AppendBool appends v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends v with its length as a prefix.
func AppendBytes(b, v []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(v))), v...)
}

// A Reader decodes values from the front of a byte slice. After a failure, every read returns a
// zero value. It never panics, whatever the input.
type Reader struct {
	rest   []byte // the unread bytes
	failed bool
}

// NewReader reads from b. Slices that the Reader returns alias b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Require marks the input as malformed unless ok is true.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.Fail()
	}
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns [ErrMalformed] if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish is like Err, but also treats unread bytes as malformed input.
func (r *Reader) Finish() error {
	r.Require(len(r.rest) == 0)
	return r.Err()
}

// Take returns the next n bytes.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Fill copies the next len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Take(len(dst))) }

// Bytes reads what [AppendBytes] wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Count(1)) }

// Count reads the length of a list whose items take at least itemBytes each. It fails if the rest
// of the input is too short for that many items, so a hostile count cannot cause a large
// allocation.
func (r *Reader) Count(itemBytes int) int {
	n := r.Uvarint()
	if n > uint64(len(r.rest)/itemBytes) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Bool reads what [AppendBool] wrote.
func (r *Reader) Bool() bool {
	b := r.Byte()
	r.Require(b <= 1)
	return b == 1
}

// Uint32 reads four little-endian bytes.
func (r *Reader) Uint32() uint32 {
	if b := r.Take(4); len(b) == 4 {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Varint reads a signed varint, in zigzag encoding.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}
