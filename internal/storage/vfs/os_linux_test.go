package vfs

import (
	"errors"
	"syscall"
	"testing"
)

func TestAnInterruptedCallIsRepeatedButAFailedOneIsNot(t *testing.T) {
	results := []error{syscall.EINTR, syscall.EINTR, syscall.EIO, nil}
	err := uninterrupted(func() (err error) {
		err, results = results[0], results[1:]
		return err
	})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("got %v", err)
	}
}

// These are the sizes that virtiofs reports.
func TestSpaceIsCountedInFragments(t *testing.T) {
	if got := spaceUnit(&syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); got != 4096 {
		t.Errorf("got %d", got)
	}
}
