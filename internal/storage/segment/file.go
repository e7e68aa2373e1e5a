package segment

import (
	"encoding/binary"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A File is a sealed segment on disk. Every read verifies the bytes that it uses.
type File struct {
	Span
	// Fetch returns a range of the segment, which is within its size.
	Fetch func(offset int64, length int) ([]byte, error)
}

// FileOf reads a segment that has been loaded whole.
func FileOf(span Span, data []byte) File {
	return File{Span: span, Fetch: func(offset int64, length int) ([]byte, error) {
		if int64(len(data)) != span.Size {
			return nil, ErrDamaged
		}
		return data[offset:][:length], nil
	}}
}

// Read implements [Reader]. It fetches twice: a few words of the table, and then
// the blocks.
func (f File) Read(from order.Position, limit, maxBytes int, decode Decoder) error {
	to := min(f.End(), from+order.Position(limit))
	first := f.blockOf(from)
	count := min(f.blockOf(to-1)-first, maxBytes/(BlockRecords*MinRecordBytes)) + 1
	offsets, err := f.offsets(first, count, maxBytes)
	if err != nil {
		return err
	}
	data, err := f.Fetch(offsets[0], int(offsets[len(offsets)-1]-offsets[0]))
	if err != nil {
		return err
	}
	for i := range len(offsets) - 1 {
		size := offsets[i+1] - offsets[i] - checksumBytes
		if checksum(f.firstIn(first+i), data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
			return ErrDamaged
		}
		if _, ok := decode(f.wanted(first+i, data[:size], binary.LittleEndian.Uint32(data[size:]), from, to)); !ok {
			// The block has passed its checksum, so a copy from a peer would be no different.
			return fmt.Errorf("the records from position %d on: %w", f.firstIn(first+i), wire.ErrUnknownFormat)
		}
		data = data[size+checksumBytes:]
	}
	return nil
}

// TableRange returns where the table says where a position's block is.
func (s Span) TableRange(p order.Position) (offset int64, length int) {
	return s.Size - s.tableBytes() + int64(s.blockOf(p))*offsetBytes, 2 * offsetBytes
}

// BlockRange reads from the table where a position's block is.
func (f File) BlockRange(p order.Position) (offset int64, length int, err error) {
	offsets, err := f.offsets(f.blockOf(p), 1, 0)
	if err != nil {
		return 0, 0, err
	}
	return offsets[0], int(offsets[1] - offsets[0]), nil
}

// offsets reads from the table where up to count blocks begin and end. It stops early after about
// maxBytes of blocks, but always includes the first block.
func (f File) offsets(first, count, maxBytes int) ([]int64, error) {
	tableAt := f.Size - f.tableBytes()
	words, err := f.Fetch(tableAt+int64(first)*offsetBytes, (count+1)*offsetBytes)
	if err != nil {
		return nil, err
	}
	offsets := append(make([]int64, 0, count+1), int64(binary.LittleEndian.Uint32(words)))
	for i := 0; i < count && offsets[i]-offsets[0] <= int64(maxBytes); i++ {
		end := int64(binary.LittleEndian.Uint32(words[(i+1)*offsetBytes:]))
		if size := end - offsets[i]; size < MinRecordBytes+checksumBytes || size > int64(maxBlockBytes) || end > tableAt {
			return nil, ErrDamaged
		}
		offsets = append(offsets, end)
	}
	return offsets, nil
}
