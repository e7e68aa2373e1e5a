package idindex

import "math"

// A cursor is an iterator over entries in order of hash. Its source is either a sorter or one
// section of a run.
type cursor struct {
	entries   []entry // decoded entries that have not been consumed
	decoded   []entry // the memory behind entries, which each refill reuses
	next, end int64   // the partitions still to sort, or the blocks still to read

	// This is set if the source is a sorter.
	sorter *sorter

	// These are set if the source is a run.
	run    *run
	from   uint64 // entries before this position are skipped, as an overlapping run has them
	unread []byte // pages in buffer that have not been decoded
	buffer []byte
}

// cursor returns a cursor over a section's entries at or after a position.
func (r *run) cursor(c class, from uint64) cursor {
	return cursor{run: r, from: from, next: r.firstPage(c), end: r.firstPage(c) + r.sections[c].pages}
}

// refill makes c.entries non-empty, unless the source has ended.
func (c *cursor) refill(stepBytes int) error {
	for len(c.entries) == 0 && (len(c.unread) > 0 || c.next < c.end) {
		if c.sorter != nil {
			c.decoded = c.sorter.appendPartition(c.decoded[:0], c.next)
			c.next++
		} else if err := c.decodePage(stepBytes); err != nil {
			return err
		}
		c.entries = c.decoded
	}
	return nil
}

func (c *cursor) decodePage(stepBytes int) error {
	blockBytes := c.run.blockBytes
	if len(c.unread) == 0 {
		size := min(int64(stepBytes), (c.end-c.next)*int64(blockBytes))
		if c.buffer == nil {
			c.buffer = buffer(int(size))
		}
		if err := c.run.read(c.buffer[:size], c.next); err != nil {
			return err
		}
		c.unread = c.buffer[:size]
		c.next += size / int64(blockBytes)
	}
	p, decoded := page(c.unread[:blockBytes]), c.decoded[:0]
	for i := range p.count() {
		if position := c.run.span.first + p.offset(i); position >= c.from {
			decoded = append(decoded, entry{p.hash(i), position})
		}
	}
	c.decoded = decoded
	c.unread = c.unread[blockBytes:]
	return nil
}

// A mergingIterator is a k-way merge: it yields the entries of a few cursors in order of hash. For
// so few cursors, a linear scan without branches is quicker than a heap.
type mergingIterator struct {
	cursors   []cursor
	heads     []key // each cursor's next hash, with the cursor's index in the unused low bits
	stepBytes int   // the size of one read from an input
	failed    *run  // the input that could not be read, or nil
}

// exhausted is the head of a cursor that has ended.
const exhausted key = math.MaxUint64

// start must be called before least or take.
func (m *mergingIterator) start() error {
	m.heads = make([]key, len(m.cursors))
	for i := range m.cursors {
		if err := m.load(i); err != nil {
			return err
		}
	}
	return nil
}

// least returns the smallest head, which is exhausted if no entries are left.
func (m *mergingIterator) least() key {
	least := exhausted
	for _, head := range m.heads {
		least = min(least, head)
	}
	return least
}

// take consumes and returns the entry for a head that least returned.
func (m *mergingIterator) take(head key) (entry, error) {
	i := int(head &^ hashMask)
	c := &m.cursors[i]
	e := c.entries[0]
	c.entries = c.entries[1:]
	if len(c.entries) == 0 {
		return e, m.load(i)
	}
	m.heads[i] = c.entries[0].hash | key(i)
	return e, nil
}

// load refills cursor i and sets its head.
func (m *mergingIterator) load(i int) error {
	c := &m.cursors[i]
	if err := c.refill(m.stepBytes); err != nil {
		m.failed = c.run
		return err
	}
	m.heads[i] = exhausted
	if len(c.entries) > 0 {
		m.heads[i] = c.entries[0].hash | key(i)
	}
	return nil
}
