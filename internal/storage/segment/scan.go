package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// ScanIDs is [IDs] for a segment that is read once, from its start. It checks every
// block, and needs neither the table nor memory for the whole.
func ScanIDs(r io.Reader, span Span) ([][16]byte, error) {
	window := int(min(span.Size, int64(maxBlockBytes)))
	in, ids := bufio.NewReaderSize(r, 8*window), make([][16]byte, 0, span.Count)
	var record Record
	for len(ids) < span.Count {
		block, err := in.Peek(window)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		first, rest, ok := span.First+ledger.Position(len(ids)), block, true
		var c coder
		for n := min(blockRecords, span.Count-len(ids)); n > 0 && ok; n-- {
			rest, ok = c.decode(rest, &record)
			ids = append(ids, record.Op.ID)
		}
		size := len(block) - len(rest)
		if len(rest) < checksumBytes || !ok || checksum(first, block[:size]) != binary.LittleEndian.Uint32(rest) {
			return nil, ErrDamaged
		}
		if _, err := in.Discard(size + checksumBytes); err != nil {
			return nil, err
		}
	}
	return ids, nil
}
