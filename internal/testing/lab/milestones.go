//go:build linux

package lab

import (
	"fmt"
	"time"
)

// milestones is the number of equal parts into which a report divides a copy.
const milestones = 10

// A Milestone is a rebuilder's state when it had copied some tenths of the history. The last is taken when it voted,
// and so includes the index's last compaction and the catching up. Rates are since the previous milestone.
type Milestone struct {
	Copied          float64 `json:"copied"` // from 0 to 1
	Seconds         float64 `json:"seconds"`
	BytesPerSecond  float64 `json:"bytes_per_second"`
	CPUSecondsPerGB float64 `json:"cpu_seconds_per_gb"`
	MemoryBytes     int64   `json:"memory_bytes"` // the most that was resident so far
	DiskBytes       int64   `json:"disk_bytes"`
}

// findMilestones reads a rebuild's milestones from the timeline. A copy that passes several tenths between two samples has fewer than ten.
func (r *Rebuild) findMilestones(timeline []sample) (found []Milestone) {
	var last Milestone
	var lastCPU time.Duration
	var memory int64
	for _, moment := range timeline {
		g, seconds := moment.replicas[r.Slot], moment.at.Seconds()-r.At
		if seconds <= 0 {
			lastCPU = g.cpu
			continue
		}
		memory = max(memory, g.memory)
		next := Milestone{Copied: g.copied, Seconds: seconds, MemoryBytes: memory, DiskBytes: g.disk}
		voted := r.Finished && seconds >= r.Seconds
		if voted {
			next.Copied, next.Seconds = 1, r.Seconds
		} else if tenth := int(next.Copied * milestones); tenth == milestones || tenth <= int(last.Copied*milestones) {
			continue
		}
		bytes := max((next.Copied-last.Copied)*float64(r.RetainedBytes), 1)
		next.BytesPerSecond = bytes / (next.Seconds - last.Seconds)
		next.CPUSecondsPerGB = (g.cpu - lastCPU).Seconds() / (bytes / 1e9)
		found, last, lastCPU = append(found, next), next, g.cpu
		if voted {
			break
		}
	}
	return found
}

// milestoneTable shows whether a rebuild's time and memory grow faster than its data. Only a generated history is long enough for that.
func (r *Report) milestoneTable() *table {
	t := newTable("rebuilder", "copied", "seconds", "MB/s", "CPU s/GB", "peak memory", "disk")
	if r.Preload.Generated == nil {
		return t
	}
	for _, b := range r.Rebuilds {
		for _, m := range b.Milestones {
			t.add(slotWord(b.Slot), fmt.Sprintf("%.0f%%", 100*m.Copied), m.Seconds, m.BytesPerSecond/1e6, m.CPUSecondsPerGB,
				formatBytes(m.MemoryBytes), formatBytes(m.DiskBytes))
		}
	}
	return t
}
