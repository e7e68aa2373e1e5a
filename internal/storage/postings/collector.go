package postings

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/order"
)

const (
	// SlicePositions is how many positions a [Collector] asks its source for at a time. The archive groups ids
	// by 1,024 positions from the start of each such slice, so this must be a multiple of that.
	SlicePositions = 4096
	// A record may have 512 postings, and a transfer has two. For each position of its range, a collector holds
	// at most heldPostings, and a list that stays in memory takes at most heldListBytes.
	heldPostings  = 16
	heldListBytes = 32

	noKey Key = math.MaxUint64 // is above every key
)

var (
	// ErrUnfinished says that [Collector.Make] has done one step's work, and must be called again.
	ErrUnfinished = errors.New("the posting list is not finished")
	// ErrTooLarge says that a list must be stored, and not kept in memory. The [Collector] is then its [Producer].
	ErrTooLarge = errors.New("the posting list is too large for memory")
)

// maxBytesInMemory returns the size of the largest list of level 0 that need not be stored.
func (r Range) maxBytesInMemory() int { return heldListBytes*int(r.Width()) + PageBytes }

// A Collector makes a list from postings that come in the order of their positions. It is a multi-pass sort in
// bounded memory: each pass reads the whole range, and writes as many of the next keys as fit. Most ranges need one such pass.
//
// No checksum covers a record between its block and its postings. So an extra pass comes first, and takes the
// digest to which the [audit] holds the later passes. The working memory is reused from one list to the next.
type Collector struct {
	// Source is what the list is made from. The caller may replace it between calls, by a source of the same history.
	Source Source

	w        writer
	digested bool // the first pass has ended
	finished bool // w has written its last page

	// These describe the present pass.
	first, next     order.Position // of the range, and the first that has not been read
	fromKey, endKey Key            // the pass holds the keys in [fromKey, endKey)
	postings        []posting
	rare            [][2]int64 // the second and third sums of the postings that have any
	keyBits         Key        // the union of the keys' bits
	digest          Digest     // of the postings as they came, in the first pass

	spare    []posting // for sorting
	capacity int       // in postings
	offered  int       // how many postings the present step has read
}

// A posting is kept small, because sorting moves it several times.
type posting struct {
	key    Key
	sum    int64  // the first
	offset uint32 // from the list's first position
	rare   uint32 // an index into Collector.rare
}

// Make does one step of the work on the list of a range, which for most ranges is all the work. It returns the
// list, in memory, or else [ErrUnfinished] or [ErrTooLarge]. After any other error, the next call begins again.
func (c *Collector) Make(source Source, r Range) (*List, error) {
	c.Source = source
	if c.Unfinished() != r {
		stamp, err := source.Stamp(r.Last)
		if err != nil {
			return nil, err
		}
		c.w.Range, c.w.Stamp = r, stamp
		c.Rewind()
	}
	switch err := c.fill(r.maxBytesInMemory() + 1); {
	case err != nil:
		c.Release()
		return nil, err
	case len(c.w.out) > r.maxBytesInMemory():
		return nil, ErrTooLarge
	case !c.finished:
		return nil, ErrUnfinished
	}
	defer c.Release()
	data := bytes.Clone(c.w.out)
	return &List{Descriptor: c.w.Descriptor, Fetch: func(offset int64, length int) ([]byte, error) { return data[offset:][:length], nil }}, nil
}

// Unfinished returns the range of the list that has been begun and not released, or the zero Range.
func (c *Collector) Unfinished() Range { return c.w.Range }

// Release ends the work on a list, finished or not.
func (c *Collector) Release() {
	if usual := 4 * int(c.w.Width()); cap(c.postings) > usual {
		*c = Collector{} // transactions of many legs must not leave their memory behind
	}
	c.Source, c.w.Range = nil, Range{}
}

// Descriptor implements [Producer].
func (c *Collector) Descriptor() Descriptor { return c.w.Descriptor }

// Rewind implements [Producer].
func (c *Collector) Rewind() {
	c.w = writer{Descriptor: Descriptor{Range: c.w.Range, Stamp: c.w.Stamp}, out: c.w.out[:0]}
	c.digested, c.finished = false, false
	c.capacity = heldPostings * int(c.w.Width())
	c.beginPass(0)
}

// Next implements [Producer]. After an error of the source, the call may be repeated.
func (c *Collector) Next(bytes int) (pages []byte, done bool, _ error) {
	if err := c.fill(bytes); err != nil || len(c.w.out) < bytes && !c.finished {
		return nil, false, err
	}
	pages = c.w.out[:min(bytes, len(c.w.out))]
	c.w.out = c.w.out[len(pages):]
	return pages, c.finished && len(c.w.out) == 0, nil
}

// fill reads on until the writer has some bytes of pages or is finished, or one step's work is done.
func (c *Collector) fill(bytes int) error {
	for c.offered = 0; len(c.w.out) < bytes && !c.finished && c.offered < c.capacity; {
		slice := Range{c.next, min(c.next+SlicePositions-1, c.w.Last)}
		if err := c.Source.Collect(c, slice); err != nil {
			c.beginPass(c.fromKey)
			return err
		}
		c.next = slice.Last + 1
		if slice.Last < c.w.Last {
			continue
		}
		if err := c.endPass(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Collector) beginPass(from Key) {
	c.first, c.next = c.w.First, c.w.First
	c.fromKey, c.endKey = from, noKey
	c.postings, c.rare = c.postings[:0], append(c.rare[:0], [2]int64{})
	c.keyBits, c.digest = 0, 0
}

func (c *Collector) endPass() error {
	if !c.digested {
		c.w.Digest, c.digested = c.digest+c.w.digest(), true
		c.beginPass(0)
		return nil
	}
	c.sort()
	for i := range c.postings {
		p := &c.postings[i]
		c.w.add(p.key, &Sums{p.sum, c.rare[p.rare][0], c.rare[p.rare][1]}, c.first+order.Position(p.offset))
	}
	if c.endKey != noKey {
		c.beginPass(c.endKey)
		return nil
	}
	c.finished = true
	return c.w.finish()
}

// Add takes a posting. A key may have only one at each position.
func (c *Collector) Add(key Key, at order.Position, sums Sums) {
	c.offered++
	if !c.digested {
		c.digest.add(key, &sums, at)
	}
	if key < c.fromKey || key >= c.endKey {
		return
	}
	rare := 0
	if sums[1]|sums[2] != 0 {
		rare, c.rare = len(c.rare), append(c.rare, [2]int64{sums[1], sums[2]})
	}
	c.postings = append(c.postings, posting{key, sums[0], uint32(at - c.first), uint32(rare)})
	c.keyBits |= key
	if len(c.postings) >= c.capacity {
		c.deferHighestKeys()
	}
}

// deferHighestKeys leaves at least a quarter of the postings to a later pass. The lowest key
// always stays, because no key has more postings than the range has positions.
func (c *Collector) deferHighestKeys() {
	c.sort()
	c.endKey = c.postings[len(c.postings)*3/4].key
	c.postings = c.postings[:sort.Search(len(c.postings), func(i int) bool { return c.postings[i].key >= c.endKey })]
	rare := make([][2]int64, 1, len(c.rare))
	for i := range c.postings {
		if p := &c.postings[i]; p.rare != 0 {
			rare = append(rare, c.rare[p.rare])
			p.rare = uint32(len(rare) - 1)
		}
	}
	c.rare = rare
}

// sort is a radix sort by key. It is stable, so each key's positions stay in order.
func (c *Collector) sort() {
	const digitBits = 12 // two passes sort 16 million keys
	const mask = 1<<digitBits - 1
	c.spare = slices.Grow(c.spare[:0], len(c.postings))[:len(c.postings)]
	for shift := 0; c.keyBits>>shift != 0; shift += digitBits {
		var starts [mask + 1]uint32
		for i := range c.postings {
			starts[c.postings[i].key>>shift&mask]++
		}
		total := uint32(0)
		for digit := range c.keyBits>>shift&mask + 1 {
			starts[digit], total = total, total+starts[digit]
		}
		for i := range c.postings {
			digit := c.postings[i].key >> shift & mask
			c.spare[starts[digit]] = c.postings[i]
			starts[digit]++
		}
		c.postings, c.spare = c.spare, c.postings
	}
}
