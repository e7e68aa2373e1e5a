package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A stamp is a rollback detector for a backup that is written over the files in place. It is a small file that
// holds its own birth time, and is made anew about once a second, off the commit path. Such a restore puts
// an earlier stamp's contents in a later stamp's file. The name never changes, so no backup misses the file.
//
// A stamp only adds safety. One that is missing or corrupt proves nothing. Nor does one that was made in another
// directory, which has come with a move. The contents are durable before the file has its name, so no crash makes the two differ.
type stamp struct {
	born    int64 // the file's birth time
	dirBorn int64 // that of the log's directory
}

const (
	stampName     = dir + "/stamp"
	nextStampName = stampName + ".new"
	stampBytes    = 24 // the two fields, and their checksum
)

// Stamp durably replaces a directory's stamp, and so exposes every earlier backup that is later written
// over that directory. It may run concurrently with an open log's methods, but not with itself.
func Stamp(disk vfs.FS) error {
	file, err := disk.Create(nextStampName, vfs.Cached)
	if err != nil {
		return err
	}
	next, err := stampOf(disk, nextStampName)
	if err == nil {
		_, err = file.WriteAt(next.encode(), 0)
	}
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(nextStampName, stampName); err != nil {
		return err
	}
	return disk.SyncDir(dir)
}

// Overwritten reports whether a backup has been written over a directory since a replica last ran on it.
func Overwritten(disk vfs.FS) (bool, error) {
	data, err := vfs.ReadFile(disk, stampName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	stored, intact := decodeStamp(data)
	present, err := stampOf(disk, stampName)
	return err == nil && intact && stored.dirBorn == present.dirBorn && differ(stored.born, present.born), err
}

// removeStamp durably removes a stamp whose evidence is no longer needed.
func removeStamp(disk vfs.FS) error {
	if err := disk.Remove(stampName); err != nil {
		return err
	}
	return disk.SyncDir(dir)
}

// stampOf returns what a file must hold to be a true stamp.
func stampOf(disk vfs.FS, name string) (stamp, error) {
	fileID, fileErr := disk.Identify(name)
	dirID, dirErr := disk.Identify(dir)
	return stamp{fileID.Born, dirID.Born}, errors.Join(fileErr, dirErr)
}

func (s stamp) encode() []byte {
	b := binary.LittleEndian.AppendUint64(nil, uint64(s.born))
	b = binary.LittleEndian.AppendUint64(b, uint64(s.dirBorn))
	return binary.LittleEndian.AppendUint64(b, xxh3.Hash(b))
}

func decodeStamp(b []byte) (s stamp, intact bool) {
	if len(b) != stampBytes || binary.LittleEndian.Uint64(b[16:]) != xxh3.Hash(b[:16]) {
		return stamp{}, false
	}
	return stamp{int64(binary.LittleEndian.Uint64(b)), int64(binary.LittleEndian.Uint64(b[8:]))}, true
}
