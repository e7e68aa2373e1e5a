package postings

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

const (
	// SlicePositions is how many positions a [Collector] asks its source for at a time. The archive groups ids
	// by 1,024 positions from the start of each such slice, so this must be a multiple of that.
	SlicePositions = 4096
	// A record may have 512 postings, and a transfer has two. For each position of its range, a collector holds
	// at most heldPostings, and a list that stays in memory takes at most heldListBytes.
	heldPostings  = 16
	heldListBytes = 32

	// writtenPostings is how many postings are written between two looks at the step's limits.
	writtenPostings = 32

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
// No checksum covers a record between its block and its postings. So the first pass decodes each record twice, and the extra
// decoding gives the digest to which the [audit] holds the list. The working memory is reused from one list to the next.
type Collector struct {
	// Source is what the list is made from. The caller may replace it between calls, by a source of the same history.
	Source Source
	// StepPostings, unless it is zero, is about how many postings one step reads or writes. Otherwise a step is up to a whole pass.
	StepPostings int

	w         writer
	digesting bool // the source is decoding records for the digest alone
	finished  bool // w has written its last page

	// These describe the present pass.
	next            order.Position // the first that has not been read
	fromKey, endKey Key            // the pass holds the keys in [fromKey, endKey)
	postings        []posting
	rare            [][2]int64 // the second and third sums of the postings that have any
	keyBits         Key        // the union of the keys' bits
	digest          Digest     // of the ranges and postings as they came, in the first pass

	unwritten []uint64 // the sorted postings that are left, once the pass has read them all

	sorted, spare []uint64 // see [Collector.sort]
	capacity      int      // in postings
	offered       int      // how many postings the present step has read or written
}

// A posting is kept small, so that those of a list stay in the processor's cache.
type posting struct {
	key    Key
	sum    int64  // the first
	offset uint32 // from the list's first position
	rare   uint32 // an index into Collector.rare
}

// Make does one step of the work on the list of a range. It returns the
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
		*c = Collector{StepPostings: c.StepPostings} // transactions of many legs must not leave their memory behind
	}
	c.Source, c.w.Range = nil, Range{}
}

// Descriptor implements [Producer].
func (c *Collector) Descriptor() Descriptor { return c.w.Descriptor }

// Rewind implements [Producer].
func (c *Collector) Rewind() {
	c.w = writer{Descriptor: Descriptor{Range: c.w.Range, Stamp: c.w.Stamp}, out: c.w.out[:0]}
	c.digesting, c.finished = false, false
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
	stepPostings := cmp.Or(c.StepPostings, c.capacity)
	for c.offered = 0; len(c.w.out) < bytes && !c.finished && c.offered < stepPostings; {
		advance := c.readSlice
		if c.next > c.w.Last {
			advance = c.writeSlice
		}
		if err := advance(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Collector) beginPass(from Key) {
	c.next = c.w.First
	c.fromKey, c.endKey = from, noKey
	c.postings, c.rare = c.postings[:0], append(c.rare[:0], [2]int64{})
	c.keyBits, c.digest = 0, 0
}

// readSlice reads the next positions. If those end a pass, it sorts the postings.
func (c *Collector) readSlice() error {
	slice := Range{c.next, min(c.next+SlicePositions-1, c.w.Last)}
	if err := c.Source.Collect(c, slice); err != nil {
		c.beginPass(c.fromKey)
		return err
	}
	c.next = slice.Last + 1
	if slice.Last < c.w.Last {
		return nil
	}
	if c.fromKey == 0 {
		c.w.Digest = c.digest
	}
	c.unwritten = c.sort()
	c.offered += len(c.postings)
	return nil
}

// Decode calls decode, which must decode the records of a range and add their postings. In the first pass it calls decode twice.
// A source should then check that the records' bytes are still intact, since both calls would agree on a bit that flipped before them.
func (c *Collector) Decode(r Range, decode func()) {
	if c.fromKey == 0 {
		c.digest += r.digest()
		c.digesting = true
		decode()
		c.digesting = false
	}
	decode()
}

// writeSlice writes the next of the sorted postings. If those end a pass, it begins the next pass, or else finishes the list.
func (c *Collector) writeSlice() error {
	count := min(writtenPostings, len(c.unwritten))
	var lines [writtenPostings]cacheline.Address // the next slice's, so that its cache misses overlap with this work
	ahead := c.unwritten[count:min(2*count, len(c.unwritten))]
	for i, word := range ahead {
		lines[i] = cacheline.At(c.postings, uint(word&indexMask))
	}
	cacheline.Prefetch(lines[:len(ahead)])
	r, postings := &c.w.row, c.postings
	for _, word := range c.unwritten[:count] {
		p := &postings[word&indexMask]
		if p.key != r.key || r.count == maxRowPostings {
			c.w.beginRow(p.key)
		}
		r.offsets[uint(r.count)%maxRowPostings] = p.offset
		r.count++
		r.sums.first += p.sum
		if p.rare != 0 {
			r.sums = r.sums.plus(amounts{0, c.rare[p.rare][0], c.rare[p.rare][1]})
		}
	}
	c.unwritten, c.offered = c.unwritten[count:], c.offered+count
	switch {
	case len(c.unwritten) > 0:
	case c.endKey != noKey:
		c.beginPass(c.endKey)
	default:
		c.finished = true
		return c.w.finish()
	}
	return nil
}

// Add takes a posting, within a call of [Collector.Decode]. A key may have only one at each position.
func (c *Collector) Add(key Key, at order.Position, sums Sums) {
	c.add(key, at, amounts{sums[0], sums[1], sums[2]})
}

// AddMove is a faster [Collector.Add] for two postings, between whose first sums an amount moves.
func (c *Collector) AddMove(from, to Key, at order.Position, amount int64) {
	switch count := len(c.postings); {
	case c.digesting:
		fromWeight, toWeight := weightOf(from), weightOf(to)
		c.digest += digestOfSums(toWeight-fromWeight, amounts{first: amount}) + digestOfPosition(fromWeight, at) + digestOfPosition(toWeight, at)
		c.offered += 2
	case c.fromKey == 0 && c.endKey == noKey && count+2 < min(cap(c.postings), c.capacity):
		c.postings = c.postings[:count+2]
		pair, offset := (*[2]posting)(c.postings[count:]), uint32(at-c.w.First)
		pair[0].key, pair[0].sum, pair[0].offset, pair[0].rare = from, -amount, offset, 0
		pair[1].key, pair[1].sum, pair[1].offset, pair[1].rare = to, amount, offset, 0
		c.keyBits, c.offered = c.keyBits|from|to, c.offered+2
	default:
		c.add(from, at, amounts{first: -amount})
		c.add(to, at, amounts{first: amount})
	}
}

func (c *Collector) add(key Key, at order.Position, sums amounts) {
	c.offered++
	if c.digesting {
		weight := weightOf(key)
		c.digest += digestOfSums(weight, sums) + digestOfPosition(weight, at)
		return
	}
	if key < c.fromKey || key >= c.endKey {
		return
	}
	rare := 0
	if sums.second|sums.third != 0 {
		rare, c.rare = len(c.rare), append(c.rare, [2]int64{sums.second, sums.third})
	}
	c.postings = append(c.postings, posting{key, sums.first, uint32(at - c.w.First), uint32(rare)})
	c.keyBits |= key
	if len(c.postings) >= c.capacity {
		c.deferHighestKeys()
	}
}

// deferHighestKeys leaves at least a quarter of the postings to a later pass. The lowest key
// always stays, because no key has more postings than the range has positions.
func (c *Collector) deferHighestKeys() {
	c.endKey = c.postings[c.sort()[len(c.postings)*3/4]&indexMask].key
	c.postings = slices.DeleteFunc(c.postings, func(p posting) bool { return p.key >= c.endKey })
	rare := make([][2]int64, 1, len(c.rare))
	for i := range c.postings {
		if p := &c.postings[i]; p.rare != 0 {
			rare = append(rare, c.rare[p.rare])
			p.rare = uint32(len(rare) - 1)
		}
	}
	c.rare = rare
}

// A word that is being sorted has two digits of a posting's key above the posting's index.
const (
	digitBits = 12 // two digits sort 16 million keys
	digitMask = 1<<digitBits - 1
	indexBits = 32
	indexMask = 1<<indexBits - 1
)

// sort returns words with the indices of the postings, in order of their keys. It is a radix sort, which
// is stable, so each key's positions stay in order.
func (c *Collector) sort() []uint64 {
	count := len(c.postings)
	c.sorted, c.spare = slices.Grow(c.sorted[:0], count)[:count], slices.Grow(c.spare[:0], count)[:count]
	sorted, spare := c.sorted, c.spare
	for i := range sorted {
		sorted[i] = uint64(i)
	}
	for shift := 0; c.keyBits>>shift != 0; shift += 2 * digitBits {
		var starts [2][digitMask + 1]uint32
		for i, word := range sorted {
			digits := uint64(c.postings[word&indexMask].key >> shift)
			sorted[i] = digits<<indexBits | word&indexMask
			starts[0][digits&digitMask]++
			starts[1][digits>>digitBits&digitMask]++
		}
		for pass := range starts {
			next, total := &starts[pass], uint32(0)
			for digit := range c.keyBits>>(shift+pass*digitBits)&digitMask + 1 {
				next[digit], total = total, total+next[digit]
			}
			digitAt := (indexBits + pass*digitBits) & 63
			for _, word := range sorted {
				digit := word >> digitAt & digitMask
				spare[next[digit]] = word
				next[digit]++
			}
			sorted, spare = spare, sorted
		}
	}
	return sorted
}
