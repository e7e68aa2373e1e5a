package recording

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback asks the kernel to write whole pages to the disk now, and does not wait. Otherwise
// the kernel would write half a minute of data in one burst, and replicas on the same disk would see a
// slow fsync.
func startWriteback(file *os.File, offset, length int64) {
	const page = 4096
	from, to := offset/page*page, (offset+length)/page*page
	if to > from {
		_ = unix.SyncFileRange(int(file.Fd()), from, to-from, unix.SYNC_FILE_RANGE_WRITE) // only a hint
	}
}

func machineClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it fails only for an unknown clock
	return now.Nano()
}
