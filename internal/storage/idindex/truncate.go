package idindex

import "math"

// Truncate durably removes every position from end on, because other ids may later take those
// positions. It also discards all memtables, and the whole of any unpartitioned run that reaches
// past end. So the caller may have to add some earlier positions again.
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
	x.memtables = nil
	x.noteBacklog()
	x.forget(span{end, math.MaxUint64})
	x.mu.Unlock()
	for _, t := range memtables {
		x.keepOrFreeSpare(t)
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
	return x.disk.fs.SyncDir(directory)
}
