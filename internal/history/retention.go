package history

import (
	"slices"
	"time"
)

// An id is remembered only while its operation is retained. After that a retry
// runs again and a look-up finds nothing, and neither is a fault. So that this
// can't excuse a real loss, an operation counts as expired only if a replica
// said so, and the retention settings allow it.

// recordBytes is twice what a replica needs, on average, to store an operation
// without its memo. It turns retained bytes into a number of operations that must still be held.
const recordBytes = 64

// clockSlack is for the drift between a witness's clock and its machine's.
const clockSlack = 100 * time.Millisecond

// A moment is how far the log may have come: in positions, in its own time, and in true time.
type moment struct {
	position uint64
	stamp    int64
	time     int64
}

// stamp returns a position's timestamp, if history expires by age and anyone saw it.
func (c *checker) stamp(position uint64) int64 { return int64(c.stamps.load(position)) }

// momentOf returns the moment of an answer. An entry can expire history without taking
// a position, so its time is known only to be before the next one's, or the witness's own.
func (c *checker) momentOf(done int64, readAt uint64) moment {
	position := max(readAt, c.seenBy(done))
	return moment{position, max(c.stamp(position+1), done+int64(c.meta.Skew+clockSlack)), done}
}

// mayHaveExpired reports whether the operation at old could be gone by some moment.
func (c *checker) mayHaveExpired(old uint64, now moment) bool {
	// A history with no final log fails anyway, and has no replica's word to go by.
	return (old < c.oldest.Load() || len(c.finals) == 0) && c.retentionAllows(old, now)
}

func (c *checker) retentionAllows(old uint64, now moment) bool {
	keep := c.meta.Retention
	if keep.Bytes > 0 {
		// Strangers' memos may be of any size.
		size := int64(recordBytes + c.meta.Shape.MemoBytes)
		if c.meta.Shared || c.meta.Before > 0 {
			size = recordBytes + maxMemoBytes
		}
		if old <= now.position && now.position-old >= uint64(keep.Bytes/size) {
			return true
		}
	}
	if keep.Age == 0 {
		return false
	}
	// What nobody saw has no stamp, and passes: it was there beforehand, or the record is incomplete.
	// The stamps are the finer measure, but mean nothing once most clocks have been wrong.
	clocksWereWrong := slices.ContainsFunc(c.clockErrors, func(e clockError) bool { return e.from <= now.time })
	oldByStamps := now.stamp-c.stamp(old) >= int64(keep.Age) || clocksWereWrong
	return oldByStamps && c.serviceSince(old, now.time) >= keep.Age
}

func (c *checker) judgeExpiries(w *worker) {
	for _, p := range c.expiries {
		w.checked[expiryIsJustified]++
		if p.Oldest <= p.From || !c.retentionAllows(p.Oldest-1, moment{c.last, c.momentOf(p.Done, 0).stamp, p.Done}) {
			c.fail(expiryIsJustified, "a reader of position %d was told at %s that the oldest is %d, of %d in all", p.From, c.when(p.Done), p.Oldest, c.last)
		}
	}
}
