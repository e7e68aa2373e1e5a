package statemachine

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// Finding what an expired segment leaves takes a scan of the segment, for which execution must not wait. Yet every
// replica must take in the result at the same entry. So one checkpoint begins a thinning, and a later checkpoint ends
// it: the first by which the log shows that there has been time enough. Until then the segment's records answer retries.
//
// A replica that is slower than that, or has just restarted, waits at the later checkpoint. That is backpressure, as a write stall is.
// Under a heavy load every replica would wait there at once, and for seconds. So execution then keeps step with the thinning.

const (
	// thinningBytesPerSecond is the pace that the log's age allows for. BenchmarkThinning shows that one core
	// is at least eight times as fast, which leaves room for a replica that has only a share of its disk's time.
	thinningBytesPerSecond = 32 << 20
	// thinningBytesPerLogByte is allowed on top of that, so thinning is faster than any load that fills history.
	thinningBytesPerLogByte = 2
	// thinningStretch multiplies the time of a thinning that has no backlog to work off. At the plain pace, thinning took
	// five times the log's own bandwidth at 120,000 transfers a second, and made a rebuild's worst seconds.
	thinningStretch = 4
	// A fast log may use thinningLead of a checkpoint interval before a thinning has read anything. An eighth held up logs whose
	// thinning would have been in time. The log leaves thinningTail of the interval for the sync of the last file.
	thinningLead, thinningTail = 1.0 / 2, 1.0 / 16
	// thinningStepBytes is how much of a segment each worker reads in one call of Thin. That nearly always takes one read.
	thinningStepBytes = storage.ScanBytes * 15 / 16
	// thinningWorkers keep up with a replica that catches up on the log, even if every record leaves a receipt.
	thinningWorkers = 3
	// minThinningBytes stands in for a smaller segment size or checkpoint interval. A tiny segment size would
	// leave a great many files for ever, and a tiny interval would take a great many checkpoints for a backlog.
	minThinningBytes = 32 << 10
	// retainIDsSteps is how many files of kept receipts span [Settings.RetainIDs], at least.
	retainIDsSteps = 8
)

// A thinning is this package's part of a [storage.Thinning]. Only Thin changes it, and only until that thinning is done.
type thinning struct {
	closed closedSeconds // those of the state, and those of the segments that have been read
	sparse closedSeconds // likewise; see [spentIDs]
	ahead  []aheadGroup  // likewise; see [spentIDs.keptAhead]
	dates  thinnedDates  // of the segments that have been read
	sieve  sieve         // of the segment that is being read
	next   ledger.Position
	last   datedPosition               // the record before next
	shares [thinningWorkers]sieveShare // working memory
	read   atomic.Int64                // how many records have been read; execution looks at this

	firstOwedBytes int64 // [spentIDs.thinningOwedBytes] when this process began the work
}

// thinningOwed returns what is left of [spentIDs.thinningOwedBytes] at a checkpoint.
func (s *replicatedState) thinningOwed(entryBytes int64, age time.Duration) int64 {
	return max(s.spent.thinningOwedBytes-thinningAllowed(entryBytes, age-s.checkpointAge), 0)
}

// thinningAllowed returns how many bytes a stretch of the log gives every replica the time to thin.
func thinningAllowed(entryBytes int64, elapsed time.Duration) int64 {
	return thinningBytesPerLogByte*entryBytes + min(elapsed, 24*time.Hour).Milliseconds()*thinningBytesPerSecond/1000
}

// ThinningSchedule returns the part of [Machine.Thin]'s work that is done, and the part of that work's time that has elapsed.
// Once all the time has elapsed, execution waits at any checkpoint for the rest of the work.
func (m *Machine) ThinningSchedule() (done, elapsed float64) {
	snap := m.snapshot.Load()
	if snap.thinning == nil {
		return 0, 1
	}
	owed := snap.spent.thinningOwedBytes - thinningAllowed(snap.entryBytes, snap.applied.Age-snap.checkpointAge)
	return snap.history.ThinningProgress(snap.thinning.read.Load()), 1 - float64(max(owed, 0))/float64(snap.thinning.firstOwedBytes)
}

// awaitThinning returns [storage.ErrBusy] or [storage.ErrDamaged] if the next entry is a checkpoint that ends
// a thinning, and the result is not ready. It also returns ErrBusy while execution is nearing that checkpoint too fast.
func (m *Machine) awaitThinning(snap *snapshot, e *groupEntry) error {
	s := &m.state
	switch {
	case s.thinning == nil:
		return nil
	case m.thinningDue(snap) && s.outrunsThinning(&snap.history, e.Age):
		m.options.Probe("store: execution keeps step with a thinning")
		return storage.ErrBusy
	case !s.checkpointDue(e) || s.thinningOwed(s.entryBytes+s.entryCost(e), e.Age) > 0:
		return nil
	}
	err := m.store.ThinningDone(&snap.history)
	if err != nil {
		m.options.Probe("store: execution waits for a thinning")
	}
	return err
}

// outrunsThinning reports whether a fast log is much further on its way to the checkpoint that ends the thinning than the thinning
// is with its work. A slower log is not held up: its checkpoint is far off, and a replica that has restarted must replay it quickly.
func (s *replicatedState) outrunsThinning(h *storage.History, age time.Duration) bool {
	logIsFast := float64(thinningBytesPerLogByte*s.entryBytes) > thinningBytesPerSecond*(age-s.checkpointAge).Seconds()
	if !logIsFast || s.thinningOwed(s.settings.CheckpointBytes, age) > 0 {
		return false
	}
	progress := h.ThinningProgress(s.thinning.read.Load())
	return float64(s.entryBytes)/float64(s.settings.CheckpointBytes) > thinningLead+(1-thinningLead-thinningTail)*progress
}

// thin runs at each checkpoint, after expiry. It ends the thinning that is due, and begins the next.
func (s *replicatedState) thin() {
	s.beginThinnedDates()
	if s.thinning != nil {
		s.spent.thinningOwedBytes = s.thinningOwed(s.entryBytes, s.applied.Age)
		if s.spent.thinningOwedBytes > 0 {
			return
		}
		s.history.EndThinning(s.rules().RefusesIDsInDoubt)
		if s.rules().DatesThinning {
			s.spent.lastThinned, s.spent.sparse, s.spent.keptAhead = s.thinning.last, s.thinning.sparse, s.thinning.ahead
		}
		if s.rules().RefusesIDsInDoubt {
			s.spent.dates = s.spent.dates.with(s.thinning.dates.under(s.rules()))
		}
		s.spent.closed, s.thinning = s.thinning.closed, nil
	}
	if s.settings.RetainIDs != 0 {
		s.spent.forgottenThrough = max(s.spent.forgottenThrough, s.history.DropKept(s.applied.Age-s.settings.RetainIDs))
	}
	s.spent.regroupAhead(s.history.FirstOfFile)
	if s.spent.forgetsIDs() && len(s.spent.sparse.pages) > 0 {
		s.spent.closed, s.spent.sparse = s.spent.closed.with(s.spent.sparse.ranges()), closedSeconds{}
	}
	// The receipts are written before any segment is deleted. A disk's headroom has room for one checkpoint interval of them.
	intervalBytes := max(s.settings.CheckpointBytes, s.entryBytes, minThinningBytes)
	s.spent.thinningOwedBytes = s.history.BeginThinning(storage.ThinningOptions{
		MaxBytes: thinningBytesPerLogByte * intervalBytes, MaxReceiptBytes: intervalBytes,
		MaxLastAge:   s.applied.Age - s.rules().MinThinningAge,
		SegmentBytes: max(s.settings.SegmentBytes, minThinningBytes), ChunkBytes: s.chunkBytes(),
		AgeStep: s.settings.RetainIDs / retainIDsSteps,
	})
	if owed := &s.spent.thinningOwedBytes; s.rules().StretchesThinning {
		*owed = max(*owed, min(thinningStretch**owed, thinningBytesPerLogByte*s.settings.CheckpointBytes))
	}
	s.thinning = s.spent.resumeThinning()
}

// resumeThinning prepares for the work of the thinning that is under way. It returns nil if there is none.
func (s *spentIDs) resumeThinning() *thinning {
	if s.thinningOwedBytes == 0 {
		return nil
	}
	return &thinning{closed: s.closed, sparse: s.sparse, ahead: slices.Clip(s.keptAhead), firstOwedBytes: s.thinningOwedBytes}
}

// thinningDue reports whether Thin can advance a thinning. A receipt's digest needs the accounts' ids.
func (m *Machine) thinningDue(snap *snapshot) bool {
	if snap.thinning == nil || snap.unloaded != nil || snap.corruption() != nil {
		return false
	}
	return errors.Is(m.store.ThinningDone(&snap.history), storage.ErrBusy)
}

// Thinning reports whether Thin has a thinning to advance.
func (m *Machine) Thinning() bool { return m.thinningDue(m.snapshot.Load()) }

// Thin does one bounded step of thinning. It may run beside [Machine.CompactIndex]. Call it while [State.ThinDue].
// An urgent step may use several processors.
func (m *Machine) Thin(urgent bool) error {
	snap := m.snapshot.Load()
	if !m.thinningDue(snap) {
		m.store.DiscardAbandonedThinning(&snap.history)
		return nil
	}
	return m.store.Thin(&snap.history, func(span segment.Span, keep func(*kept.Receipt)) (bool, error) {
		return m.sift(snap, span, urgent, keep)
	})
}

// CompactIndex does one bounded step of work on the id index. Call it while [State.IndexDue].
func (m *Machine) CompactIndex() error { return m.store.Compact() }

// Compact is Thin and then CompactIndex, for an owner that has one lane for both. Call it while [State.CompactDue].
func (m *Machine) Compact() error {
	if err := m.Thin(true); err != nil {
		return err
	}
	return m.CompactIndex()
}

// sift is a [storage.Sieve].
func (m *Machine) sift(snap *snapshot, span segment.Span, urgent bool, keep func(*kept.Receipt)) (done bool, err error) {
	t := snap.thinning
	from := max(t.next, span.First)
	workers := 1
	if urgent && span.Size >= m.options.Thresholds.ParallelIndexBytes {
		workers = thinningWorkers
	}
	count := min(int64(workers)*(thinningStepBytes*int64(span.Count)/span.Size+1), int64(span.End()-from))
	start := func(share int) ledger.Position { return from + ledger.Position(int(count)*share/workers) }
	var errs [thinningWorkers]error
	m.options.Scheduler.Parallel("shares of a thinning", workers, workers, func(_, i int) {
		errs[i] = m.siftShare(snap, &t.shares[i], start(i), start(i+1))
	})
	if err := cmp.Or(errs[:]...); err != nil {
		return false, err
	}
	for i := range workers {
		t.sieve.take(&t.shares[i], keep)
	}
	t.next, t.last = start(workers), t.shares[workers-1].last
	t.read.Add(count)
	if t.next < span.End() {
		return false, nil
	}
	closed, sparse := t.sieve.finish(keep)
	if len(t.sieve.ahead) > 0 {
		t.ahead = append(t.ahead, aheadGroup{span.First, closedSeconds{}.with(t.sieve.ahead)})
	}
	t.dates = t.dates.with(t.sieve.dates)
	t.closed, t.sparse, t.sieve = t.closed.with(closed), t.sparse.with(sparse), sieve{}
	return true, nil
}

// siftShare fills a share with the records in [from, to).
func (m *Machine) siftShare(snap *snapshot, share *sieveShare, from, to ledger.Position) error {
	share.reset()
	share.keepsCuts = snap.spent.dates.complete
	known := true
	decode := func(b segment.Block) (rest []byte, ok bool) {
		records, rest, ok := share.skimmer.Skim(b.Data, b.Skip, b.Count)
		known = known && share.takeBlock(from, records, &snap.accounts)
		from += ledger.Position(len(records))
		return rest, ok
	}
	for from < to {
		if err := m.store.Scan(&snap.history, from, int(to-from), true, decode); err != nil {
			return err
		}
	}
	share.digestBodies()
	if !known {
		snap.history.Corruption().Report(errUnknownOrdinal)
		return errUnknownOrdinal
	}
	return nil
}
