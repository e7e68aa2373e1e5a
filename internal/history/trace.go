package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A trace is a witness's file, opened for reading.
type trace struct {
	Witness
	file   io.ReaderAt
	blocks []block
}

// A block is where to find a piece of a trace.
type block struct {
	trace            *trace
	offset           int64
	length           int
	kind             blockKind
	earliest, latest int64
}

// openTrace lists a file's blocks, and reads only the first.
func openTrace(file io.ReaderAt) (*trace, error) {
	t := &trace{file: file}
	for offset := int64(0); ; {
		var header [headerBytes]byte
		if _, err := file.ReadAt(header[:], offset); err != nil {
			return nil, fmt.Errorf("its writer did not finish: %w", err)
		}
		b := block{
			trace:    t,
			offset:   offset,
			length:   int(min(binary.LittleEndian.Uint32(header[4:]), maxBlockBytes)),
			kind:     blockKind(header[8]),
			earliest: int64(binary.LittleEndian.Uint64(header[9:])),
			latest:   int64(binary.LittleEndian.Uint64(header[17:])),
		}
		switch {
		case b.kind < witnessBlock || b.kind > endBlock || (offset == 0) != (b.kind == witnessBlock):
			return nil, b.damaged()
		case b.kind == witnessBlock || b.kind == endBlock:
			payload, err := b.read(new([]byte))
			if err != nil || b.kind == endBlock {
				return t, err
			}
			if err := json.Unmarshal(payload, &t.Witness); err != nil {
				return nil, err
			}
		default:
			t.blocks = append(t.blocks, b)
		}
		offset += int64(headerBytes + b.length)
	}
}

func (b block) damaged() error {
	return fmt.Errorf("the trace %q is damaged at byte %d", b.trace.Name, b.offset)
}

// read returns the block's verified payload, held in space.
func (b block) read(space *[]byte) ([]byte, error) {
	data := slices.Grow((*space)[:0], headerBytes+b.length)[:headerBytes+b.length]
	*space = data
	if _, err := b.trace.file.ReadAt(data, b.offset); err != nil {
		return nil, errors.Join(b.damaged(), err)
	}
	if binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoli) {
		return nil, b.damaged()
	}
	return data[headerBytes:], nil
}

// A decoder walks through blocks, reusing its space. What it hands out is valid
// until the visit returns.
type decoder struct {
	space     []byte
	call      Call
	page      Page
	statement Statement
}

func (d *decoder) calls(b block, visit func(*Call)) error {
	var previous Call
	return decode(d, b, &d.call, func(r *wire.Reader, c *Call) { readCall(r, c, &previous) }, visit)
}

func (d *decoder) pages(b block, visit func(*Page)) error {
	return decode(d, b, &d.page, readPage, visit)
}

func (d *decoder) statements(b block, visit func(*Statement)) error {
	return decode(d, b, &d.statement, readStatement, visit)
}

func decode[T any](d *decoder, b block, item *T, read func(*wire.Reader, *T), visit func(*T)) error {
	payload, err := b.read(&d.space)
	if err != nil {
		return err
	}
	for r := wire.NewReader(payload); r.Len() > 0; visit(item) {
		read(r, item)
		if r.Err() != nil {
			return b.damaged()
		}
	}
	return nil
}
