package memfs

import (
	"cmp"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// unlimitedBytes is the size that a disk with no capacity reports.
const unlimitedBytes = 1 << 50

// Space implements [vfs.FS]. Like Close, it is not counted as a call and never fails.
func (m *FS) Space() (vfs.Space, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := cmp.Or(m.capacity, unlimitedBytes)
	return vfs.Space{
		TotalBytes: total, FreeBytes: max(total-m.used-m.scratch-m.ballast, 0), BallastBytes: m.ballast,
		TotalInodes: uint64(m.inodes), FreeInodes: uint64(max(m.inodes-len(m.names), 0)),
	}, nil
}

// LeaveInodes limits the disk to so many more files than it has now.
func (m *FS) LeaveInodes(count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inodes = len(m.names) + count
}

// SetBallast implements [vfs.FS]. The ballast is only a number, so it takes no memory.
func (m *FS) SetBallast(bytes int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.fits(bytes - m.ballast) {
		return syscall.ENOSPC
	}
	m.ballast = bytes
	return nil
}

// fits reports whether the disk can take so many more bytes.
func (m *FS) fits(growth int64) bool {
	return growth <= 0 || m.capacity == 0 || m.used+m.scratch+m.ballast+growth <= m.capacity
}
