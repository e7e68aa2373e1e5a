package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

const (
	// indexReportInterval is how often the id index's figures are gathered, which visits every filter.
	indexReportInterval = 5 * time.Second
	// ampleReadsPerID is what the memory that the report calls needed would achieve.
	ampleReadsPerID = 0.1
)

// An indexReport keeps the id index's figures for status.
type indexReport struct {
	latest   status.Index
	position ledger.Position // the last that had been executed when latest was gathered
	nextAt   time.Duration
}

func (r *indexReport) tick(s *shared) {
	if s.now >= r.nextAt {
		r.nextAt = s.now + indexReportInterval
		r.update(s.machine.IndexStats(), s.machineState.Position)
	}
}

func (r *indexReport) update(stats idindex.Stats, position ledger.Position) {
	next := status.Index{
		FalseReads: stats.FalseReads, RandomIDs: stats.RandomIDs, NeededBytes: idindex.MemoryFor(stats.RandomIDs, ampleReadsPerID),
		MemoryBytes: stats.MemoryBytes, DiskBytes: stats.DiskBytes, Files: stats.Runs,
	}
	if position > r.position {
		next.ReadsPerID = float64(next.FalseReads-r.latest.FalseReads) / float64(position-r.position)
	}
	r.latest, r.position = next, position
}
