package headroom

import "sort"

// Surcharges has the [ledger.Surcharge.DiskBytes] of the entries that a primary has proposed, until every voter's measurement shows them.
type Surcharges struct {
	entries []surcharge // in log order
}

type surcharge struct {
	index         uint64
	before, after int64 // running totals, in bytes
}

// Add notes an entry, which replaces any that were noted from its index on.
func (s *Surcharges) Add(index uint64, bytes int64) {
	s.entries = s.entries[:s.countThrough(index-1)]
	if bytes > 0 {
		s.entries = append(s.entries, surcharge{index, s.total(), s.total() + bytes})
	}
}

// After returns the sum for the entries after an index.
func (s *Surcharges) After(index uint64) int64 {
	if first := s.countThrough(index); first < len(s.entries) {
		return s.total() - s.entries[first].before
	}
	return 0
}

// Forget drops the entries through an index.
func (s *Surcharges) Forget(index uint64) { s.entries = s.entries[s.countThrough(index):] }

func (s *Surcharges) total() int64 {
	if len(s.entries) == 0 {
		return 0
	}
	return s.entries[len(s.entries)-1].after
}

func (s *Surcharges) countThrough(index uint64) int {
	return sort.Search(len(s.entries), func(i int) bool { return s.entries[i].index > index })
}
