// Package generated gives the lab a history that is far larger than its disk. The history's segments are a pure
// function of a seed, so they are computed whenever they are read, and never stored.
//
// Start reading at [History], which computes the bytes. [Build] adds such a history to a data directory, and [FS]
// serves it to a replica. journal/generated-history.md says what a run on it does and does not show.
package generated

import (
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

const offsetBytes = 4 // of an entry in a segment's table of blocks

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A History is the segments that hold a script's [recording.Filler]. All their blocks have one size, so
// any range of a segment can be computed without the bytes before that range.
type History struct {
	Shape      recording.Shape
	Time       int64 // of every record, in Unix nanoseconds
	BlockBytes int64
	Blocks     int64 // in each segment
	Segments   []Segment

	script *recording.Script
}

// A Segment has what takes a pass over a whole segment to compute.
type Segment struct {
	Ref       blob.Ref
	Checksums []uint32 // the CRC-32C of each chunk
}

// newHistory lays out at least totalBytes of history, and sets the length of the shape's filler to match.
func newHistory(shape recording.Shape, time, segmentBytes, totalBytes int64) *History {
	shape.Filler.Count = segment.BlockRecords // enough to measure a block
	h := &History{Shape: shape, Time: time, script: recording.NewScript(shape)}
	h.BlockBytes = int64(len(h.appendBlock(nil, shape.Filler.First, new(recording.Op))))
	h.Blocks = (segmentBytes + h.BlockBytes - 1) / h.BlockBytes
	h.Segments = make([]Segment, max(totalBytes, 0)/h.segmentBytes()+1)
	h.Shape.Filler.Count = uint64(len(h.Segments)) * h.SegmentRecords()
	h.script = recording.NewScript(h.Shape)
	return h
}

// SegmentRecords returns the number of records in each segment.
func (h *History) SegmentRecords() uint64 { return uint64(h.Blocks) * segment.BlockRecords }

// Bytes returns the size of all the segments.
func (h *History) Bytes() int64 { return int64(len(h.Segments)) * h.segmentBytes() }

func (h *History) segmentBytes() int64 { return h.Blocks*h.BlockBytes + (h.Blocks+1)*offsetBytes }

// firstOperation returns the script's number for a segment's first record. Operation n has position n+1.
func (h *History) firstOperation(number int) uint64 {
	return h.Shape.Filler.First + uint64(number)*h.SegmentRecords()
}

// scratch is the working memory of one read.
type scratch struct {
	op    recording.Op
	block []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// read fills p with a range that lies within a segment.
func (h *History) read(number int, p []byte, offset int64) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	for len(p) > 0 {
		var piece []byte
		if inTable := offset - h.Blocks*h.BlockBytes; inTable >= 0 {
			s.block = binary.LittleEndian.AppendUint32(s.block[:0], uint32(inTable/offsetBytes*h.BlockBytes))
			piece = s.block[inTable%offsetBytes:]
		} else {
			s.block = h.appendBlock(s.block[:0], h.firstOperation(number)+uint64(offset/h.BlockBytes)*segment.BlockRecords, &s.op)
			piece = s.block[offset%h.BlockBytes:]
		}
		done := copy(p, piece)
		p, offset = p[done:], offset+int64(done)
	}
}

// appendBlock appends the block that begins with an operation to an empty slice.
func (h *History) appendBlock(block []byte, first uint64, from *recording.Op) []byte {
	var encoder ledger.RecordEncoder
	for n := first; n < first+segment.BlockRecords; n++ {
		h.script.Operation(n, recording.Original, from)
		terms := h.script.Terms(n, recording.Original)
		op := ledger.Op{Kind: ledger.Transfer, ID: from.ID, Amount: from.Amount, Memo: from.Memo}
		parties := ledger.Parties{Debit: ledger.Ordinal(terms.Debit + 1), Credit: ledger.Ordinal(terms.Credit + 1)}
		block = encoder.Append(block, &op, &ledger.Verdict{Outcome: ledger.Applied, Parties: parties, Time: h.Time})
	}
	position := first + 1
	return binary.LittleEndian.AppendUint32(block, crc32.Update(uint32(position)^uint32(position>>32), castagnoli, block))
}
