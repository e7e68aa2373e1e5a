package vfs

import "sync/atomic"

// A Meter counts the reads and writes of the files of an [FS]. It is safe for concurrent use.
type Meter struct{ Reads, ReadBytes, WrittenBytes atomic.Int64 }

// Wrap returns a file system whose files the meter counts.
func (m *Meter) Wrap(fs FS) FS { return meteredFS{fs, m} }

type meteredFS struct {
	FS
	meter *Meter
}

func (fs meteredFS) Create(name string, mode Mode) (File, error) {
	return fs.wrap(fs.FS.Create(name, mode))
}

func (fs meteredFS) Open(name string, mode Mode) (File, error) {
	return fs.wrap(fs.FS.Open(name, mode))
}

func (fs meteredFS) wrap(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return &meteredFile{file, fs.meter}, nil
}

type meteredFile struct {
	File
	meter *Meter
}

func (f *meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.meter.Reads.Add(1)
	f.meter.ReadBytes.Add(int64(n))
	return n, err
}

func (f *meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	f.meter.WrittenBytes.Add(int64(n))
	return n, err
}
