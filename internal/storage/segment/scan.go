package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

// scanWindowBytes is how much a scan looks ahead at first. That holds a block of records of about 1 KiB.
const scanWindowBytes = 36 << 10

// Scan reads a segment as a stream, from its start. It needs neither the table nor memory for the
// whole segment. For each block it calls decode, verifies the checksum, and then calls verified.
// The decoded records must not be used before verified is called, and the block's data is valid
// only until verified returns. Scan may decode a large block several times, each time with more
// data, so decode must replace its earlier result.
//
// Scan finds a block's checksum by decoding the block. So it reports a record in an unknown
// format as [ErrDamaged] too. A [File] can tell the two apart.
func Scan(r io.Reader, span Span, decode Decoder, verified func() error) error {
	window, maxWindow := int(min(span.Size, scanWindowBytes)), int(min(span.Size, int64(maxBlockBytes)))
	in := bufio.NewReaderSize(r, int(min(span.Size, 8*int64(window))))
	for done := 0; done < span.Count; {
		block, err := in.Peek(window)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		first := span.First + order.Position(done)
		rest, ok := decode(Block{Data: block, First: first, Count: min(BlockRecords, span.Count-done)})
		if !ok || len(rest) < checksumBytes {
			if len(block) < window || window == maxWindow {
				return ErrDamaged
			}
			window = min(4*window, maxWindow)
			in = bufio.NewReaderSize(in, 2*window)
			continue
		}
		size := len(block) - len(rest)
		if checksum(first, block[:size]) != binary.LittleEndian.Uint32(rest) {
			return ErrDamaged
		}
		if err := verified(); err != nil {
			return err
		}
		if _, err := in.Discard(size + checksumBytes); err != nil {
			return err
		}
		done += BlockRecords
	}
	return nil
}

// visitIDs is how many ids [ScanIDs] gathers for one call of visit.
const visitIDs = 32 * BlockRecords

// ScanIDs is [Scan] for the ids alone. It passes visit the ids of a few verified blocks at a time.
func ScanIDs(r io.Reader, span Span, decodeIDs IDDecoder, visit func(ids [][16]byte)) error {
	ids := make([][16]byte, min(span.Count, visitIDs))
	gathered, decoded, left := 0, 0, span.Count
	decode := func(b Block) ([]byte, bool) {
		decoded = b.Count
		return decodeIDs(ids[gathered:][:decoded], b.Data)
	}
	return Scan(r, span, decode, func() error {
		gathered, left = gathered+decoded, left-decoded
		if gathered == len(ids) || left == 0 {
			visit(ids[:gathered])
			gathered = 0
		}
		return nil
	})
}
