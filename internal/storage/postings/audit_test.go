package postings

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A flippingSource corrupts the collector after it has added its postings.
type flippingSource struct {
	drawnSource
	flip func(*Collector)
}

func (s flippingSource) Collect(c *Collector, r Range) error {
	defer s.flip(c)
	return s.drawnSource.Collect(c, r)
}

func TestABitThatFlipsInACollectorGivesNoList(t *testing.T) {
	for field, flip := range map[string]func(c *Collector, bit int){
		"key":      func(c *Collector, bit int) { c.postings[bit].key ^= 1 << bit },
		"sum":      func(c *Collector, bit int) { c.postings[bit].sum ^= 1 << bit },
		"offset":   func(c *Collector, bit int) { c.postings[bit].offset ^= 1 << (bit % 32) },
		"rare sum": func(c *Collector, bit int) { c.rare[1][bit%2] ^= 1 << bit },
		"first":    func(c *Collector, bit int) { c.w.First ^= 1 << bit },
	} {
		for bit := range 64 {
			source := flippingSource{drawnSource{6, 50}, func(c *Collector) { flip(c, bit) }}
			if _, err := new(Collector).Make(source, Range{1, 256}); !errors.Is(err, ErrCorrupted) {
				t.Errorf("a flip of bit %d of a %s gave %v", bit, field, err)
			}
		}
	}
}

func TestAMergeInWhichABitFlipsIsDoneAgain(t *testing.T) {
	source, limits := drawnSource{7, 50}, ample(1, 4096)
	for field, flip := range map[string]func(m *Merge, bit int){
		"unread page":   func(m *Merge, bit int) { m.inputs[1].pages[100] ^= 1 << bit },
		"unread rows":   func(m *Merge, _ int) { m.inputs[1].rows = m.inputs[1].rows[:len(m.inputs[1].rows)-1] },
		"decoded sum":   func(m *Merge, bit int) { m.inputs[2].rows[m.inputs[2].row].sums.second ^= 1 << bit },
		"tournament":    func(m *Merge, bit int) { m.tree[1] ^= 1 << (bit % 2) },
		"row's key":     func(m *Merge, bit int) { m.w.row.key ^= 1 << bit },
		"row's offset":  func(m *Merge, bit int) { m.w.row.offsets[0] ^= 1 << bit },
		"running sum":   func(m *Merge, bit int) { m.w.page[2] ^= 1 << bit },
		"unsealed page": func(m *Merge, bit int) { m.w.page[m.w.filled-1] ^= 1 << bit },
		"directory":     func(m *Merge, bit int) { m.w.directory.entries[bit] ^= 1 << bit },
	} {
		for bit := range 8 {
			x := NewIndex(memfs.New(), Geometry{LeafWidth: 1024, FanOut: 4}, nil)
			var err error
			for x.merges[1] == nil && err == nil {
				_, err = x.Step(source, limits)
			}
			if err != nil {
				t.Fatal(err)
			}
			m := x.merges[1].Producer.(*Merge)
			if m.w.out, _, err = m.Next(PageBytes); err != nil {
				t.Fatal(err)
			}
			flip(m, bit)
			if _, err = x.Step(source, limits); !errors.Is(err, ErrCorrupted) && x.Unlisted(limits.Wanted) == 0 {
				t.Fatalf("a flip of bit %d of the %s gave %v", bit, field, err)
			}
			settle(t, x, source, limits)
			checkAll(t, x, source, limits.Wanted)
		}
	}
}

// A misreadingSource decodes one record wrongly in one of its decodings.
type misreadingSource struct {
	drawnSource
	callsLeft int // before that call
	flip      func(*Key, *Sums)
}

func (s *misreadingSource) Collect(c *Collector, r Range) error {
	c.Decode(r, func() {
		for p := r.First; p <= r.Last; p++ {
			keys, sums := s.at(p)
			if s.callsLeft == 0 && p == r.Last/2 {
				s.flip(&keys[1], &sums)
			}
			c.Add(keys[1], p, sums)
		}
		s.callsLeft--
	})
	return nil
}

func TestABitThatFlipsInADecodedRecordGivesNoList(t *testing.T) {
	for field, flip := range map[string]func(*Key, *Sums){
		"account": func(key *Key, _ *Sums) { *key ^= 1 },
		"amount":  func(_ *Key, sums *Sums) { sums[0] ^= 1 << 20 },
	} {
		for call := range 2 {
			source := &misreadingSource{drawnSource{6, 50}, call, flip}
			if _, err := new(Collector).Make(source, Range{1, 256}); !errors.Is(err, ErrCorrupted) {
				t.Errorf("a wrong %s in reading %d gave %v", field, call, err)
			}
		}
	}
}

func TestABitThatFlipsInACollectorsPlaceGivesNoList(t *testing.T) {
	for bit := range 14 {
		c, whole := Collector{StepPostings: 1}, Range{1, 4 * SlicePositions}
		_, err := c.Make(drawnSource{6, 50}, whole)
		c.next ^= 1 << bit
		for errors.Is(err, ErrUnfinished) {
			_, err = c.Make(drawnSource{6, 50}, whole)
		}
		if !errors.Is(err, ErrCorrupted) {
			t.Errorf("a flip of bit %d gave %v", bit, err)
		}
	}
}
