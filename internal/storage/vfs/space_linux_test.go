package vfs_test

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

func TestBallastTakesRealBlocksAndOutlivesItsProcess(t *testing.T) {
	dir := t.TempDir()
	for _, bytes := range []int64{0, 2 << 20, 3 << 20, 1 << 20, 0} {
		fs, err := vfs.OS(dir)
		if err == nil {
			err = fs.SetBallast(bytes)
		}
		if errors.Is(err, errors.ErrUnsupported) {
			t.Skip("this file system cannot allocate space ahead")
		}
		later, openErr := vfs.OS(dir)
		space, spaceErr := later.Space()
		if err := errors.Join(err, openErr, spaceErr); err != nil || space.BallastBytes != bytes || space.FreeBytes > space.TotalBytes {
			t.Fatalf("after setting %d: %+v, %v", bytes, space, err)
		}
	}
}
