// Package watermark stores a replica's [vsr.Watermark] in a small file outside its data directory.
// Start reading at [Open].
//
// The file is double-buffered, like the control file of package wal. It has four blocks. Odd
// versions go to blocks 1 and 3, and even versions to blocks 0 and 2. So a torn write leaves the
// previous version, and one corrupt block leaves the other copy of the latest. A write is in place,
// and changes none of the file system's metadata.
//
// A watermark only adds safety, so a file that cannot be read is not an error. It counts as missing.
package watermark

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	blocks = 4

	// A block begins with a checksum of the rest of its first recordBytes, and then a format number.
	// In this format those are followed by the version, the owner and the watermark.
	// The generation comes last, where earlier releases wrote zeros.
	recordBytes = 512
	format      = 1
)

// An Owner is the replica that a file belongs to.
type Owner struct {
	Cluster string
	Slot    vsr.Slot
}

// A record is the contents of one block.
type record struct {
	version uint64 // each store adds one
	owner   Owner
	mark    vsr.Watermark
}

// A File is a watermark's file. It allows one caller at a time. It keeps no handle open, so that
// the next write notices a file that has been deleted, and makes it again.
type File struct {
	fs      vfs.FS
	name    string
	owner   Owner
	version uint64 // the latest version that is known to be durable; 0 if there is none
}

// Open reads a watermark, which is nil if the file is missing or damaged. It writes nothing. It
// fails only if the file belongs to another replica.
func Open(disk vfs.FS, name string, owner Owner) (*File, *vsr.Watermark, error) {
	latest := readLatest(disk, name)
	f := &File{fs: disk, name: name, owner: owner, version: latest.version}
	if latest.version == 0 {
		return f, nil, nil
	}
	if latest.owner != owner {
		return nil, nil, fmt.Errorf("the watermark %s belongs to slot %d of cluster %q; "+
			"give each replica a watermark of its own, or delete this one if its replica is gone", name, latest.owner.Slot, latest.owner.Cluster)
	}
	return f, &latest.mark, nil
}

// Unread returns a watermark's file that could not be read. The first [File.Store] replaces it.
func Unread(disk vfs.FS, name string, owner Owner) *File {
	return &File{fs: disk, name: name, owner: owner}
}

// readLatest returns the intact record with the highest version. It returns the zero record if
// any block is unreadable, since that block may hold a higher version than the others.
func readLatest(disk vfs.FS, name string) (latest record) {
	file, err := disk.Open(name, vfs.Direct|vfs.Recovering)
	if err != nil {
		return record{}
	}
	defer file.Close()
	data := vfs.Aligned(blocks * vfs.BlockSize)
	if _, err := file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		return record{}
	}
	for i := range blocks {
		if r, ok := decode(data[i*vfs.BlockSize:]); ok && r.version > latest.version {
			latest = r
		}
	}
	return latest
}

// Store makes a watermark durable. After a failure it may be called again.
func (f *File) Store(mark vsr.Watermark) error {
	file, err := f.openOrCreate()
	if err != nil {
		return err
	}
	defer file.Close()
	next := record{version: f.version + 1, owner: f.owner, mark: mark}
	block := vfs.Aligned(vfs.BlockSize)
	next.encode(block)
	for i := int64(next.version % 2); i < blocks; i += 2 {
		if _, err := file.WriteAt(block, i*vfs.BlockSize); err != nil {
			return err
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	f.version = next.version
	return nil
}

// openOrCreate opens the file if it holds a version. Otherwise it durably makes an empty file, in
// place of any damaged one.
func (f *File) openOrCreate() (vfs.File, error) {
	if f.version > 0 {
		file, err := f.fs.Open(f.name, vfs.Direct)
		if !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
		f.version = 0
	}
	file, err := f.fs.Create(f.name, vfs.Direct)
	if err != nil {
		return nil, err
	}
	if err := f.fs.SyncDir("."); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (r record) encode(block []byte) {
	b := append(block[:8], format, byte(r.owner.Slot), byte(len(r.owner.Cluster)))
	b = append(b, r.owner.Cluster...)
	for _, field := range [...]uint64{r.version, uint64(r.mark.View), uint64(r.mark.Stored.Index), uint64(r.mark.Stored.View)} {
		b = binary.LittleEndian.AppendUint64(b, field)
	}
	b = append(b, r.mark.Stored.Hash[:]...)
	b = append(b, r.mark.Log[:]...)
	binary.LittleEndian.PutUint64(block[len(b):], uint64(r.mark.Generation))
	binary.LittleEndian.PutUint64(block, xxh3.Hash(block[8:recordBytes]))
}

func decode(block []byte) (r record, ok bool) {
	in := wire.NewReader(block[:recordBytes])
	if in.Uint64() != xxh3.Hash(block[8:recordBytes]) || in.Byte() != format {
		return record{}, false
	}
	r.owner.Slot = vsr.Slot(in.Byte())
	r.owner.Cluster = string(in.Take(int(in.Byte())))
	r.version = in.Uint64()
	r.mark.View = vsr.View(in.Uint64())
	r.mark.Stored = vsr.Point{Index: vsr.Index(in.Uint64()), View: vsr.View(in.Uint64())}
	in.Fill(r.mark.Stored.Hash[:])
	in.Fill(r.mark.Log[:])
	r.mark.Generation = lineage.Generation(in.Uint64())
	return r, in.Err() == nil
}
