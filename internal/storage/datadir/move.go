package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// The markers of package move. [Claim] refuses a directory that has either.
const (
	MovingMarker = "MOVING" // in the new directory, until the original has been retired
	MovedMarker  = "MOVED"  // in the original, for good
)

var (
	// ErrMoving reports a directory that a move has not finished.
	ErrMoving = errors.New("a move into this data directory was interrupted; run the same `ledgerlog move` again")
	// ErrMoved reports the original of a move.
	ErrMoved = errors.New("this data directory was retired by `ledgerlog move`; start the replica on the new directory, which the file " + MovedMarker + " names")
)

// CheckMovable is [CheckFinished], but passes an interrupted salvage. That salvage may have run out of space, and can go on in the new directory.
func CheckMovable(disk vfs.FS) error { return errors.Join(checkNotFilling(disk), checkNotMoved(disk)) }

// MarkMoved durably writes [MovedMarker], even on a disk that has no block or inode free.
// There the marker takes over the file of one copy of the label, which a retired directory can spare.
func MarkMoved(disk vfs.FS, text []byte) error {
	err := vfs.WriteFileAtomic(disk, MovedMarker, text)
	if !vfs.IsNoSpace(err) {
		return err
	}
	spare := labelNames[1]
	if _, err := readLabel(disk, labelNames[0]); err != nil {
		spare = labelNames[0]
	}
	file, openErr := disk.Open(spare, vfs.Cached)
	if openErr != nil {
		return errors.Join(err, openErr)
	}
	_, err = file.WriteAt(text, 0)
	if err := errors.Join(err, file.Truncate(int64(len(text))), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(spare, MovedMarker); err != nil {
		return err
	}
	return disk.SyncDir(".")
}

func checkNotMoved(disk vfs.FS) error {
	for _, marker := range [...]struct {
		name string
		err  error
	}{{MovedMarker, ErrMoved}, {MovingMarker, ErrMoving}} {
		if file, err := disk.Open(marker.name, vfs.Cached); err == nil {
			return errors.Join(marker.err, file.Close())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("looking for the marker of a move: %w", err)
		}
	}
	return nil
}
