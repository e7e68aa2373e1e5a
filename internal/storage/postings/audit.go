package postings

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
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

// weightOf returns the factor of a key's terms in a digest. Every factor is odd, so a change of any one sum changes the digest.
func weightOf(key Key) uint64 { return scramble(uint64(key)) | 1 }

// A posting's digest is that of its sums plus that of its position.
func digestOfSums(weight uint64, a amounts) Digest {
	return Digest(weight * uint64(a.first+a.second*0x2545f4914f6cdd1d+a.third*0x5851f42d4c957f2d))
}

func digestOfPosition(weight uint64, p order.Position) Digest {
	return Digest(scramble(weight + uint64(p)))
}

// An audit is an end-to-end check of a new list. It decodes each page of rows once the page has its checksum.
// So a bit that flips before then fails the audit, and one that flips later fails the checksum.
type audit struct {
	digest Digest // of the rows so far, without the range
	failed bool   // something that the digest does not cover is wrong: the order, a running sum or the directory

	key      Key            // of the last row
	position order.Position // the last of that key
	sums     amounts        // of that key so far

	page decodedPage // working memory
}

func (a *audit) checkRows(page []byte, first order.Position) {
	d := &a.page
	if !d.decode(page) || len(d.rows) == 0 {
		a.require(false)
		return
	}
	if d.rows[0].key > a.key {
		a.sums = amounts{}
	}
	a.require(d.before == a.sums)
	digest, key, position, sums, ordered := a.digest, a.key, a.position, a.sums, true
	for i := range d.rows {
		r := &d.rows[i]
		if r.key > key {
			key, position, sums = r.key, 0, amounts{}
		}
		weight := weightOf(r.key)
		digest, sums = digest+digestOfSums(weight, r.sums), sums.plus(r.sums)
		for _, offset := range d.offsetsOf(r) {
			p := first + order.Position(offset)
			ordered = ordered && r.key == key && p > position
			digest, position = digest+digestOfPosition(weight, p), p
		}
	}
	a.digest, a.key, a.position, a.sums = digest, key, position, sums
	a.require(ordered)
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
