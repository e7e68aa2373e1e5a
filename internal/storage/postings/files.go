package postings

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A list's file has the list's descriptor as its name. A file gets that name only after
// it has been synced. The directory is never synced, since a list that a crash undoes is made or deleted again.
const directory = "postings"

// A step takes about 2 ms, so that it ends soon after the replica's turn does.
const (
	mergeStepBytes   = 128 << 10 // what one step of a merge writes
	leafStepPostings = 32 << 10
)

func pathOf(name string) string { return directory + "/" + name }

// inFile reports whether the list that d describes is kept in a file.
func (x *Index) inFile(d Descriptor) bool {
	level := x.levelOf(d.Range)
	return level > 0 || level == 0 && d.Bytes() > int64(d.maxBytesInMemory())
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Delete removes all the lists of an index that is not in use.
func Delete(disk vfs.FS) error {
	names, err := disk.List(directory)
	for i := 0; i < len(names) && err == nil; i++ {
		err = disk.Remove(pathOf(names[i]))
	}
	return unlessGone(err)
}

// open finds the files of an earlier process.
func (x *Index) open() error {
	names, err := x.fs.List(directory)
	if unlessGone(err) != nil {
		return err
	}
	for _, name := range names {
		if d, ok := ParseDescriptor(name); ok && x.inFile(d) {
			x.found = append(x.found, d)
		} else {
			x.discard(name)
		}
	}
	// A crash may leave a merged list beside its inputs. It comes after them, and so replaces them.
	slices.SortFunc(x.found, func(a, b Descriptor) int { return cmp.Or(cmp.Compare(a.Last, b.Last), cmp.Compare(b.First, a.First)) })
	x.opened = true
	return nil
}

// adopt uses the next file of an earlier process, or discards it.
func (x *Index) adopt(source Source, wanted Range) error {
	d := x.found[0]
	useful, _, err := x.judge(source, d, wanted)
	if err != nil {
		return err
	}
	if useful {
		x.add(x.listInFile(d, vfs.Cached))
	} else {
		x.discard(d.String())
	}
	x.found = x.found[1:]
	return nil
}

// judge reports whether a list that this process has not made should be used, and whether it is of another history or geometry.
func (x *Index) judge(source Source, d Descriptor, wanted Range) (useful, foreign bool, _ error) {
	if covering := x.Covering(d.Last); d.Last < wanted.First || covering != nil && covering.Width() >= d.Width() {
		return false, false, nil
	}
	stamp, err := source.Stamp(d.Last)
	useful = stamp == d.Stamp && x.inFile(d)
	return useful, !useful, err
}

func (x *Index) discard(name string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.discarded = append(x.discarded, name)
}

// deleteOne deletes a discarded file, and reports whether there was one.
func (x *Index) deleteOne() (bool, error) {
	x.mu.Lock()
	names := x.discarded
	x.discarded = names[min(len(names), 1):]
	x.mu.Unlock()
	if len(names) == 0 {
		return false, nil
	}
	return true, unlessGone(x.fs.Remove(pathOf(names[0])))
}

// listInFile returns a list that opens its file for each read. So readers hold no file, and any list can be deleted at once.
func (x *Index) listInFile(d Descriptor, mode vfs.Mode) *List {
	path := pathOf(d.String())
	willFetch := func(offset int64) {
		if file, err := x.fs.Open(path, vfs.Cached); err == nil {
			defer file.Close()
			file.WillRead(offset, PageBytes)
		}
	}
	return &List{Descriptor: d, willFetch: willFetch, Fetch: func(offset int64, length int) ([]byte, error) {
		pages := vfs.Aligned(length)
		file, err := x.fs.Open(path, mode)
		if err == nil {
			defer file.Close()
			var n int
			if n, err = file.ReadAt(pages, offset); n == length {
				return pages, nil
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
			err = ErrDamaged
		}
		return nil, err
	}}
}

// A fileMerge writes a new list to a temporary file. It bypasses the page cache.
type fileMerge struct {
	Producer
	inputs  []*List // none at level 0
	name    string  // of the temporary file; empty once that is renamed
	file    vfs.File
	buffer  []byte // aligned
	written int64  // bytes
}

func (x *Index) beginMerge(inputs []*List) (*fileMerge, error) {
	direct := slices.Clone(inputs)
	for i, l := range inputs {
		if x.inFile(l.Descriptor) {
			direct[i] = x.listInFile(l.Descriptor, vfs.Direct)
		}
	}
	return x.beginFile(NewMerge(direct), inputs, int(min(bytesOf(inputs)+PageBytes, mergeStepBytes)))
}

func (x *Index) beginFile(list Producer, inputs []*List, bufferBytes int) (_ *fileMerge, err error) {
	m := &fileMerge{Producer: list, inputs: inputs, buffer: vfs.Aligned(bufferBytes)}
	m.name = m.Descriptor().String() + ".tmp"
	if m.file, err = x.create(m.name); err != nil {
		return nil, err
	}
	return m, nil
}

func (x *Index) create(name string) (vfs.File, error) {
	if err := x.fs.MkdirAll(directory); err != nil {
		return nil, err
	}
	return x.fs.Create(pathOf(name), vfs.Direct)
}

func (m *fileMerge) step(disk vfs.FS) (done bool, _ error) {
	pages, done, err := m.Next(mergeStepBytes)
	for len(pages) > 0 && err == nil {
		n := copy(m.buffer, pages)
		_, err = m.file.WriteAt(m.buffer[:n], m.written)
		pages, m.written = pages[n:], m.written+int64(n)
	}
	if err != nil || !done {
		return false, err
	}
	if err := m.file.Sync(); err != nil {
		return false, err
	}
	if err := disk.Rename(pathOf(m.name), pathOf(m.Descriptor().String())); err != nil {
		return false, err
	}
	m.name = ""
	return true, nil
}

// endMerge releases the file of a level's merge, finished or not.
func (x *Index) endMerge(level int) {
	m := x.merges[level]
	if m == nil {
		return
	}
	_ = m.file.Close() // the file is synced, or is about to be deleted
	if m.name != "" {
		x.discard(m.name)
	}
	if level == 0 {
		x.collector.Release()
	}
	x.merges[level] = nil
}
