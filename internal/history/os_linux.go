package history

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback sends whole pages to the disk now, without waiting for them.
// Left to itself the kernel would save half a minute's worth in one burst, and
// replicas on the same disk would see that as a slow fsync.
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
