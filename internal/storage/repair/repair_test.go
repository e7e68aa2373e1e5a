package repair

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const fileBytes = 3*vfs.BlockSize + 100

func newFile(t *testing.T, recorder *Recorder) (*memfs.FS, vfs.File, []byte) {
	disk, data := memfs.New(), bytes.Repeat([]byte{1, 2, 3, 4}, fileBytes/4)
	if err := vfs.WriteFileAtomic(disk, "file", data); err != nil {
		t.Fatal(err)
	}
	file, err := UnreadableAsCorrupt(disk, recorder).Open("file", vfs.Cached)
	if err != nil {
		t.Fatal(err)
	}
	return disk, file, data
}

func TestAReadLosesOnlyTheUnreadableBlock(t *testing.T) {
	for bad := 0; bad < fileBytes; bad += vfs.BlockSize {
		var log strings.Builder
		recorder := NewRecorder(slog.New(slog.NewTextHandler(&log, nil)))
		disk, file, want := newFile(t, recorder)
		disk.MakeUnreadable("file", bad)
		copy(want[bad:], bytes.Repeat([]byte{poison}, vfs.BlockSize))
		for _, from := range []int{0, 7, bad, bad + 7} {
			for _, to := range []int{bad + 8, fileBytes, 5 * vfs.BlockSize} {
				got := make([]byte, to-from)
				n, err := file.ReadAt(got, int64(from))
				if !bytes.Equal(got[:n], want[from:min(to, fileBytes)]) || errors.Is(err, io.EOF) != (to > fileBytes) {
					t.Errorf("with block %d unreadable, a read of [%d, %d) gave %d bytes and %v", bad, from, to, n, err)
				}
			}
		}
		if recorder.Counts().UnreadableBlocks != 1 || strings.Count(log.String(), "file=file") != 1 {
			t.Errorf("counted %+v, and logged:\n%s", recorder.Counts(), &log)
		}
	}
}

// A flakyFile fails its first read.
type flakyFile struct {
	vfs.File
	err error
}

func (f *flakyFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.err; err != nil {
		f.err = nil
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

func TestATransientErrorLosesNothing(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG} {
		_, inner, want := newFile(t, nil)
		file, got := &poisoningFile{File: &flakyFile{inner, cause}}, make([]byte, fileBytes)
		if _, err := file.ReadAt(got, 0); err != nil || !bytes.Equal(got, want) {
			t.Errorf("after %v, the read gave other bytes, or %v", cause, err)
		}
	}
}

func TestEveryOtherFailureIsStillAnError(t *testing.T) {
	disk, file, data := newFile(t, nil)
	disk.FailAfter(0, syscall.EIO)
	_, writeErr := file.WriteAt(data, 0)
	if syncErr := file.Sync(); !errors.Is(writeErr, syscall.EIO) || !errors.Is(syncErr, syscall.EIO) {
		t.Errorf("a write gave %v, and a sync %v", writeErr, syncErr)
	}
	disk.FailAfter(0, syscall.ENOMEM)
	if _, err := file.ReadAt(data, 0); !errors.Is(err, syscall.ENOMEM) {
		t.Errorf("a read gave %v", err)
	}
}
