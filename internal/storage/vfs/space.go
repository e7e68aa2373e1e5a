package vfs

import (
	"errors"
	"os"
	"syscall"
)

// Space says how large a disk is, and how much of it is left.
type Space struct {
	TotalBytes   int64
	FreeBytes    int64 // bytes that can be written now
	BallastBytes int64 // bytes that the ballast holds; see [FS.SetBallast]

	TotalInodes, FreeInodes uint64 // both zero if the file system does not limit the number of files
}

// HasInodes reports whether so many more files can be made.
func (s Space) HasInodes(count uint64) bool { return s.TotalInodes == 0 || s.FreeInodes >= count }

// UsableBytes returns how much could be written if the ballast were released.
func (s Space) UsableBytes() int64 { return s.FreeBytes + s.BallastBytes }

// BallastName is the file that holds the ballast in a real directory. Its contents do not matter,
// so a copy of the directory may leave it out.
const BallastName = "BALLAST"

// IsNoSpace reports whether an error comes from a full disk or an exhausted quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (fs osFS) Space() (Space, error) {
	var stat syscall.Statfs_t
	if err := uninterrupted(func() error { return syscall.Statfs(fs.root, &stat) }); err != nil {
		return Space{}, &os.PathError{Op: "statfs", Path: fs.root, Err: err}
	}
	block := spaceUnit(&stat)
	space := Space{TotalBytes: int64(stat.Blocks * block), FreeBytes: int64(stat.Bavail * block), TotalInodes: stat.Files, FreeInodes: stat.Ffree}

	info, err := os.Stat(fs.path(BallastName))
	if errors.Is(err, os.ErrNotExist) {
		return space, nil
	} else if err != nil {
		return Space{}, err
	}
	space.BallastBytes = reservedBytes(info)
	return space, nil
}

// reservedBytes counts a file's allocated blocks, because the file may be sparse.
func reservedBytes(info os.FileInfo) int64 {
	const statBlockBytes = 512
	return min(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*statBlockBytes)
}

// reserve allocates a file's space, and checks the result: ZFS reports success, and only makes a sparse file.
func reserve(file *os.File, bytes int64) error {
	if err := allocate(file, bytes); err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && reservedBytes(info) < bytes {
		err = errors.New("this file system does not reserve space for a file")
	}
	return err
}

func (fs osFS) SetBallast(bytes int64) error {
	if bytes == 0 {
		// Bypass the paced deletion of [FS.Remove], because the space is needed now.
		if err := os.Remove(fs.path(BallastName)); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	}
	file, err := os.OpenFile(fs.path(BallastName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && bytes < info.Size() {
		err = file.Truncate(bytes)
	} else if err == nil {
		err = reserve(file, bytes)
	}
	return errors.Join(err, file.Close())
}
