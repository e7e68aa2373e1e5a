package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// Scan visits the blocks of a segment that is read once, from its start. It checks
// each first, and needs neither the table nor memory for the whole. The records
// have no positions, and last only as long as the visit.
//
// Scan finds a block's checksum by decoding the block. So it reports a record in an
// unknown format as [ErrDamaged] too. A [File] can tell the two apart.
func Scan(r io.Reader, span Span, visit func(block []Record) error) error {
	window := int(min(span.Size, int64(maxBlockBytes)))
	in, records := bufio.NewReaderSize(r, 8*window), make([]Record, min(blockRecords, span.Count))
	for done := 0; done < span.Count; done += len(records) {
		block, err := in.Peek(window)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		records = records[:min(blockRecords, span.Count-done)]
		rest, ok := block, true
		var c coder
		for i := 0; i < len(records) && ok; i++ {
			rest, ok = c.decode(rest, &records[i])
		}
		first, size := span.First+ledger.Position(done), len(block)-len(rest)
		if len(rest) < checksumBytes || !ok || checksum(first, block[:size]) != binary.LittleEndian.Uint32(rest) {
			return ErrDamaged
		}
		if err := visit(records); err != nil {
			return err
		}
		if _, err := in.Discard(size + checksumBytes); err != nil {
			return err
		}
	}
	return nil
}

// ScanIDs is [Scan] for the ids alone.
func ScanIDs(r io.Reader, span Span, visit func(ids [][16]byte)) error {
	var ids [blockRecords][16]byte
	return Scan(r, span, func(block []Record) error {
		for i := range block {
			ids[i] = block[i].Op.ID
		}
		visit(ids[:len(block)])
		return nil
	})
}
