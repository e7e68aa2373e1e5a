package logqueue

import (
	"io/fs"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Stderr returns the one queue in front of this process's standard error. From the first call on, a
// reader that hangs or goes away can neither end the process nor keep it from ending.
func Stderr() *Queue { return stderr() }

var stderr = sync.OnceValue(func() *Queue {
	signal.Ignore(syscall.SIGPIPE)
	return New(nonblockingStderr())
})

// nonblockingStderr puts descriptor 2 in non-blocking mode if another process must read it, and returns
// a file whose writes wait for that reader.
//
// Go's runtime writes the report of a crash straight to descriptor 2. If that write blocked, the crashed
// process would never exit, and so never be restarted.
func nonblockingStderr() *os.File {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return os.Stderr
	}
	// Every process that inherited a descriptor shares its mode, so a pipe is opened afresh. A socket
	// cannot be, but a service manager makes one for each service.
	fd, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		fd, err = unix.FcntlInt(2, unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil || unix.SetNonblock(fd, true) != nil || unix.Dup2(fd, 2) != nil {
		return os.Stderr
	}
	return os.NewFile(uintptr(fd), os.Stderr.Name())
}
