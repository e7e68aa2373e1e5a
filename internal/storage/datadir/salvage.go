package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// salvageMarker is the name of a file that exists while a directory is being salvaged.
const salvageMarker = "SALVAGING"

// ErrSalvaging reports a directory that holds neither the old log nor the new one.
var ErrSalvaging = errors.New("a salvage of this data directory was interrupted; run `ledgerlog salvage` on it again")

// BeginSalvage durably makes [Claim] refuse a directory, until [EndSalvage].
func BeginSalvage(disk vfs.FS) error {
	earlier, err := vfs.ReadFile(disk, salvageMarker)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.WriteFileAtomic(disk, salvageMarker, earlier)
}

// KeepSharedPosition durably notes the last position that a salvage knows to be committed, and
// returns it. If an interrupted salvage has already noted one, that position stands.
func KeepSharedPosition(disk vfs.FS, position uint64) (uint64, error) {
	const layout = "shared through %d\n"
	encode := func(position uint64) []byte { return appendChecksum(fmt.Appendf(nil, layout, position)) }
	earlier, err := vfs.ReadFile(disk, salvageMarker)
	if err != nil {
		return 0, err
	}
	if len(earlier) == 0 {
		return position, vfs.WriteFileAtomic(disk, salvageMarker, encode(position))
	}
	if _, err := fmt.Sscanf(string(earlier), layout, &position); err != nil || !bytes.Equal(earlier, encode(position)) {
		return 0, nil //nolint:nilerr // the note is corrupt, and it is always safe to claim that nothing is shared
	}
	return position, nil
}

// EndSalvage durably undoes [BeginSalvage].
func EndSalvage(disk vfs.FS) error {
	if err := disk.Remove(salvageMarker); err != nil {
		return err
	}
	return disk.SyncDir(".")
}

// CheckNotSalvaging returns [ErrSalvaging] if a salvage has begun, and has not ended.
func CheckNotSalvaging(disk vfs.FS) error {
	marker, err := disk.Open(salvageMarker, vfs.Cached)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return errors.Join(ErrSalvaging, marker.Close())
}
