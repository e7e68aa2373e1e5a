package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// An entry already carries its length and its checksum. A frame adds only what ties the entry to
// one offset in a file with one number:
//
//	tag    8 bytes, computed from the file's number
//	check  8 bytes, computed from that number, the frame's offset and the entry's hash
//	entry  as on the wire, then zeros up to a multiple of 16 bytes
//
// Recovery finds frames by searching for the tag. So it skips padding, old frames and corruption in
// the same way, and a corrupt length cannot hide the next frame. The alignment keeps a tag and its
// check in one sector, so a torn write cannot put a new tag in front of an old check.
const (
	frameHeaderBytes = 16
	frameAlignment   = 16
)

func frameBytes(entryBytes int) int {
	return (frameHeaderBytes + entryBytes + frameAlignment - 1) &^ (frameAlignment - 1)
}

// mix is a bijection that scatters its input (the finalizer of SplitMix64).
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// unmix is the inverse of mix.
func unmix(x uint64) uint64 {
	x = (x ^ x>>31 ^ x>>62) * 0x319642b2d24d8ec3
	x = (x ^ x>>27 ^ x>>54) * 0x96de1b173f119089
	return x ^ x>>30 ^ x>>60
}

// tag returns the marker that starts each frame in the file with this number. Its first byte is not
// zero, so a search passes over zeros at full speed.
func tag(number uint64) uint64 { return mix(number)<<8 | 0xd7 }

// frameCheck returns the value that binds an entry to its file and offset.
func frameCheck(number uint64, offset int64, hash vsr.Hash) uint64 {
	return mix(mix(number)+uint64(offset)) ^ binary.LittleEndian.Uint64(hash[:])
}

// putFrame writes the frame that belongs at this offset, and returns its size.
func putFrame(b []byte, number uint64, offset int64, e *vsr.Entry) int {
	b = b[:frameBytes(len(e.Encoded()))]
	binary.LittleEndian.PutUint64(b, tag(number))
	binary.LittleEndian.PutUint64(b[8:], frameCheck(number, offset, e.Hash))
	n := copy(b[frameHeaderBytes:], e.Encoded())
	clear(b[frameHeaderBytes+n:])
	return len(b)
}

// A frame is an entry, and where in its file the frame begins.
type frame struct {
	offset int64
	entry  *vsr.Entry
}

// frames yields each intact frame in a file's contents, and skips everything else. The entries
// alias data. At an intact frame that this release cannot decode, it yields an error and ends.
func frames(data []byte, number uint64) iter.Seq2[frame, error] {
	return func(yield func(frame, error) bool) {
		pattern := binary.LittleEndian.AppendUint64(nil, tag(number))
		for at := 0; at < len(data); {
			skip := bytes.Index(data[at:], pattern)
			at += skip
			if skip < 0 || len(data)-at < frameHeaderBytes+len(vsr.Hash{}) {
				return
			}
			// Verify the check before decoding. Without it, these bytes may be part of a client's
			// memo.
			encoded := data[at+frameHeaderBytes:]
			if binary.LittleEndian.Uint64(data[at+8:]) != frameCheck(number, int64(at), vsr.Hash(encoded)) {
				at++
				continue
			}
			e, _, err := vsr.DecodeEntry(encoded)
			if errors.Is(err, vsr.ErrBadEntry) {
				at++
				continue
			}
			if !yield(frame{int64(at), e}, err) || err != nil {
				return
			}
			at += frameBytes(len(e.Encoded()))
		}
	}
}
