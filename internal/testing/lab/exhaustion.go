//go:build linux

package lab

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlog/ledgerlog/internal/load"
)

// trickleShare is the part of the load that goes on once the machine is nearly full.
const trickleShare = 0.01

// avoidExhaustion cuts the load if a run on a generated history is about to fill the machine's memory or disk. What expires
// from such a history frees no space, so a slow copy would otherwise end in a crash, and an hour's figures would be lost.
func (l *lab) avoidExhaustion() {
	if !l.scenario.Preload.computesSegments() || l.load == nil || l.exhausted || time.Since(l.roomCheckedAt) < time.Second {
		return
	}
	l.roomCheckedAt = time.Now()
	disk, memory := freeBytes(l.workspace.dir), min(freeBytes(l.memory.dir), availableMemory())
	if min(disk, memory) >= int64(l.scenario.Preload.Generated.KeepFree) {
		return
	}
	l.exhausted = true
	l.offer(load.Step{Rate: l.rate * trickleShare})
	failure := fmt.Sprintf("the load was cut to %.0f a second after %.0f s, because only %s of disk and %s of memory were left",
		l.rate, time.Since(l.began).Seconds(), formatBytes(disk), formatBytes(memory))
	l.progress("%s", failure)
	l.report.Failures = append(l.report.Failures, failure)
}

// freeBytes and availableMemory report no limit if they cannot tell.
func freeBytes(dir string) int64 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil {
		return math.MaxInt64
	}
	return int64(stat.Bavail * uint64(stat.Bsize))
}

func availableMemory() int64 {
	if bytes, found := memoryFigure("MemAvailable"); found {
		return bytes
	}
	return math.MaxInt64
}
