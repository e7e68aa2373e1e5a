package vfs

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// ReadOnly returns an [FS] that can read and lock a real directory, and refuses every change. It works on a read-only mount.
func ReadOnly(dir string) (FS, error) {
	root, err := filepath.Abs(dir)
	return readOnlyFS{osFS{root: root, volumes: new(sync.Map)}}, err
}

type readOnlyFS struct{ osFS }

func (fs readOnlyFS) Open(name string, mode Mode) (File, error) {
	return fs.open(name, os.O_RDONLY, mode)
}

func (readOnlyFS) Create(string, Mode) (File, error) { return nil, syscall.EROFS }
func (readOnlyFS) Remove(string) error               { return syscall.EROFS }
func (readOnlyFS) Rename(_, _ string) error          { return syscall.EROFS }
func (readOnlyFS) MkdirAll(string) error             { return syscall.EROFS }
func (readOnlyFS) SyncDir(string) error              { return syscall.EROFS }
func (readOnlyFS) SetBallast(int64) error            { return syscall.EROFS }
