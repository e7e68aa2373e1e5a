package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A cost is what a cluster's processes have used since they started.
type cost struct {
	writtenBytes int64 // sent to the disk, or to the page cache on the way there
	processor    time.Duration
}

// clockTick is the unit of the times in /proc.
const clockTick = 10 * time.Millisecond

func (c *cluster) cost() (total cost, _ error) {
	for _, replica := range c.running() {
		proc := fmt.Sprint("/proc/", c.processes[replica].Process.Pid)
		written, err1 := numberAfter(proc+"/io", "\nwrite_bytes:", 0)
		user, err2 := numberAfter(proc+"/stat", ")", 11)
		kernel, err3 := numberAfter(proc+"/stat", ")", 12)
		if err := errors.Join(err1, err2, err3); err != nil {
			return cost{}, err
		}
		total.writtenBytes += written
		total.processor += time.Duration(user+kernel) * clockTick
	}
	return total, nil
}

// numberAfter returns one of the fields that follow a mark in a file.
func numberAfter(path, mark string, field int) (int64, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(text), mark)
	fields := strings.Fields(rest)
	if field >= len(fields) {
		return 0, fmt.Errorf("%s lacks field %d after %q", path, field, mark)
	}
	return strconv.ParseInt(fields[field], 10, 64)
}

// eachSince returns what one replica has used for each of some transfers, since an earlier cost.
func (c cost) eachSince(earlier cost, transfers int64) cost {
	shares := max(transfers, 1) * replicas
	return cost{(c.writtenBytes - earlier.writtenBytes) / shares, (c.processor - earlier.processor) / time.Duration(shares)}
}

// diskLimit returns the bytes a second that a directory's disk stores, if each replica does nothing but large appends and syncs.
func diskLimit(dir string) (float64, error) {
	const length = 3 * time.Second
	var written atomic.Int64
	var writers sync.WaitGroup
	var errs [replicas]error
	began := time.Now()
	for i := range errs {
		writers.Go(func() { errs[i] = appendUntil(dir, began.Add(length), &written) })
	}
	writers.Wait()
	return float64(written.Load()) / length.Seconds(), errors.Join(errs[:]...)
}

func appendUntil(dir string, end time.Time, written *atomic.Int64) error {
	const writeBytes, writesPerSync = 1 << 20, 8
	file, err := os.CreateTemp(dir, "peers-disk-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	direct, err := os.OpenFile(file.Name(), os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer direct.Close()
	aligned, err := syscall.Mmap(-1, 0, writeBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer syscall.Munmap(aligned)
	copy(aligned, noise)
	for n := 1; err == nil && time.Now().Before(end); n++ {
		if _, err = direct.Write(aligned); err == nil && n%writesPerSync == 0 {
			err = direct.Sync()
		}
		written.Add(writeBytes)
	}
	return err
}

func (c cost) String() string {
	return fmt.Sprintf("%d B, %d ns", c.writtenBytes, c.processor.Nanoseconds())
}
