package idindex

// A pageCheck is what [builder.verifyPage] remembers of the earlier pages of a section.
type pageCheck struct {
	lastHash  key     // of the last entry so far
	firstHome int64   // a search that starts before this page stops at a page that is not full
	entries   []entry // scratch space

	// Each filter's open block is built a second time, from the pages. That costs less than keeping its parity bits right meanwhile.
	block uint64
	twins [maxFilters][]uint64
}

// verifyPage is a read-after-write check. It decodes the section's newest page, and fails unless a
// search would find each entry there. It computes the entries' pages and their bits in the filters anew,
// because no checksum can show that a place was computed wrongly.
func (b *builder) verifyPage(p page, s *section) error {
	c, codec, number := &b.pageCheck, b.run.codec(), s.pages-1
	if number == 0 {
		c.lastHash, c.firstHome, c.block = 0, 0, 0
	}
	c.entries = resized(c.entries, codec.count(p))
	for i := range c.entries {
		e := codec.get(p, i)
		if e.hash < c.lastHash {
			return errCorruptBuffer
		}
		c.entries[i], c.lastHash = e, e.hash
		b.outputSum += e.checksum(b.class)
	}
	// The entries are in order, and so are their home pages.
	if len(c.entries) > 0 && (b.run.home(b.class, c.entries[0].hash) < c.firstHome || b.run.home(b.class, c.lastHash) > number) {
		return errCorruptBuffer
	}
	if len(c.entries) < codec.capacity {
		c.firstHome = number + 1
	}
	for entries := c.entries; len(entries) > 0 && s.filterCount > 0; {
		block, count := s.filters[0].nextBlock(entries)
		if block != c.block && !c.sealBlock(s) {
			return errCorruptBuffer
		}
		for i := range s.filterCount {
			addToBlock(c.twin(s, i), s.filters[i].multiplier, entries[:count])
		}
		c.block, entries = block, entries[count:]
	}
	if shared := b.run.shared; shared != nil && b.class == random && shared.rulesOutAny(c.entries) {
		return errCorruptBuffer
	}
	return nil
}

func (c *pageCheck) twin(s *section, filter int64) []uint64 {
	if c.twins[filter] == nil {
		c.twins[filter] = make([]uint64, s.filters[filter].blockWords-1)
	}
	return c.twins[filter]
}

// sealBlock ends the open block of each of a section's filters, and reports whether each equals its twin.
func (c *pageCheck) sealBlock(s *section) (same bool) {
	same = true
	for i := range s.filterCount {
		same = c.block < s.filters[i].blocks && s.filters[i].seal(c.block, c.twin(s, i)) && same
	}
	return same
}
