package postings

import (
	"bytes"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/order"
)

// A Collector makes a list in memory from postings that come in the order of their positions. It reuses its
// working memory from one list to the next.
type Collector struct {
	first    order.Position
	postings []posting
	spare    []posting  // for sorting
	rare     [][2]int64 // the second and third sums of the postings that have any
	keyBits  Key        // the union of the keys' bits
	digest   Digest     // of the postings as they came
	out      []byte
}

// A posting is kept small, because sorting moves it several times.
type posting struct {
	key    Key
	sum    int64  // the first
	offset uint32 // from the list's first position
	rare   uint32 // an index into Collector.rare
}

// begin starts a list at a position.
func (c *Collector) begin(first order.Position) {
	c.first, c.postings, c.rare, c.keyBits = first, c.postings[:0], append(c.rare[:0], [2]int64{}), 0
	c.digest = 0
}

// Add takes a posting. A key may have only one at each position.
func (c *Collector) Add(key Key, at order.Position, sums Sums) {
	c.digest.add(key, &sums, at)
	rare := 0
	if sums[1]|sums[2] != 0 {
		rare, c.rare = len(c.rare), append(c.rare, [2]int64{sums[1], sums[2]})
	}
	c.postings = append(c.postings, posting{key, sums[0], uint32(at - c.first), uint32(rare)})
	c.keyBits |= key
}

// finish returns the list. See [Descriptor] for the stamp.
func (c *Collector) finish(r Range, stamp uint64) (*List, error) {
	c.sort()
	w := writer{Descriptor: Descriptor{Range: r, Stamp: stamp, Digest: c.digest + r.digest()}, out: c.out[:0]}
	for i := range c.postings {
		p := &c.postings[i]
		w.add(p.key, &Sums{p.sum, c.rare[p.rare][0], c.rare[p.rare][1]}, c.first+order.Position(p.offset))
	}
	if err := w.finish(); err != nil {
		return nil, err
	}
	data := bytes.Clone(w.out)
	c.out = w.out
	if usual := 4 * int(w.Width()); len(c.postings) > usual {
		*c = Collector{} // transactions of many legs must not leave their memory behind
	}
	return &List{Descriptor: w.Descriptor, Fetch: func(offset int64, length int) ([]byte, error) { return data[offset:][:length], nil }}, nil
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
