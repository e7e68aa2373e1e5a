package sim

import (
	"math/rand/v2"

	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// drawThresholds makes a third of the seeds run the code for large data. It has a random stream of
// its own, so that a new threshold leaves the runs of the other seeds as they are.
//
// Some thresholds stay at their defaults or lie among the run's sizes, so that the code for small
// data and the code for large data also run together.
func (p *plan) drawThresholds(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0x7468726573686f6c))
	if r.IntN(3) != 0 {
		return
	}
	p.replica.Store.Thresholds = storage.Thresholds{
		PartRows:                pick(r, 0, 4, 8, 16),
		ParallelRestoreRows:     pick(r, 1, 1, 16),
		WarmIndexPositions:      pick[storage.Position](r, 1, 1, 100),
		ParallelIndexBytes:      pick[int64](r, 1, 1, 300),
		ParallelReadBytes:       pick[int64](r, 1, 1, 300),
		ParallelSearchPositions: pick[storage.Position](r, 1, 1, 50),
		ParallelSearchIDs:       pick(r, 0, 1, 2, 8),
		SampleStrideIDs:         pick(r, 0, 2, 2, 3),
	}
	p.replica.Store.Index.ParallelReadIDs = pick[uint64](r, 1, 1, 32)
	p.replica.Store.Thresholds.RecycledBytes = pick[int64](r, 1, 1, 300)
}

// choose is the process's [work.Scheduler]. Each kind of concurrent work counts as a probe.
func (p *process) choose(name string, choices int) int {
	p.w.probes["concurrent: "+name]++
	return p.w.rand.IntN(choices)
}
