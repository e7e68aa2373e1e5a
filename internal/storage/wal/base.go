package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A log usually continues a checkpoint. A replica that deletes its checkpoints to make room stores
// the log's base in a file of its own, so that the log still ends where it did, and lists the same rosters.
// The file holds a checksum and the base. It has no effect once a checkpoint is later.
//
// BaseName is that file.
const BaseName = dir + "/base"

// StoreBase durably makes the log continue a committed entry for which the disk has no checkpoint.
// The next [Open] discards the entries through that one.
func StoreBase(disk vfs.FS, base vsr.Base) error {
	data := base.Append(make([]byte, 8))
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
	return vfs.WriteFileAtomic(disk, BaseName, data)
}

// StoredBase returns what [StoreBase] has stored. It returns the zero base if there is no such file, or
// if the file is corrupt. The disk has then forgotten its log, as after any other corruption of the log.
func StoredBase(disk vfs.FS) (vsr.Base, error) {
	data, err := vfs.ReadFile(disk, BaseName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return vsr.Base{}, err
	}
	r := wire.NewReader(data)
	if sum := r.Uint64(); r.Err() != nil || sum != xxh3.Hash(data[8:]) {
		return vsr.Base{}, nil
	}
	base := vsr.ReadBase(r)
	if err := r.Finish(); err != nil {
		return vsr.Base{}, fmt.Errorf("%s: %w", BaseName, err)
	}
	return base, nil
}

// DropBase undoes [StoreBase], once the disk holds a later checkpoint.
func DropBase(disk vfs.FS) error { return disk.Remove(BaseName) }

// shrinkToTail deletes every file that holds no entry after the base.
func (l *Log) shrinkToTail() error {
	err := l.Trim(l.First() - 1)
	for err == nil && l.Shrinkable() {
		err = l.Shrink()
	}
	return err
}
