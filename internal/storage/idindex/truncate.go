package idindex

import (
	"math"
	"slices"
)

// Truncate durably removes every position from end on, because other ids may later take those
// positions. It also discards all memtables, and the whole of any unpartitioned run that reaches
// past end. So the caller may have to add some earlier positions again.
//
// It must not run concurrently with Add, Seal or Work.
func (x *Index) Truncate(end uint64) error {
	if err := x.dropMemtablesAfter(0); err != nil {
		return err
	}
	return x.TruncateRuns(end)
}

// TruncateRuns is [Index.Truncate] without the memtables. It must not run concurrently with Work.
func (x *Index) TruncateRuns(end uint64) error { return x.forgetDurably(span{end, math.MaxUint64}) }

// ForgetRuns durably removes the positions from first to before end from the runs. Other ids go too if they
// share a run with those. It must not run concurrently with Work.
func (x *Index) ForgetRuns(first, end uint64) error { return x.forgetDurably(span{first, end}) }

// ForgetOwn durably removes every id, from a position on, that did not come from [Index.ScanCopy]. Other
// ids go too if they share a run or a memtable with those.
//
// It must not run concurrently with Add, Seal or Work.
func (x *Index) ForgetOwn(from uint64) error {
	if err := x.dropMemtablesAfter(from); err != nil {
		return err
	}
	x.repairDescriptions()
	own := span{from, from}
	x.mu.RLock()
	for r := range x.runs.all() {
		own.end = max(own.end, min(r.ownEnd, r.span.end))
	}
	x.mu.RUnlock()
	return x.forgetDurably(own)
}

// dropMemtablesAfter discards the memtables that reach past end.
func (x *Index) dropMemtablesAfter(end uint64) error {
	if flush := x.background.flush; flush != nil {
		x.background.flush = nil
		if err := flush.abandon(); err != nil {
			return err
		}
	}
	x.addedEnd.Store(min(x.addedEnd.Load(), end))
	var dropped []*memtable
	x.mu.Lock()
	x.memtables = slices.DeleteFunc(x.memtables, func(t *memtable) bool {
		if t.span().end > end {
			dropped = append(dropped, t)
		}
		return t.span().end > end
	})
	x.noteBacklog()
	x.mu.Unlock()
	for _, t := range dropped {
		x.keepOrFreeSpare(t)
	}
	return nil
}

// forgetDurably makes sure that no run claims any position of s, even after a crash. It also finishes
// the deletion of runs that were retired earlier, since a restart would bring those back.
func (x *Index) forgetDurably(s span) error {
	x.repairDescriptions() // or a run with a wrong span would keep its file
	if s.size() > 0 {
		x.mu.Lock()
		x.forget(s)
		x.mu.Unlock()
	}
	for _, step := range []func() (bool, error){x.renameShortened, x.deleteRetired} {
		for more := true; more; {
			var err error
			if more, err = step(); err != nil {
				return err
			}
		}
	}
	x.changed.Store(true)
	return unlessGone(x.disk.fs.SyncDir(directory))
}
