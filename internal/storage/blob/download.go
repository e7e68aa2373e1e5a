package blob

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Download is a blob whose name is known and whose chunks arrive in any
// order. It is for one goroutine at a time, and must end with Commit or Close.
// A blob may have only one Download open.
//
// It keeps no record of which chunks have arrived. Whoever opens it again hashes
// what is there, which is right after any crash and costs no sync on the way.
type Download struct {
	store   *Store
	ref     Ref
	table   Table
	file    vfs.File // nil once ended
	present []bool
	missing int
	buffer  []byte // aligned
}

// Download starts or resumes a copy. It begins with every sound chunk that an
// earlier Download, or a damaged copy of the blob, has left on this disk. A
// wrong table is [ErrDamaged].
func (s *Store) Download(ref Ref, table Table) (*Download, error) {
	if !table.Describes(ref) {
		return nil, fmt.Errorf("table of %v: %w", ref, ErrDamaged)
	}
	d := &Download{store: s, ref: ref, table: table, present: make([]bool, ref.Chunks()), missing: ref.Chunks()}
	mode := vfs.Cached
	if d.direct() {
		mode = vfs.Direct
	}
	var err error
	resumed := true
	d.file, err = s.create(d.path(), func() (vfs.File, error) {
		file, err := s.fs.Open(d.path(), mode)
		if errors.Is(err, iofs.ErrNotExist) {
			resumed = false
			return s.fs.Create(d.path(), mode)
		}
		return file, err
	})
	if err != nil {
		return nil, err
	}
	if err := d.prepare(resumed); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Download) path() string { return d.ref.Path() + partialSuffix }

// direct reports whether every chunk starts on a block.
func (d *Download) direct() bool { return d.ref.ChunkBytes%vfs.BlockSize == 0 }

func (d *Download) prepare(resumed bool) error {
	if err := d.file.Truncate(d.ref.tableOffset() + int64(padded(len(d.table)))); err != nil {
		return err
	}
	if resumed {
		if err := d.scanIntactChunks(d.file, func(i int, _ []byte) error { d.markPresent(i); return nil }); err != nil {
			return err
		}
	}
	if d.store.state(d.ref) == absent {
		return nil
	}
	err := d.store.read(d.ref, vfs.Direct, func(r *reader) error { return d.scanIntactChunks(r.file, d.writeChunk) })
	if errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}

// salvage passes found each missing chunk that is sound in file.
func (d *Download) scanIntactChunks(file vfs.File, found func(i int, chunk []byte) error) error {
	for _, i := range d.Missing() {
		chunk, err := readChunk(file, d.ref, d.table, i)
		if err == nil {
			err = found(i, chunk)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

// Missing lists the chunks that have not arrived, in order.
func (d *Download) Missing() []int {
	missing := make([]int, 0, d.missing)
	for i, present := range d.present {
		if !present {
			missing = append(missing, i)
		}
	}
	return missing
}

// Complete reports whether every chunk has arrived.
func (d *Download) Complete() bool { return d.missing == 0 }

// A Chunk is one that has been verified.
type Chunk struct {
	number int
	data   []byte
}

// Verify checks data against the hash of chunk i. A wrong one is [ErrDamaged]. Unlike
// the other methods, it may be called at any time and from any goroutine.
func (d *Download) Verify(i int, data []byte) (Chunk, error) {
	if i < 0 || i >= d.ref.Chunks() || !d.table.verifies(i, data) {
		return Chunk{}, fmt.Errorf("chunk %d of %v: %w", i, d.ref, ErrDamaged)
	}
	return Chunk{i, data}, nil
}

// Write stores a chunk that this Download has verified.
func (d *Download) Write(c Chunk) error {
	if d.present[c.number] {
		return nil
	}
	return d.writeChunk(c.number, c.data)
}

func (d *Download) writeChunk(i int, chunk []byte) error {
	offset, _ := d.ref.Chunk(i)
	if d.direct() {
		chunk = d.blocks(chunk)
	}
	if _, err := d.file.WriteAt(chunk, offset); err != nil {
		return err
	}
	d.markPresent(i)
	return nil
}

func (d *Download) markPresent(i int) { d.present[i], d.missing = true, d.missing-1 }

// blocks returns b, aligned and padded, in a buffer that the next call reuses.
func (d *Download) blocks(b []byte) []byte {
	n := padded(len(b))
	if len(d.buffer) < n {
		d.buffer = vfs.Aligned(n)
	}
	clear(d.buffer[copy(d.buffer, b):n])
	return d.buffer[:n]
}

// Commit makes a complete blob durable, in place of any damaged copy.
func (d *Download) Commit() error {
	defer d.Close()
	if !d.Complete() {
		panic("blob: commit of an incomplete download")
	}
	if len(d.table) > 0 {
		if _, err := d.file.WriteAt(d.blocks(d.table), d.ref.tableOffset()); err != nil {
			return err
		}
	}
	file := d.file
	d.file = nil
	return d.store.publish(file, d.path(), d.ref)
}

// Close leaves what has arrived for a later Download, or for collection. After
// Commit it does nothing.
func (d *Download) Close() {
	if d.file == nil {
		return
	}
	_ = d.file.Close() // whoever resumes verifies every chunk
	d.store.release(d.path())
	d.file = nil
}
