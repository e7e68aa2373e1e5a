package statemachine

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

const (
	// paceWindow is the span of the log's age over which the pace of writes is taken. A whole day evens out its peaks.
	paceWindow = 24 * time.Hour
	// leastPaceSpan keeps a short burst from being taken for the pace of days.
	leastPaceSpan = 10 * time.Minute
)

// KeptReceiptBytes is about how much disk one kept receipt takes, with its entry in the id index.
const KeptReceiptBytes = 36

// KeptReceipts is the amount of the receipts that expired history has left.
type KeptReceipts struct {
	Count int64
	Bytes int64 // of their files, without the id index
}

// Growth describes history, how fast it grows, and what limits it. It comes from the stored
// segments, so a process knows it as soon as it starts.
type Growth struct {
	Bytes, IDs     int64   // that are retained
	RandomShare    float64 // the fraction of the ids that are not ordered by time
	BytesPerSecond float64 // over the last day, or all history if that is shorter; 0 if it is too short to tell
	// MeanIDsPerSecond is the pace over the log's whole life, which is known however little history is retained.
	MeanIDsPerSecond float64

	Kept      KeptReceipts
	KeptShare float64 // about what fraction of the retained records will leave a receipt when they expire
	// OpeningShare is the part of KeptShare that is due to openings of accounts.
	OpeningShare float64

	KeepsIDs         bool // see [legacy.Rules.KeepsIDs]
	RetainIDs        time.Duration
	RetainBytes      int64
	RetainAge        time.Duration
	UntilExpiry      time.Duration // how long until the oldest history reaches RetainAge; 0 if it has, or there is no such limit
	IndexMemoryBytes int64         // 0 if it is left to the index's default
}

// LastingShare returns about what fraction of the disk that a record takes, with its entry in the id index, is
// still taken after the record has expired. A small record takes less than its kept receipt, so this may exceed one.
func (g Growth) LastingShare() float64 {
	if !g.KeepsIDs || g.IDs == 0 {
		return 0
	}
	return g.KeptShare * KeptReceiptBytes / (float64(g.Bytes)/float64(g.IDs) + KeptReceiptBytes - kept.MinReceiptBytes)
}

// Under returns the same history with the retention of other settings.
func (g Growth) Under(s Settings) Growth {
	if s.RetainAge != g.RetainAge {
		g.UntilExpiry = 0
	}
	g.RetainBytes, g.RetainAge, g.RetainIDs = s.RetainBytes, s.RetainAge, s.RetainIDs
	return g
}

// Growth returns the figures from which the size of history is forecast.
func (m *Machine) Growth() Growth {
	snap := m.snapshot.Load()
	g := Growth{
		Bytes: snap.history.Bytes(), IDs: int64(snap.history.End() - snap.history.Oldest()),
		RetainBytes: snap.settings.RetainBytes, RetainAge: snap.settings.RetainAge, IndexMemoryBytes: m.options.Index.MemoryBytes,
		KeepsIDs: snap.rules.KeepsIDs,
	}
	bytes, since := snap.history.BytesSince(max(snap.applied.Age-paceWindow, time.Millisecond)) // imported history has no age
	if span := snap.applied.Age - since; span >= leastPaceSpan {
		g.BytesPerSecond = float64(bytes) / span.Seconds()
	}
	written := snap.history.Last() - snap.accounts.Imported(snap.history.Last())
	g.MeanIDsPerSecond = float64(written) / max(snap.applied.Age, leastPaceSpan).Seconds()
	_, oldest := snap.history.BytesSince(0)
	g.UntilExpiry = max(g.RetainAge-(snap.applied.Age-oldest), 0)
	g.RandomShare = m.IndexStats().RandomShare
	g.Kept, g.RetainIDs = snap.kept(), snap.settings.RetainIDs
	if h := &snap.history; g.Kept.Count > 0 {
		// The index also has the ids of kept receipts, which say nothing of the present mix.
		random := m.IndexStats().RandomIDs - int64(h.Kept()[kept.Undated].Count)
		g.RandomShare = min(max(float64(random)/float64(max(h.End()-h.FirstRecord(), 1)), 0), 1)
	}
	g.KeptShare = min(snap.datedKeptShare()+g.RandomShare, 1)
	dated, undated := snap.retainedOpenings()
	records := float64(max(g.IDs, 1))
	g.OpeningShare = min(dated/records, snap.datedKeptShare()) + min(undated/records, g.RandomShare)
	return g
}

// retainedOpenings estimates how many retained records must have opened accounts with and without a UUIDv7.
func (s *snapshot) retainedOpenings() (dated, undated float64) {
	const maxSamples = 251
	expired := int(s.history.Oldest() - 1)
	count := s.accounts.Len() - expired
	samples := min(count, maxSamples)
	for i := range samples {
		weight := float64(count) / float64(samples)
		if Dated(s.accounts.ID(ledger.Ordinal(1 + expired + i*count/samples))) {
			dated += weight
		} else {
			undated += weight
		}
	}
	return dated, undated
}

// datedKeptShare returns the fraction of the latest thinned records that have left a receipt although they had a UUIDv7.
func (s *snapshot) datedKeptShare() float64 {
	newest := s.history.NewestThinned()
	return float64(newest.Kept[kept.Dated].Count) / float64(max(newest.Count, 1))
}

func (s *snapshot) kept() KeptReceipts {
	return KeptReceipts{Count: int64(s.history.Kept().Count()), Bytes: s.history.Kept().Bytes()}
}

// IndexStats returns the figures of the id index, which are zero until the index is open.
func (m *Machine) IndexStats() idindex.Stats {
	if index := m.store.Index(); index != nil {
		return index.Stats()
	}
	return idindex.Stats{}
}
