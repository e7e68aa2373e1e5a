// Package postings is an inverted index of history. For each key, a posting list has the positions of the
// records that concern the key, and the sum of those records' amounts. The caller says what keys and amounts mean.
//
// A [List] covers a fixed [Range] of positions, whatever the segments are. Its bytes depend on those records alone.
// The narrowest lists come from a [Collector], and a [Merge] joins neighbours into a list of the next level.
//
// Lists only save time. A reader scans the records of any range that has none. So a list may be missing or
// deleted at any moment, and one that fails a check is simply made again, or downloaded from a peer.
//
// Start with [Row] and [List.Rows], and then read [Index], which keeps a replica's lists.
package postings

import (
	"cmp"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

// ErrDamaged reports a list that fails a checksum, has lost its file, or contradicts its records.
var ErrDamaged = errors.New("a posting list is damaged")

// A Key is what a list is searched by. It has at most 56 bits.
type Key uint64

// Sums are amounts that add up over postings. They wrap around, so a difference of sums is right whenever the true result fits.
type Sums [3]int64

// Plus returns s + t.
func (s Sums) Plus(t Sums) Sums { return Sums{s[0] + t[0], s[1] + t[1], s[2] + t[2]} }

// Minus returns s - t.
func (s Sums) Minus(t Sums) Sums { return Sums{s[0] - t[0], s[1] - t[1], s[2] - t[2]} }

// A Range is the positions from First through Last.
type Range struct{ First, Last order.Position }

// Width returns the number of positions.
func (r Range) Width() order.Position { return r.Last - r.First + 1 }

// Levels is the number of widths that a list may have. Level 0 is the narrowest.
const Levels = 4

// A Geometry gives the ranges of lists. Its zero value is what a server uses, and tests take smaller numbers.
type Geometry struct {
	// LeafWidth is the width of level 0, and so bounds what a reader scans at the end of the log. The default
	// is 65,536, which takes 2 ms to scan.
	LeafWidth order.Position
	// FanOut is how many lists are merged into one, at most 256. With the default of 32, the widest list covers
	// 2^31 positions, or five hours at 120,000 records a second.
	FanOut int
}

// Around returns the range of a level that has a position.
func (g Geometry) Around(p order.Position, level int) Range {
	width := cmp.Or(g.LeafWidth, 1<<16)
	for range level {
		width *= order.Position(cmp.Or(g.FanOut, 32))
	}
	first := p - (p-1)%width
	return Range{first, first + width - 1}
}
