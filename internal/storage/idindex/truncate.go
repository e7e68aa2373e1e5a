package idindex

// Truncate durably removes every position from end on, because other ids may later take those
// positions. It also discards all memtables, and the whole of any run that reaches past end. So the
// caller may have to add some earlier positions again.
//
// It must not run concurrently with Add, Seal or Work.
func (x *Index) Truncate(end uint64) error {
	if flush := x.background.flush; flush != nil {
		x.background.flush = nil
		if err := flush.abandon(); err != nil {
			return err
		}
	}
	x.mu.Lock()
	memtables := x.memtables
	forgotten := span{end, end + 1}
	for _, r := range x.runs {
		forgotten.end = max(forgotten.end, r.span.end)
	}
	for _, sf := range x.sharedFilters {
		forgotten.end = max(forgotten.end, sf.span.end)
	}
	x.memtables = nil
	x.noteBacklog()
	x.retireOverlapping(forgotten)
	x.mu.Unlock()
	for _, t := range memtables {
		x.keepOrFreeSpare(t)
	}

	for _, step := range []func() (bool, error){x.truncateSharedFilters, x.deleteRetired} {
		for more := true; more; {
			var err error
			if more, err = step(); err != nil {
				return err
			}
		}
	}
	x.changed.Store(true)
	return x.disk.fs.SyncDir(directory)
}
