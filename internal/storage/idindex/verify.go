package idindex

// A pageCheck is what [builder.verifyPage] remembers of the earlier pages of a section.
type pageCheck struct {
	lastHash  key     // of the last entry so far
	firstHome int64   // a search that starts before this page stops at a page that is not full
	entries   []entry // scratch space
}

// verifyPage is a read-after-write check. It decodes the section's newest page, and fails unless a
// search would find each entry there. It computes the entries' pages and their bits in the filters anew,
// because no checksum can show that a place was computed wrongly.
func (b *builder) verifyPage(p page, s *section) error {
	c, codec, number := &b.pageCheck, b.run.codec(), s.pages-1
	if number == 0 {
		c.lastHash, c.firstHome = 0, 0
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
	for i := range s.filterCount {
		if s.filters[i].rulesOutAny(c.entries) {
			return errCorruptBuffer
		}
	}
	if shared := b.run.shared; shared != nil && b.class == random && shared.rulesOutAny(c.entries) {
		return errCorruptBuffer
	}
	return nil
}
