//go:build linux

package lab

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// pressures are the resources of which Linux reports the pressure: the time for which some task has waited.
var pressures = [...]string{"cpu", "memory", "io"}

// diskRequests are the kinds of request in a block device's statistics, with the numbers of their fields. A flush has no sectors.
var diskRequests = [...]struct {
	name                         string
	count, sectors, milliseconds int
}{{"read", 0, 2, 3}, {"write", 4, 6, 7}, {"discard", 11, 13, 14}, {"sync", 15, math.MaxInt, 16}}

// A machineSample has the kernel's totals and levels at one time. What the kernel does not report is zero.
type machineSample struct {
	ticks   machineTicks
	stalled [len(pressures)]time.Duration
	disk    [len(diskRequests)]requestTotals

	availableMemoryBytes, sharedMemoryBytes, freeDiskBytes int64
}

type requestTotals struct {
	count, bytes int64
	time         time.Duration // from each request's start to its end
}

// sampleMachine describes the machine, and the disk that holds a directory.
func sampleMachine(dir string) machineSample {
	m := machineSample{ticks: readMachineTicks(), disk: readDiskTotals(dir), availableMemoryBytes: availableMemory(), freeDiskBytes: freeBytes(dir)}
	m.sharedMemoryBytes, _ = memoryFigure("Shmem")
	for i, resource := range pressures {
		text, _ := os.ReadFile("/proc/pressure/" + resource)
		_, total, _ := strings.Cut(string(text), "total=")
		if _, err := fmt.Sscan(total, &m.stalled[i]); err == nil {
			m.stalled[i] *= time.Microsecond
		}
	}
	return m
}

func readDiskTotals(dir string) (totals [len(diskRequests)]requestTotals) {
	const sectorBytes = 512
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return totals
	}
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	fields := strings.Fields(string(text))
	field := func(number int) (value int64) {
		if number < len(fields) {
			value, _ = strconv.ParseInt(fields[number], 10, 64)
		}
		return value
	}
	for i, r := range diskRequests {
		totals[i] = requestTotals{field(r.count), field(r.sectors) * sectorBytes, time.Duration(field(r.milliseconds)) * time.Millisecond}
	}
	return totals
}

// memoryFigure reads one line of /proc/meminfo.
func memoryFigure(name string) (bytes int64, found bool) {
	text, _ := os.ReadFile("/proc/meminfo")
	for line := range strings.Lines(string(text)) {
		var kibibytes int64
		if _, err := fmt.Sscanf(line, name+": %d", &kibibytes); err == nil {
			return kibibytes << 10, true
		}
	}
	return 0, false
}
