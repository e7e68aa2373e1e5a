// Package segment is the file format of history.
//
// A segment holds consecutive records. Its bytes depend on those records alone, so they are the
// same on every replica, and any replica can serve or repair any part of another's segment.
//
//	segment: block... table
//	block:   32 records (fewer in the last block), then a CRC-32C
//	table:   the offset of each block, and of the table itself, as 32-bit words
//
// This package does not interpret records, and stores neither their lengths nor their positions.
// The caller encodes each record for a [Builder], and gives a [Decoder] to read a block. A record's
// encoding may depend on earlier records of its block, but never on another block.
//
// Dividing a position by 32 gives its block, and the table gives the block's offset. So a reader
// needs nothing in memory but the segment's [Span]. The table has no checksum of its own: a block's
// CRC is seeded with the block's first position, so a wrong offset yields a block that fails.
package segment

import (
	"errors"
	"hash/crc32"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

const (
	// BlockRecords is the number of records in every block but a segment's last.
	BlockRecords = 32
	// MinRecordBytes and MaxRecordBytes bound the size of an encoded record. No buffer is sized by the maximum.
	MinRecordBytes = 20
	MaxRecordBytes = 1 << 16

	checksumBytes = 4
	offsetBytes   = 4
	maxBlockBytes = BlockRecords*MaxRecordBytes + checksumBytes
)

// ErrDamaged reports bytes that fail a checksum, or do not have the layout of a segment.
var ErrDamaged = errors.New("segment is damaged")

// A Span describes a segment: which positions it holds, and how large it is.
type Span struct {
	First   order.Position // of the first record
	Count   int            // of records
	Size    int64          // in bytes
	LastAge time.Duration  // the log's age at its last record, which the segment itself does not store
}

// End returns the position after the segment's last.
func (s Span) End() order.Position { return s.First + order.Position(s.Count) }

// Plausible reports whether a segment of this size could hold this many records.
func (s Span) Plausible() bool {
	return s.Count > 0 && s.Size < 1<<32 && int64(s.Count) <= s.Size/MinRecordBytes
}

func (s Span) blocks() int { return (s.Count + BlockRecords - 1) / BlockRecords }

func (s Span) tableBytes() int64 { return int64(s.blocks()+1) * offsetBytes }

func (s Span) blockOf(p order.Position) int { return int((p - s.First) / BlockRecords) }

func (s Span) firstIn(block int) order.Position {
	return s.First + order.Position(block)*BlockRecords
}

// A Block is a request to decode some consecutive records of one block.
type Block struct {
	Data  []byte         // starts with the block's first record, and may go on past the block's end
	First order.Position // of the block's first record
	Skip  int            // how many records precede the wanted ones
	Count int            // how many records are wanted

	size int    // of the block's records in Data, if a [Reader] has given the block
	sum  uint32 // their stored checksum
}

// Intact reports whether a block from a [Reader] matches its checksum. The reader has checked that,
// so a decoder calls Intact only to learn that no bit has flipped since.
func (b *Block) Intact() bool { return checksum(b.First, b.Data[:b.size]) == b.sum }

// wanted returns the request for the records of a block that lie in [from, to).
func (s Span) wanted(block int, data []byte, sum uint32, from, to order.Position) Block {
	first := s.firstIn(block)
	from, to = max(from, first), min(to, first+BlockRecords)
	return Block{Data: data, First: first, Skip: int(from - first), Count: int(to - from), size: len(data), sum: sum}
}

// A Decoder decodes the wanted records of a block, and keeps them for its caller. It returns the
// bytes after the last wanted record, or false if a record is malformed.
type Decoder func(Block) (rest []byte, ok bool)

// An IDDecoder fills ids with the ids of the first len(ids) records in a block's data. Its
// results are those of a [Decoder].
type IDDecoder func(ids [][16]byte, data []byte) (rest []byte, ok bool)

// A Reader reads one segment, in memory or on disk.
type Reader interface {
	// Read verifies the blocks from a position that the segment holds, and passes each to
	// decode. It stops after limit records, at the end of the segment, or at the end of a block
	// once it has read about maxBytes. A block's data may be kept, but must not be changed.
	Read(from order.Position, limit, maxBytes int, decode Decoder) error
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(first order.Position, records []byte) uint32 {
	opcount.Checksummed(records)
	return crc32.Update(uint32(first)^uint32(first>>32), castagnoli, records)
}

// BatchRecords is how many records to read at once when reading a whole segment. That many stay
// in the processor's cache.
const BatchRecords = 8 * BlockRecords

// IDs returns the id of every record in a segment, in order.
func IDs(r Reader, span Span, decodeIDs IDDecoder) ([][16]byte, error) {
	ids, done := make([][16]byte, span.Count), 0
	decode := func(b Block) ([]byte, bool) {
		at := int(b.First - span.First)
		done = at + b.Count
		return decodeIDs(ids[at:done], b.Data)
	}
	for done < span.Count {
		start := done
		if err := r.Read(span.First+order.Position(start), BatchRecords, BatchRecords*MaxRecordBytes, decode); err != nil {
			return ids[:start], err
		}
	}
	return ids, nil
}
