package postings

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/order"
)

// ErrCorrupted reports a new list that is not what its inputs add up to. The list is dropped, and may be made again.
var ErrCorrupted = errors.New("a posting list was corrupted in memory while it was made")

// A Digest is an additive hash of a range and its postings. It does not depend on how the postings are
// sorted or joined into rows, and the digest of a merged list is the sum of its inputs' digests.
type Digest uint64

// scramble is the finalizer of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// digest returns the digest of the range without postings. The terms of adjacent ranges cancel where they meet.
func (r Range) digest() Digest {
	return Digest(scramble(uint64(r.Last)) - scramble(uint64(r.First-1)))
}

// add takes some postings of a key, and their sums. Every factor is odd, so a change of any one sum changes the digest.
func (d *Digest) add(key Key, sums *Sums, positions ...order.Position) {
	weight := scramble(uint64(key)) | 1
	total := weight * uint64(sums[0]+sums[1]*0x2545f4914f6cdd1d+sums[2]*0x5851f42d4c957f2d)
	for _, p := range positions {
		total += scramble(weight + uint64(p))
	}
	*d += Digest(total)
}

// An audit is an end-to-end check of a new list. It decodes each page of rows once the page has its checksum.
// So a bit that flips before then fails the audit, and one that flips later fails the checksum.
type audit struct {
	digest Digest // of the rows so far, without the range
	failed bool   // something that the digest does not cover is wrong: the order, a running sum or the directory

	key      Key            // of the last row
	position order.Position // the last of that key
	sums     Sums           // of that key so far
}

func (a *audit) checkRows(page []byte, first order.Position) {
	var d rowDecoder
	for d.reset(page, first); d.next(); {
		if d.Key > a.key {
			a.key, a.position, a.sums = d.Key, 0, Sums{}
		}
		a.require(d.Key == a.key && d.Before == a.sums)
		for _, p := range d.Positions() {
			a.require(p > a.position)
			a.position = p
		}
		for i := range a.sums {
			a.sums[i] += d.Sums[i]
		}
		a.digest.add(d.Key, &d.Sums, d.Positions()...)
	}
	a.require(!d.malformed())
}

func (a *audit) require(holds bool) {
	if !holds {
		a.failed = true
	}
}

// verdict returns [ErrCorrupted] unless the pages were those of the list that d describes.
func (a *audit) verdict(d *Descriptor) error {
	if a.failed || a.digest+d.digest() != d.Digest {
		return ErrCorrupted
	}
	return nil
}
