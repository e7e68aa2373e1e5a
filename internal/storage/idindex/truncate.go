package idindex

// Truncate durably forgets every position from end on, because other ids may come to hold those
// positions. It also forgets all that is only in memory, and any run that reaches past end, so
// some earlier positions may have to be added again.
//
// It must not run beside Add, Seal or Work.
func (x *Index) Truncate(end uint64) error {
	if flush := x.chores.flush; flush != nil {
		x.chores.flush = nil
		if err := flush.abandon(); err != nil {
			return err
		}
	}
	x.mu.Lock()
	tables, forgotten := x.tables, span{end, end + 1}
	for _, r := range x.runs {
		forgotten.end = max(forgotten.end, r.span.end)
	}
	for _, g := range x.gates {
		forgotten.end = max(forgotten.end, g.span.end)
	}
	x.tables = nil
	x.noteBacklog()
	x.retireOverlapping(forgotten)
	x.mu.Unlock()
	for _, t := range tables {
		x.offerSpare(t)
	}

	for _, step := range []func() (bool, error){x.narrowGates, x.deleteRetired} {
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
