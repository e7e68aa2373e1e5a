package upkeep

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

const (
	// indexReportInterval is how often the id index's figures are gathered, which visits every filter.
	indexReportInterval = 5 * time.Second
	// ampleReadsPerID is what the memory that the report calls needed would achieve.
	ampleReadsPerID = 0.1
)

// An IndexReport keeps the id index's figures for status.
type IndexReport struct {
	latest   status.Index
	position ledger.Position // the last that had been executed when latest was gathered
	nextAt   time.Duration
}

// Tick calls stats if new figures are due.
func (r *IndexReport) Tick(l loop.Loop, stats func() idindex.Stats) {
	if l.Now() >= r.nextAt {
		r.nextAt = l.Now() + indexReportInterval
		r.update(stats(), l.Stored().Position)
	}
}

// Latest returns the latest figures.
func (r *IndexReport) Latest() status.Index { return r.latest }

func (r *IndexReport) update(stats idindex.Stats, position ledger.Position) {
	next := status.Index{
		FalseReads: stats.FalseReads, RandomIDs: stats.RandomIDs, NeededBytes: idindex.MemoryFor(stats.RandomIDs, ampleReadsPerID),
		MemoryBytes: stats.MemoryBytes, DiskBytes: stats.DiskBytes, Files: stats.Runs,
	}
	if position > r.position {
		next.ReadsPerID = float64(next.FalseReads-r.latest.FalseReads) / float64(position-r.position)
	}
	r.latest, r.position = next, position
}
