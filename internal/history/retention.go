package history

// An id is remembered only while its operation is retained. After that a retry
// runs again and a look-up finds nothing, and neither is a fault. So that this
// can't excuse a real loss, an operation counts as expired only if a replica
// said so, and the retention settings allow it.

// recordBytes is twice what a replica needs, on average, to store an operation
// without its memo. It turns retained bytes into a number of operations that must still be held.
const recordBytes = 64

// mayHaveExpired reports whether the operation at old could be gone by the time
// that the log had reached now.
func (c *checker) mayHaveExpired(old, now uint64) bool {
	// A history with no final log fails anyway, and has no replica's word to go by.
	return (old < c.oldest.Load() || len(c.finals) == 0) && c.retentionAllows(old, now)
}

func (c *checker) retentionAllows(old, now uint64) bool {
	keep := c.meta.Retention
	if keep.Bytes > 0 {
		// Strangers' memos may be of any size.
		size := int64(recordBytes + c.meta.Shape.MemoBytes)
		if c.meta.Shared || c.meta.Before > 0 {
			size = recordBytes + maxMemoBytes
		}
		if old <= now && now-old >= uint64(keep.Bytes/size) {
			return true
		}
	}
	if keep.Age > 0 {
		// Had anyone seen it, or what came before it, that long before the end?
		// The slack is for the time that an answer takes to arrive.
		slack := int64(c.meta.resumeWithin())
		if old <= max(c.meta.Preloaded, c.meta.Before) {
			return true
		}
		for _, f := range c.frontiers {
			if f.before(c.latest-int64(keep.Age)+slack) >= old {
				return true
			}
		}
	}
	return false
}

func (c *checker) judgeExpiries(w *worker) {
	for _, p := range c.expiries {
		w.checked[expiryIsJustified]++
		if p.Oldest <= p.From || !c.retentionAllows(p.Oldest-1, c.last) {
			c.fail(expiryIsJustified, "a reader of position %d was told at %s that the oldest is %d, of %d in all", p.From, c.when(p.Done), p.Oldest, c.last)
		}
	}
}
