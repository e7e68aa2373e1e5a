//go:build linux

package main

import (
	"errors"
	"log"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const fileBytes = 32 << 20

// zeroedFile returns a nameless file for direct I/O, all of whose blocks are allocated.
func zeroedFile(dir string) (*os.File, error) {
	named, err := os.CreateTemp(dir, "skeleton")
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(named.Name(), os.O_RDWR|unix.O_DIRECT, 0)
	if err := errors.Join(err, named.Close(), os.Remove(named.Name())); err != nil {
		return nil, err
	}
	_, err = file.WriteAt(vfs.Aligned(fileBytes), 0)
	return file, errors.Join(err, file.Sync())
}

// A diskLog writes and syncs one block of entries at a time, on a thread of its own. It overwrites its file in a ring.
type diskLog struct {
	file       *os.File
	start, end int // eventfds: to the log's thread, and back to the poller
	busy       atomic.Bool
	block      []byte // the log's thread owns it while busy is set
}

var one = le.AppendUint64(nil, 1)

func newDiskLog(dir string, p *poller) (*diskLog, error) {
	l := &diskLog{block: vfs.Aligned(fileBytes)}
	var errs [4]error
	l.file, errs[0] = zeroedFile(dir)
	l.start, errs[1] = unix.Eventfd(0, 0)
	l.end, errs[2] = unix.Eventfd(0, 0)
	errs[3] = unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, l.end, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeUp})
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	go func() { log.Fatal("skeleton: writing the log: ", l.run()) }()
	return l, nil
}

// begin starts a write. The log must not be busy.
func (l *diskLog) begin(entries []byte) error {
	if len(entries) > fileBytes {
		return errors.New("the disk cannot keep up: lower -rate")
	}
	l.block = l.block[:(len(entries)+vfs.BlockSize-1)/vfs.BlockSize*vfs.BlockSize]
	copy(l.block, entries)
	l.busy.Store(true)
	_, err := unix.Write(l.start, one)
	return err
}

func (l *diskLog) run() error {
	runtime.LockOSThread()
	fd, count := int(l.file.Fd()), make([]byte, len(one))
	for offset := 0; ; {
		for !l.busy.Load() {
			_, _ = unix.Read(l.start, count) // it only waits
		}
		if offset+len(l.block) > fileBytes {
			offset = 0
		}
		_, err := l.file.WriteAt(l.block, int64(offset))
		if err := errors.Join(err, unix.Fdatasync(fd)); err != nil {
			return err
		}
		offset += len(l.block)
		l.busy.Store(false)
		if _, err := unix.Write(l.end, one); err != nil {
			return err
		}
	}
}

// copyForever loads the disk as a rebuild through 1 Gbit/s would.
func copyForever(dir string) error {
	const bytesPerSecond, chunkBytes = 115e6, 256 << 10
	source, err := zeroedFile(dir)
	if err != nil {
		return err
	}
	target, err := zeroedFile(dir)
	chunk, began := vfs.Aligned(chunkBytes), time.Now()
	for copied := int64(0); err == nil; copied += chunkBytes {
		time.Sleep(time.Until(began.Add(time.Duration(float64(copied) / bytesPerSecond * float64(time.Second)))))
		if _, err = source.ReadAt(chunk, copied%fileBytes); err == nil {
			_, err = target.WriteAt(chunk, copied%fileBytes)
		}
	}
	return err
}
