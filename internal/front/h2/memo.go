package h2

import (
	"encoding/binary"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http2/hpack"
)

// The server allows no header table, so a gRPC library sends the same header block with every call, but for the timeout.
// This file memoizes the library's decoding of such blocks, in one direct-mapped cache for all connections.
// A call then touches neither its connection's framer nor its decoder, which in a crowd are never in the processor's cache.

const (
	memoSlots = 1024
	// replaceOneIn is the inverse of the chance that a miss evicts a memo. Blocks that never recur then cost and displace little.
	replaceOneIn = 16
	staticFields = 61 // in HPACK's static table
	timeoutField = "grpc-timeout"
)

var (
	memos    [memoSlots]atomic.Pointer[memo]
	memoSeed = maphash.MakeSeed()

	timeoutNameInHuffman = string(hpack.AppendHuffmanString(nil, timeoutField))
)

// A memo is a header block that the library has accepted, and its fields. It is immutable.
type memo struct {
	before, after string  // as in [splitBlock]
	fields        []Field // without the timeout
	hasTimeout    bool
}

// A splitBlock is a header block that neither reads nor changes the dynamic table, and has no field that is marked as secret.
type splitBlock struct {
	before, after []byte // what surrounds the timeout's value; after is empty if there is no timeout
	timeout       string // decoded, or empty
}

// split finds the timeout in a header block. It returns false if the block may not be memoized.
func split(block []byte) (s splitBlock, ok bool) {
	s.before = block
	for rest := block; len(rest) > 0; {
		var name []byte
		var index uint64
		switch first := rest[0]; {
		case first&0x80 != 0: // an indexed field
			index, rest = readInteger(rest, 0x7f)
			if index > staticFields {
				return s, false
			}
			continue
		case first&0xf0 != 0: // anything but a literal without indexing
			return s, false
		case first == 0:
			name, rest = readString(rest[1:])
		default:
			index, rest = readInteger(rest, 0x0f)
		}
		value, after := readString(rest)
		if value == nil || index > staticFields {
			return s, false
		}
		if isTimeout(name) {
			if s.timeout != "" {
				return s, false
			}
			s = splitBlock{before: block[:len(block)-len(rest)], after: after, timeout: decodeTimeout(value)}
			if s.timeout == "" {
				return s, false
			}
		}
		rest = after
	}
	return s, true
}

// readInteger reads HPACK's integer from the bits of mask on. The result is huge if the integer is malformed.
func readInteger(b []byte, mask byte) (n uint64, rest []byte) {
	if b[0]&mask != mask {
		return uint64(b[0] & mask), b[1:]
	}
	more, size := binary.Uvarint(b[1:])
	if size <= 0 || more > frameBytes {
		return 1 << 32, nil
	}
	return uint64(mask) + more, b[1+size:]
}

// readString returns the encoded string at the front of b, with its length. It returns nil if that is cut short.
func readString(b []byte) (encoded, rest []byte) {
	if len(b) == 0 {
		return nil, nil
	}
	length, rest := readInteger(b, 0x7f)
	if length > uint64(len(rest)) {
		return nil, nil
	}
	return b[:len(b)-len(rest)+int(length)], rest[length:]
}

func isTimeout(name []byte) bool {
	return len(name) > 0 && (name[0] < 0x80 && string(name[1:]) == timeoutField || name[0] >= 0x80 && string(name[1:]) == timeoutNameInHuffman)
}

// decodeTimeout returns "" unless an encoded string is short, and has only the characters of a timeout.
func decodeTimeout(encoded []byte) (text string) {
	switch {
	case len(encoded) > 16:
	case encoded[0] < 0x80:
		text = string(encoded[1:])
	default:
		text, _ = hpack.HuffmanDecodeToString(encoded[1:]) // empty on failure
	}
	if strings.TrimLeft(text, "0123456789HMSmun") != "" {
		return ""
	}
	return text
}

func (s *splitBlock) slot() *atomic.Pointer[memo] {
	return &memos[(maphash.Bytes(memoSeed, s.before)+3*maphash.Bytes(memoSeed, s.after))%memoSlots]
}

// recall returns the block's memo, or nil.
func (s *splitBlock) recall() *memo {
	m := s.slot().Load()
	if m == nil || m.before != string(s.before) || m.after != string(s.after) || m.hasTimeout != (s.timeout != "") {
		return nil
	}
	return m
}

// learn may memoize the fields that the library has decoded from the whole block.
func (s *splitBlock) learn(fields []Field) {
	slot := s.slot()
	if slot.Load() != nil && rand.N(replaceOneIn) != 0 { //nolint:gosec // no secret
		return
	}
	m := &memo{before: string(s.before), after: string(s.after), hasTimeout: s.timeout != ""}
	m.fields = slices.DeleteFunc(slices.Clone(fields), func(f Field) bool { return f.Name == timeoutField })
	if len(m.fields) == len(fields) || m.hasTimeout && len(m.fields) == len(fields)-1 {
		slot.Store(m)
	}
}
