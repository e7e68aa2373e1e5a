package wire

import "encoding/binary"

// A Codec encodes or decodes a message between replicas, as a record of tagged fields in the manner
// of Protocol Buffers. A message has one function that walks its fields in rising order of their
// numbers. That function serves both directions, so the encoder and the decoder cannot drift apart.
//
// A field whose value is zero is not sent, so a missing field reads as zero. A decoder skips the
// fields that it does not know. So a release may add a field whose zero value means "as before",
// and may drop a field. It must never give a field's number another meaning.
//
//	record = field* 0
//	field  = tag value             the tag is a varint: 4 * the field's number + the value's type
//	value  = varint | length bytes | record
//
// Bulk data, such as entries, follows a message's record raw, so that it is never copied.
// A decoder never panics, whatever the input, and its error is sticky like a [Reader]'s.
type Codec struct {
	out      []byte // the bytes so far, when encoding
	in       Reader // the input, when decoding
	decoding bool
	last     int // the number of the last field that was walked in the current record
}

// The types of value, and the tag that ends a record.
const (
	endTag = iota
	varintType
	bytesType
	recordType

	typeBits = 2
	typeMask = 1<<typeBits - 1
)

// Encoder returns a Codec that appends to b.
func Encoder(b []byte) Codec { return Codec{out: b} }

// Decoder returns a Codec that reads b into values that are zero. Slices that it returns alias b.
func Decoder(b []byte) Codec { return Codec{in: Reader{rest: b}, decoding: true} }

// Decoding reports whether c is a decoder.
func (c *Codec) Decoding() bool { return c.decoding }

// Encoded returns what an encoder has written.
func (c *Codec) Encoded() []byte { return c.out }

// Require marks a decoder's input as malformed unless ok is true.
func (c *Codec) Require(ok bool) { c.in.Require(ok || !c.decoding) }

// Len returns the number of bytes that a decoder has not read.
func (c *Codec) Len() int { return c.in.Len() }

// Rest returns the raw bytes that follow the record which a decoder has just ended.
func (c *Codec) Rest() []byte { return c.in.Take(c.in.Len()) }

// Finish returns [ErrMalformed] if a decoder has failed, or has not read all of its input.
func (c *Codec) Finish() error { return c.in.Finish() }

// An Integer is any type that [Number] can walk.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// Number walks a varint field. A decoder rejects a value that does not fit in T.
func Number[T Integer](c *Codec, field int, v *T) {
	switch {
	case !c.begin(field, varintType, *v != 0):
	case c.decoding:
		raw := c.in.Uvarint()
		*v = T(raw)
		c.Require(uint64(*v) == raw)
	default:
		c.out = binary.AppendUvarint(c.out, uint64(*v))
	}
}

// Bounded is like [Number], but a decoder also rejects a value that is negative or above limit.
func Bounded[T Integer](c *Codec, field int, v *T, limit T) {
	Number(c, field, v)
	c.Require(uint64(*v) <= uint64(limit))
}

// Bool walks a flag.
func (c *Codec) Bool(field int, v *bool) {
	var n uint8
	if *v {
		n = 1
	}
	Bounded(c, field, &n, 1)
	if c.decoding {
		*v = n == 1
	}
}

// String walks a string of at most maxBytes.
func String[T ~string](c *Codec, field int, v *T, maxBytes int) {
	switch {
	case !c.begin(field, bytesType, *v != ""):
	case c.decoding:
		*v = T(c.in.Bytes())
		c.Require(len(*v) <= maxBytes)
	default:
		c.out = append(binary.AppendUvarint(c.out, uint64(len(*v))), *v...)
	}
}

// ID walks a hash or a random id of 16 bytes.
func ID[T ~[16]byte](c *Codec, field int, v *T) {
	id := [16]byte(*v)
	switch {
	case !c.begin(field, bytesType, id != [16]byte{}):
	case c.decoding:
		b := c.in.Bytes()
		c.Require(len(b) == len(id))
		copy(id[:], b)
		*v = id
	default:
		c.out = AppendBytes(c.out, id[:])
	}
}

// Stored walks a value that has an encoding of its own, because disks hold it too.
func Stored[T comparable](c *Codec, field int, v *T, encode func(T, []byte) []byte, decode func(*Reader) T) {
	var zero T
	switch {
	case !c.begin(field, bytesType, *v != zero):
	case c.decoding:
		r := NewReader(c.in.Bytes())
		*v = decode(r)
		c.Require(r.Finish() == nil)
	default:
		c.out = AppendBytes(c.out, encode(*v, nil))
	}
}

// Record walks a nested record, whose own fields are numbered from 1. If those fields are all
// zero then the record is not sent, and a decoder does not call walk.
func (c *Codec) Record(field int, walk func()) {
	before := len(c.out)
	if !c.begin(field, recordType, true) {
		return
	}
	empty := len(c.out)
	c.last = 0
	walk()
	if c.decoding || len(c.out) > empty {
		c.End()
	} else {
		c.out = c.out[:before]
	}
	c.last = field
}

// List walks a list of at most maxItems, as a record that holds the count and then each item.
func List[T any](c *Codec, field int, list *[]T, maxItems int, walk func(field int, item *T)) {
	c.Record(field, func() {
		count := len(*list)
		Bounded(c, 1, &count, maxItems)
		if c.decoding && count > 0 && !c.in.failed {
			*list = make([]T, count)
		}
		for i := range *list {
			walk(2+i, &(*list)[i])
		}
	})
}

// Delta walks a number without a tag, as its difference from another. It is for the packed lists
// that follow a record.
func Delta[T Integer](c *Codec, v *T, from T) {
	if c.decoding {
		*v = from + T(c.in.Varint())
	} else {
		c.out = binary.AppendVarint(c.out, int64(*v-from))
	}
}

// End ends a record. A decoder skips the fields that remain in it.
func (c *Codec) End() {
	if c.decoding {
		c.seek(^uint64(0))
		c.Require(c.in.Byte() == endTag)
	} else {
		c.out = append(c.out, endTag)
	}
	c.last = 0
}

// begin writes or reads a field's tag, and reports whether the field's value follows.
func (c *Codec) begin(field int, valueType uint64, send bool) (present bool) {
	if field <= c.last {
		panic("wire: broken invariant: fields are walked in rising order")
	}
	tag := uint64(field)<<typeBits | valueType
	switch rest := c.in.rest; {
	case !c.decoding && send:
		present, c.out = true, binary.AppendUvarint(c.out, tag)
	case !c.decoding:
	case len(rest) > 0 && uint64(rest[0]) == tag && tag < 0x80: // the usual case, which seek would also handle
		present, c.in.rest = true, rest[1:]
	default:
		present = c.seek(uint64(field))
		c.Require(!present || c.in.Uvarint() == tag)
	}
	c.last = field
	return present
}

// seek skips the fields that come before a given field, and reports whether that field is next.
func (c *Codec) seek(field uint64) bool {
	for {
		tag, _ := binary.Uvarint(c.in.rest) // bad input gives endTag, and then End fails
		if next := tag >> typeBits; tag == endTag || next >= field {
			return next == field
		}
		c.Require(tag>>typeBits > uint64(c.last)) // a field that is repeated or out of order must not read as zero
		c.skipField()
	}
}

// skipField skips one field, with all that is nested in it.
func (c *Codec) skipField() {
	for depth := 0; !c.in.failed; {
		switch tag := c.in.Uvarint(); tag & typeMask {
		case varintType:
			c.in.Uvarint()
		case bytesType:
			c.in.Bytes()
		case recordType:
			depth++
		default:
			c.Require(tag == endTag)
			depth--
		}
		if depth <= 0 {
			return
		}
	}
}
