package recording

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A Recording is a recorded history, opened for reading. The calls, pages and statements
// stay on disk, and a [Decoder] reads them one [Block] at a time.
type Recording struct {
	Meta    Meta
	Journal JournalContents
	Traces  []*Trace

	files []*os.File
}

// Open opens the recording in dir. The caller must close the result.
func Open(dir string) (*Recording, error) {
	meta, err := readMeta(dir)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	r := &Recording{Meta: meta}
	for _, entry := range entries {
		name := entry.Name()
		if name != journalFile && !strings.HasSuffix(name, traceSuffix) {
			continue
		}
		if err := r.openFile(filepath.Join(dir, name)); err != nil {
			r.Close()
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return r, nil
}

func (r *Recording) openFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	r.files = append(r.files, file)
	if filepath.Base(path) == journalFile {
		r.Journal, err = readJournal(file, r.Meta.Replicas)
		return err
	}
	t, err := openTrace(file)
	if err == nil {
		r.Traces = append(r.Traces, t)
	}
	return err
}

// Close closes the recording's files.
func (r *Recording) Close() {
	for _, file := range r.files {
		_ = file.Close() // the file was only read
	}
}

// A Trace is a witness's file, opened for reading.
type Trace struct {
	Witness
	file   io.ReaderAt
	Blocks []Block
}

// A Block locates one independently decodable part of a trace.
type Block struct {
	Trace            *Trace
	offset           int64
	Length           int // of the payload, in bytes
	Kind             BlockKind
	Earliest, Latest int64 // the range of times in the block, by [Now]
}

// openTrace reads the headers of all the blocks in a file, and decodes the witness.
func openTrace(file io.ReaderAt) (*Trace, error) {
	t := &Trace{file: file}
	for offset := int64(0); ; {
		var header [headerBytes]byte
		if _, err := file.ReadAt(header[:], offset); err != nil {
			return nil, fmt.Errorf("its writer did not finish: %w", err)
		}
		b := Block{
			Trace:    t,
			offset:   offset,
			Length:   int(min(binary.LittleEndian.Uint32(header[4:]), maxBlockBytes)),
			Kind:     BlockKind(header[8]),
			Earliest: int64(binary.LittleEndian.Uint64(header[9:])),
			Latest:   int64(binary.LittleEndian.Uint64(header[17:])),
		}
		switch {
		case b.Kind < witnessBlock || b.Kind > endBlock || (offset == 0) != (b.Kind == witnessBlock):
			return nil, b.damaged()
		case b.Kind == witnessBlock || b.Kind == endBlock:
			payload, err := b.read(new([]byte))
			if err != nil || b.Kind == endBlock {
				return t, err
			}
			if err := json.Unmarshal(payload, &t.Witness); err != nil {
				return nil, err
			}
		default:
			t.Blocks = append(t.Blocks, b)
		}
		offset += int64(headerBytes + b.Length)
	}
}

func (b Block) damaged() error {
	return fmt.Errorf("the trace %q is damaged at byte %d", b.Trace.Name, b.offset)
}

// read verifies the block's checksum and returns its payload, using space as the buffer.
func (b Block) read(space *[]byte) ([]byte, error) {
	data := slices.Grow((*space)[:0], headerBytes+b.Length)[:headerBytes+b.Length]
	*space = data
	if _, err := b.Trace.file.ReadAt(data, b.offset); err != nil {
		return nil, errors.Join(b.damaged(), err)
	}
	if binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoli) {
		return nil, b.damaged()
	}
	return data[headerBytes:], nil
}

// A Decoder decodes blocks, and reuses its buffers. An item that it passes to a visit function is
// valid only until that function returns. The zero Decoder is ready to use.
type Decoder struct {
	space     []byte
	call      Call
	page      Page
	statement Statement
}

// Calls visits each call in a [CallsBlock].
func (d *Decoder) Calls(b Block, visit func(*Call)) error {
	var previous Call
	return decode(d, b, &d.call, func(r *wire.Reader, c *Call) { readCall(r, c, &previous) }, visit)
}

// Pages visits each page in a [PagesBlock].
func (d *Decoder) Pages(b Block, visit func(*Page)) error {
	return decode(d, b, &d.page, readPage, visit)
}

// Statements visits each statement in a [StatementsBlock].
func (d *Decoder) Statements(b Block, visit func(*Statement)) error {
	return decode(d, b, &d.statement, readStatement, visit)
}

func decode[T any](d *Decoder, b Block, item *T, read func(*wire.Reader, *T), visit func(*T)) error {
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
