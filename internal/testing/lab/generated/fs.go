package generated

import (
	"encoding/gob"
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A Catalog is what the lab tells each replica's [FS].
type Catalog struct {
	History       *History
	Pool          Pool
	SkippedWrites uint16 // chunks that bypass the ring, for each that is written
}

// Save writes the file that [Mount] reads.
func (c Catalog) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(c), file.Close())
}

// An FS is a real data directory in which each generated segment takes only a [stub]. It saves space in two more
// ways: new segments go to a [Pool], and there is no room for posting lists.
type FS struct {
	vfs.FS
	Catalog
	dir          string
	numbers      map[string]int // of the generated segments, by path
	ring         *ring
	ballastBytes atomic.Int64
}

// Mount wraps disk, which is the directory dir. It makes the ring's file beside that directory.
func Mount(disk vfs.FS, dir, catalogPath string) (*FS, error) {
	file, err := os.Open(catalogPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	fs := &FS{FS: disk, dir: dir, numbers: map[string]int{}}
	if err := gob.NewDecoder(file).Decode(&fs.Catalog); err != nil {
		return nil, err
	}
	fs.History.script = recording.NewScript(fs.History.Shape)
	for number, s := range fs.History.Segments {
		fs.numbers[s.Ref.Path()] = number
	}
	fs.ring, err = newRing(dir+".ring", fs.SkippedWrites)
	return fs, err
}

// Close closes the ring's file.
func (fs *FS) Close() error { return fs.ring.file.Close() }

// Create implements [vfs.FS].
func (fs *FS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	if path.Dir(name) == "postings" {
		return nil, &os.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	return fs.open(name, mode, fs.FS.Create)
}

// Open implements [vfs.FS].
func (fs *FS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	return fs.open(name, mode, fs.FS.Open)
}

func (fs *FS) open(name string, mode vfs.Mode, open func(string, vfs.Mode) (vfs.File, error)) (vfs.File, error) {
	number, generated := fs.numbers[strings.TrimSuffix(name, ".part")]
	if !generated {
		return open(name, mode)
	}
	file, err := open(name, vfs.Cached)
	if err != nil {
		return nil, err
	}
	s := &stub{File: file, Segment: fs.History.Segments[number], number: number, history: fs.History, ring: fs.ring}
	if size, err := file.Size(); err == nil && size < s.blobBytes() {
		return s, nil
	}
	// A small blob is written whole under a temporary name, so its file is an ordinary one.
	if err := file.Close(); err != nil {
		return nil, err
	}
	return open(name, mode)
}

// Rename implements [vfs.FS].
func (fs *FS) Rename(from, to string) error {
	if err := fs.FS.Rename(from, to); err != nil || path.Dir(to) != "blobs" {
		return err
	}
	if temporary := path.Ext(to) != ""; temporary { // the replica means to overwrite the file
		return detach(filepath.Join(fs.dir, to))
	}
	if _, generated := fs.numbers[to]; !generated {
		go fs.Pool.shareOrWarn(fs.dir, to)
	}
	return nil
}

// Space describes a disk that has room for the history twice.
func (fs *FS) Space() (vfs.Space, error) {
	space, err := fs.FS.Space()
	space.TotalBytes += 2 * fs.History.Bytes()
	space.FreeBytes += fs.History.Bytes()
	space.BallastBytes = fs.ballastBytes.Load()
	return space, err
}

// SetBallast takes none of the real disk.
func (fs *FS) SetBallast(bytes int64) error {
	fs.ballastBytes.Store(bytes)
	return nil
}
