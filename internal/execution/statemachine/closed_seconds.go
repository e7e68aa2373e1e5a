package statemachine

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// Dated reports whether an id is a UUIDv7. Any other id leaves a kept receipt when its record expires.
func Dated(id ledger.ID) bool { return kept.SectionOf((*[16]byte)(&id)) == kept.Dated }

// millisOf and secondOf return the Unix time at which a UUIDv7 is dated.
func millisOf(id ledger.ID) int64  { return millisAt(&id) }
func millisAt(id *ledger.ID) int64 { return int64(binary.BigEndian.Uint64(id[:]) >> 16) }
func secondOf(id ledger.ID) int64  { return millisOf(id) / 1000 }

// A secondRange is an inclusive range of Unix seconds, which are not negative.
type secondRange struct{ first, last int64 }

// joinRanges sorts some ranges in place, and joins those that have at most maxGap seconds between them. There must be at least one.
func joinRanges(all []secondRange, maxGap int64) []secondRange {
	slices.SortFunc(all, func(a, b secondRange) int { return cmp.Compare(a.first, b.first) })
	joined := all[:1]
	for _, r := range all[1:] {
		if last := &joined[len(joined)-1]; r.first <= last.last+1+maxGap {
			last.last = max(last.last, r.last)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

const (
	pageSeconds = 1 << 16 // about 18 hours
	bitmapBytes = pageSeconds / 8
	runBytes    = 4
)

// closedSeconds is an immutable set of seconds, compressed as a roaring bitmap is. A year takes 4 KB if all
// its seconds are closed, and never more than 4 MB. The encoding depends on the set alone.
//
// A single cut-off time would be simpler, but one spell of clocks that were a year ahead would close that whole year.
type closedSeconds struct {
	pages []secondsPage // in order, and none empty
	last  int64         // the latest second in the set
	check uint64        // the check word of the other fields
}

// A secondsPage holds the closed seconds from number*pageSeconds on. Its data is a bitmap if it has
// bitmapBytes. Otherwise it is shorter, and has the first and last second of each run as 16-bit offsets.
type secondsPage struct {
	number int64
	data   []byte
}

// covers reports whether an id is a UUIDv7 that is dated in the set.
func (c *closedSeconds) covers(id ledger.ID) bool {
	second := secondOf(id)
	if second > c.last || !Dated(id) {
		return false
	}
	i, found := c.findPage(second / pageSeconds)
	return found && c.pages[i].has(second)
}

func (c *closedSeconds) findPage(number int64) (i int, found bool) {
	return slices.BinarySearchFunc(c.pages, number, func(p secondsPage, number int64) int { return cmp.Compare(p.number, number) })
}

func (p secondsPage) has(second int64) bool {
	if len(p.data) == bitmapBytes {
		return p.data[second%pageSeconds/8]>>(second%8)&1 != 0
	}
	count := len(p.data) / runBytes
	i := sort.Search(count, func(i int) bool { return p.run(i).last >= second })
	return i < count && p.run(i).first <= second
}

func (p secondsPage) run(i int) secondRange {
	start, offsets := p.number*pageSeconds, p.data[i*runBytes:]
	return secondRange{start + int64(binary.LittleEndian.Uint16(offsets)), start + int64(binary.LittleEndian.Uint16(offsets[2:]))}
}

// ranges lists the page's seconds in order.
func (p secondsPage) ranges() (all []secondRange) {
	if len(p.data) != bitmapBytes {
		for i := range len(p.data) / runBytes {
			all = append(all, p.run(i))
		}
		return all
	}
	for second := p.number * pageSeconds; second < (p.number+1)*pageSeconds; second++ {
		if p.has(second) {
			all = append(all, secondRange{second, second})
		}
	}
	return all
}

// with returns a page that also has some ranges, which lie within the page.
func (p secondsPage) with(more []secondRange) secondsPage {
	runs := joinRanges(append(p.ranges(), more...), 0)
	if len(runs)*runBytes < bitmapBytes {
		p.data = nil
		for _, r := range runs {
			p.data = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(p.data, uint16(r.first)), uint16(r.last))
		}
		return p
	}
	p.data = make([]byte, bitmapBytes)
	for _, r := range runs {
		for second := r.first; second <= r.last; second++ {
			p.data[second%pageSeconds/8] |= 1 << (second % 8)
		}
	}
	return p
}

// with returns a set that also has some ranges. If c fails its check word, so does the result.
func (c closedSeconds) with(more []secondRange) closedSeconds {
	byPage := map[int64][]secondRange{}
	for _, r := range more {
		for number := r.first / pageSeconds; number <= r.last/pageSeconds; number++ {
			byPage[number] = append(byPage[number], secondRange{max(r.first, number*pageSeconds), min(r.last, (number+1)*pageSeconds-1)})
		}
	}
	before := c.sum()
	c.pages = slices.Clone(c.pages)
	for number, ranges := range byPage {
		i, found := c.findPage(number)
		if !found {
			c.pages = slices.Insert(c.pages, i, secondsPage{number: number})
		}
		c.pages[i] = c.pages[i].with(ranges)
	}
	c.findLast()
	c.check += c.sum() - before
	return c
}

// ranges lists the set's seconds in order.
func (c *closedSeconds) ranges() (all []secondRange) {
	for _, page := range c.pages {
		all = append(all, page.ranges()...)
	}
	return all
}

func (c *closedSeconds) findLast() {
	if len(c.pages) == 0 {
		return
	}
	if ranges := c.pages[len(c.pages)-1].ranges(); len(ranges) > 0 {
		c.last = ranges[len(ranges)-1].last
	}
}

func (c *closedSeconds) sum() uint64 {
	sum := uint64(c.last)
	for _, p := range c.pages {
		sum += xxh3.HashSeed(p.data, uint64(p.number))
	}
	return sum
}

// sound reports whether no bit of the set has flipped in memory.
func (c *closedSeconds) sound() bool { return c.check == c.sum() }

func (c *closedSeconds) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(c.pages)))
	for _, p := range c.pages {
		b = wire.AppendBytes(binary.AppendUvarint(b, uint64(p.number)), p.data)
	}
	return b
}

func readClosedSeconds(in *wire.Reader) (c closedSeconds) {
	for i := range in.Count(runBytes) {
		p := secondsPage{int64(in.Uvarint()), slices.Clone(in.Bytes())}
		in.Require(len(p.data) > 0 && len(p.data) <= bitmapBytes && len(p.data)%runBytes == 0)
		in.Require(p.number >= 0 && p.number < 1<<32 && (i == 0 || p.number > c.pages[i-1].number))
		c.pages = append(c.pages, p)
	}
	c.findLast()
	c.check = c.sum()
	return c
}
