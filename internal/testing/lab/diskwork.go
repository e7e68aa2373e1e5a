//go:build linux

package lab

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

// A diskGauge measures a directory's size, but spends at most a fiftieth of the time on that. A walk over
// 32,000 files at every sample would disturb the run.
type diskGauge struct {
	dir    string
	last   int64 // bytes
	nextAt time.Time
}

func (g *diskGauge) bytes(dir string) int64 {
	if began := time.Now(); dir != g.dir || began.After(g.nextAt) {
		g.dir, g.last = dir, diskBytes(dir)
		g.nextAt = began.Add(50 * time.Since(began))
	}
	return g.last
}

// DiskWork is what the primary's disk did for each new id in a phase. Unlike times, these counts are the
// same on any machine, and carry over from a scale model to the real size. They include everything: the
// log, segments, checkpoints, the id index, look-ups and scrubbing.
type DiskWork struct {
	ReadsPerID        float64 `json:"reads_per_id"`
	ReadBytesPerID    float64 `json:"read_bytes_per_id"`
	WrittenBytesPerID float64 `json:"written_bytes_per_id"`
}

// A diskSample is a process's totals at one time.
type diskSample struct {
	incarnation string
	position    uint64
	status.DiskCounters
}

func sampleDisk(s *status.Replica) diskSample {
	return diskSample{s.Incarnation, s.Position, s.Counters.Disk}
}

// diskWork compares a slot's last sample with the first sample of the same process.
func diskWork(samples []sample, slot int) DiskWork {
	if len(samples) == 0 || slot < 0 {
		return DiskWork{}
	}
	last := samples[len(samples)-1].replicas[slot].diskTotals
	for _, m := range samples {
		if first := m.replicas[slot].diskTotals; first.incarnation == last.incarnation && first.position < last.position {
			ids := float64(last.position - first.position)
			return DiskWork{
				ReadsPerID:        float64(last.Reads-first.Reads) / ids,
				ReadBytesPerID:    float64(last.ReadBytes-first.ReadBytes) / ids,
				WrittenBytesPerID: float64(last.WrittenBytes-first.WrittenBytes) / ids,
			}
		}
	}
	return DiskWork{}
}

func (r *Report) diskWorkTable() *table {
	t := newTable("the primary's disk, for each new id", "reads", "bytes read", "bytes written")
	for _, p := range r.order {
		if p.DiskWork != (DiskWork{}) {
			t.add(p.name, p.ReadsPerID, p.ReadBytesPerID, p.WrittenBytesPerID)
		}
	}
	return t
}
