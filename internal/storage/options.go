package storage

import (
	"cmp"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
)

// Options configure one replica's store.
type Options struct {
	// MemoryBytes bounds the history that is held in memory, give or take a segment. Half is
	// for history that waits for the disk. The other half caches the newest segments, which
	// most retries and tails ask for. Zero means 256 MiB.
	MemoryBytes int64
	// Index configures the id index.
	Index idindex.Options
	// OnCheckpointChosen, if set, is told which checkpoint [Store.Resume] will try first, and
	// may run while that checkpoint is loading. Resume may still fall back on an earlier one.
	// If the function returns an error, Resume fails without having changed any file.
	OnCheckpointChosen func(vsr.Base) error
	// LogLeads reports whether the owner's log has every entry from one checkpoint to a later one. Only then may
	// [Store.Resume] fall back on the earlier. Nil stands for an owner that can supply any entry again.
	LogLeads func(from vsr.Base, to vsr.Point) (bool, error)
	// Repairs, if set, is told of the damage that the store and its index repair by themselves.
	Repairs *repair.Recorder
	// AwaitConfirmation keeps each checkpoint from being committed until [Store.Confirm].
	// A replica sets it. A store that has no peers commits its checkpoints by itself.
	//
	// Gain: one replica's corrupt memory cannot spread through its checkpoint. That gain is in safety, and was not
	// measured.
	// Off because a store without peers would never commit a checkpoint.
	// Turn it on in every replica. Package replica always does.
	// Journal: journal/confirmed-checkpoints.md.
	AwaitConfirmation bool
	// LogMayChange allows a checkpoint to belong to a new log that continues the history of the old one.
	// Only a salvage sets it. The id index still belongs to the old log, so the next Open builds it again.
	//
	// Gain: a salvage can begin a new log on the old history. There is no gain to measure.
	// Off because a running replica never changes its log's id, and all its files assume that.
	// Turn it on only in a salvage.
	// Journal: journal/salvage-begins-a-new-log.md.
	LogMayChange bool
	// Probe, if set, is told when a rare path is taken.
	Probe func(name string)
	// Thresholds are for tests. A server leaves them zero.
	Thresholds Thresholds
	// Scheduler runs the concurrent pieces of large jobs. A server leaves it nil.
	Scheduler work.Scheduler
}

// Thresholds are the sizes from which the code for large data is used. A test lowers them to
// reach that code with little data. Zero means the default.
//
// Most of that code is concurrent, so a test that must be repeatable also sets [Options.Scheduler].
type Thresholds struct {
	// PartRows is the most rows in one part of a checkpoint. It changes the stored bytes, so it
	// must be the same on every replica, always. The default is 262,144. Each part costs syncs,
	// but a checkpoint rewrites whole parts. Ten million rows make 39 parts.
	PartRows int
	// ParallelRestoreRows is the size of a table from which several cores load a checkpoint. The default is 65,536.
	ParallelRestoreRows int
	// WarmIndexPositions is the length of history above which the id index is opened while the
	// checkpoint loads, and is given its memory in advance. The default is 1,048,576.
	WarmIndexPositions Position
	// ParallelIndexBytes is the size from which copied segments are indexed several at a time, and from which several workers thin a segment.
	// The default is 256 KiB.
	ParallelIndexBytes int64
	// ParallelReadBytes is the size from which the records that a search needs from a segment
	// on disk are read in parallel. The default is 32 KiB: a read costs the same in a small segment
	// as in a large, so only the tiny segments of tests are read in turn.
	ParallelReadBytes int64
	// A search for duplicates is split among goroutines if it covers ParallelSearchPositions of
	// history, with one more goroutine for every ParallelSearchIDs ids. The defaults are
	// 1,048,576 and 1,024.
	ParallelSearchPositions Position
	ParallelSearchIDs       int
	// IndexSealBytes is how much history must have been sealed before the index's memtable is sealed
	// too. By default that happens with every segment.
	IndexSealBytes int64
	// SampleStrideIDs is the distance between the ids that a search looks for first, to detect a
	// batch that was sent again. A search of less than two strides takes no sample. The default is 64.
	SampleStrideIDs int
	// RecycledBytes is the size from which a deleted blob's file is overwritten by a new segment. The default is 16 MiB, which is more than a part of a checkpoint.
	RecycledBytes int64
	// Lists gives the widths of posting lists. Replicas that share an archive must agree on it.
	Lists postings.Geometry
}

// WithDefaults returns the options with a default in place of each value that is not set.
func (o Options) WithDefaults() Options {
	if o.MemoryBytes <= 0 {
		o.MemoryBytes = 256 << 20
	}
	if o.Probe == nil {
		o.Probe = func(string) {}
	}
	if o.OnCheckpointChosen == nil {
		o.OnCheckpointChosen = func(vsr.Base) error { return nil }
	}
	if o.LogLeads == nil {
		o.LogLeads = func(vsr.Base, vsr.Point) (bool, error) { return true, nil }
	}
	t := &o.Thresholds
	t.PartRows = cmp.Or(t.PartRows, 1<<18)
	t.ParallelRestoreRows = cmp.Or(t.ParallelRestoreRows, 1<<16)
	t.WarmIndexPositions = cmp.Or(t.WarmIndexPositions, 1<<20)
	t.ParallelIndexBytes = cmp.Or(t.ParallelIndexBytes, 1<<18)
	t.ParallelReadBytes = cmp.Or(t.ParallelReadBytes, 32<<10)
	t.ParallelSearchPositions = cmp.Or(t.ParallelSearchPositions, 1<<20)
	t.ParallelSearchIDs = cmp.Or(t.ParallelSearchIDs, 1024)
	t.RecycledBytes = cmp.Or(t.RecycledBytes, 16<<20)
	t.SampleStrideIDs = cmp.Or(t.SampleStrideIDs, 64)
	return o
}
