package blob

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Download is a resumable copy of a blob whose Ref is known, and whose chunks arrive in any
// order. It allows one caller at a time, except that different chunks may be written at once, and that
// a Write may race with Close. That Write may then fail. A Download must end with Commit or Close. A blob may have only one open Download.
//
// Progress is not recorded on disk. A resumed Download hashes the partial file to find the chunks
// that are there. That is correct after any crash, and needs no sync before Commit.
type Download struct {
	store   *Store
	ref     Ref
	table   Table
	file    vfs.File // the partial file
	ended   bool     // by Commit or Close
	present []bool   // for each chunk, whether the file holds it
}

// Download starts or resumes a copy. It reuses every intact chunk that this disk has from an
// earlier Download, or from a damaged copy of the blob. It returns [ErrDamaged] if the table does
// not match ref.
func (s *Store) Download(ref Ref, table Table) (*Download, error) {
	if !table.Describes(ref) {
		return nil, fmt.Errorf("table of %v: %w", ref, ErrDamaged)
	}
	d := &Download{store: s, ref: ref, table: table, present: make([]bool, ref.Chunks())}
	mode := vfs.Cached
	if d.direct() {
		mode = vfs.Direct
	}
	var err error
	resumed := true
	d.file, err = s.create(d.path(), func() (vfs.File, error) {
		file, err := s.fs.Open(d.path(), mode|vfs.Recovering)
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

// direct reports whether every chunk starts on a block boundary, as direct I/O requires.
func (d *Download) direct() bool { return d.ref.ChunkBytes%vfs.BlockSize == 0 }

// prepare sizes the partial file, and finds the chunks that need not be fetched.
func (d *Download) prepare(resumed bool) error {
	if err := d.file.Truncate(d.ref.tableOffset() + int64(padded(len(d.table)))); err != nil {
		return err
	}
	if resumed {
		if err := d.scanIntactChunks(d.file, func(i int, _ []byte) error { d.present[i] = true; return nil }); err != nil {
			return err
		}
	}
	err := d.store.read(d.ref, vfs.Direct, func(r *reader) error { return d.scanIntactChunks(r.file, d.writeChunk) })
	if errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}

// scanIntactChunks calls found with each missing chunk that is intact in file.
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
	var missing []int
	for i, present := range d.present {
		if !present {
			missing = append(missing, i)
		}
	}
	return missing
}

// Complete reports whether every chunk has arrived.
func (d *Download) Complete() bool { return !slices.Contains(d.present, false) }

// A Chunk is a chunk's data that [Download.Verify] has accepted.
type Chunk struct {
	number int
	data   []byte
}

// Verify checks data against the hash of chunk i, and returns [ErrDamaged] if they differ. Unlike
// the other methods, it may be called at any time and from any goroutine.
func (d *Download) Verify(i int, data []byte) (Chunk, error) {
	if i < 0 || i >= d.ref.Chunks() || !d.table.Verifies(i, data) {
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
		chunk = inBlocks(chunk)
	}
	if _, err := d.file.WriteAt(chunk, offset); err != nil {
		return err
	}
	d.present[i] = true
	return nil
}

// inBlocks returns b as direct I/O needs it, aligned and padded. It copies b only if it must.
func inBlocks(b []byte) []byte {
	if vfs.IsAligned(b) && len(b) == padded(len(b)) {
		return b
	}
	blocks := vfs.Aligned(padded(len(b)))
	copy(blocks, b)
	return blocks
}

// Commit makes a complete blob durable, in place of any damaged copy.
func (d *Download) Commit() error {
	defer d.Close()
	if !d.Complete() {
		panic("blob: commit of an incomplete download")
	}
	if len(d.table) > 0 {
		if _, err := d.file.WriteAt(inBlocks(d.table), d.ref.tableOffset()); err != nil {
			return err
		}
	}
	d.ended = true
	return d.store.publish(d.file, d.path(), d.ref)
}

// Close keeps the partial file, for a later Download to resume or for collection to delete. After
// Commit it does nothing.
func (d *Download) Close() {
	if d.ended {
		return
	}
	_ = d.file.Close() // an error is harmless: a resumed Download verifies every chunk
	d.store.release(d.path())
	d.ended = true
}
