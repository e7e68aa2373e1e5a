package idindex

import "math"

// A cursor yields one sorted list of entries: from a sorter, or from a run's section.
type cursor struct {
	entries   []entry // ready to be taken
	decoded   []entry // the memory for those
	next, end int64   // partitions still to sort, or blocks still to read

	sorter *sorter

	run    *run
	from   uint64 // earlier positions come from another cursor
	unread []byte // pages read, but not yet decoded
	buffer []byte
}

// cursor returns one over a section's entries, without those before a position.
func (r *run) cursor(c class, from uint64) cursor {
	return cursor{run: r, from: from, next: r.firstPage(c), end: r.firstPage(c) + r.sections[c].pages}
}

// refill makes entries non-empty, unless the list has ended.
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
		c.unread, c.next = c.buffer[:size], c.next+size/int64(blockBytes)
	}
	p, decoded := page(c.unread[:blockBytes]), c.decoded[:0]
	for i := range p.count() {
		if position := c.run.span.first + p.offset(i); position >= c.from {
			decoded = append(decoded, entry{p.hash(i), position})
		}
	}
	c.decoded, c.unread = decoded, c.unread[blockBytes:]
	return nil
}

// A merger yields the entries of a few cursors in order of hash.
//
// Each head is a cursor's next hash with the cursor's number in its spare low
// bits. For so few, a minimum without branches is quicker than a heap.
type merger struct {
	cursors   []cursor
	heads     []key
	stepBytes int
	failed    *run // the input that could not be read
}

const exhausted key = math.MaxUint64

// start must be called before least or take.
func (m *merger) start() error {
	m.heads = make([]key, len(m.cursors))
	for i := range m.cursors {
		if err := m.load(i); err != nil {
			return err
		}
	}
	return nil
}

// least returns the smallest head, which is exhausted if no entries are left.
func (m *merger) least() key {
	least := exhausted
	for _, head := range m.heads {
		least = min(least, head)
	}
	return least
}

// take removes the entry that a head stands for.
func (m *merger) take(head key) (entry, error) {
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

func (m *merger) load(i int) error {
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
