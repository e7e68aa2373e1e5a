// Package segment is the format of committed history.
//
// A segment holds consecutive first-time operations, each with its outcome and
// time. Its bytes depend on those alone, so they are the same on every replica,
// and any replica can serve or repair any part of another's.
//
//	segment: block... table
//	block:   32 records (fewer in the last), then a CRC-32C
//	table:   the offset of each block, and of the table itself, as 32-bit words
//	record:  tag, [time delta], id, body
//
// A position gives its block by division and the table gives the block's place,
// so nothing about a segment need be kept in memory but its [Span]. The table has
// no checksum of its own: a block's CRC starts from its first position, so a
// wrong offset yields a block that fails.
//
// Bytes an operation set both what a disk retains and how long a rebuild takes.
// So a record has no position, a time only where it changes, and its accounts'
// ordinals in place of their ids: 3 or 4 bytes for 16.
package segment

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

const (
	blockRecords  = 32
	checksumBytes = 4
	offsetBytes   = 4

	maxRecordBytes = 1 + binary.MaxVarintLen64 + ledger.MaxOpBytes
	maxBlockBytes  = blockRecords*maxRecordBytes + checksumBytes
)

// ErrDamaged reports bytes that are not the segment that they should be.
var ErrDamaged = errors.New("segment is damaged")

// A Span says what a segment holds.
type Span struct {
	First   ledger.Position
	Count   int
	Size    int64         // in bytes
	LastAge time.Duration // the log's age at its last record, which is not among its bytes
}

// End returns the position after the segment's last.
func (s Span) End() ledger.Position { return s.First + ledger.Position(s.Count) }

// Plausible reports whether a segment of this size could hold this many records.
func (s Span) Plausible() bool {
	return s.Count > 0 && s.Size < 1<<32 && int64(s.Count) <= s.Size/minRecordBytes
}

func (s Span) blocks() int { return (s.Count + blockRecords - 1) / blockRecords }

func (s Span) tableBytes() int64 { return int64(s.blocks()+1) * offsetBytes }

func (s Span) blockOf(p ledger.Position) int { return int((p - s.First) / blockRecords) }

func (s Span) firstIn(block int) ledger.Position {
	return s.First + ledger.Position(block)*blockRecords
}

// A Reader reads one segment, in memory or on disk.
type Reader interface {
	// Read appends the records from a position that the segment holds. It stops
	// after limit records, at the end of the segment, or at the end of a block
	// once it has read about maxBytes. Memos must not be changed.
	Read(records []Record, from ledger.Position, limit, maxBytes int) ([]Record, error)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(first ledger.Position, records []byte) uint32 {
	return crc32.Update(uint32(first)^uint32(first>>32), castagnoli, records)
}

// IDs returns the id of every record in a segment, in order.
func IDs(r Reader, span Span) ([][16]byte, error) {
	ids := make([][16]byte, 0, span.Count)
	err := Each(r, span, func(record *Record) error {
		ids = append(ids, record.Op.ID)
		return nil
	})
	return ids, err
}

// Each visits every record in a segment, in order.
func Each(r Reader, span Span, visit func(*Record) error) error {
	const batch = 8 * blockRecords // stays in the cache
	var records []Record
	for from := span.First; from < span.End(); from += ledger.Position(len(records)) {
		var err error
		if records, err = r.Read(records[:0], from, batch, batch*maxRecordBytes); err != nil {
			return err
		}
		for i := range records {
			if err := visit(&records[i]); err != nil {
				return err
			}
		}
	}
	return nil
}
