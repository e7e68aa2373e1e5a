package client

import (
	"errors"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Partial refusal. While its writes are being refused, a client tells the replica where each
// call in a batch begins. The replica can then refuse a call that may hold an old retry, which
// would need a read from its disk, and take the other calls.

// allowsPartialRefusal reports whether the replica may refuse some of a queued batch's calls.
// A batch in doubt must not be refused in part, since only a receipt can settle the doubt.
func (b *batch) allowsPartialRefusal() bool {
	isSharedWrite := b.verb == pb.Verb_VERB_SUBMIT && len(b.calls) > 1
	bitmapFits := len(b.payload)+MaxBatch/8 <= MaxBatchBytes
	return isSharedWrite && bitmapFits && !b.mayHaveCommitted()
}

// callStarts returns a bitmap with one bit for each operation, which is set where a call begins.
func (b *batch) callStarts() []byte {
	bitmap := make([]byte, (b.count+7)/8)
	start := 0
	for i := range b.calls {
		if count := int(b.calls[i].count); count > 0 {
			bitmap[start/8] |= 1 << (start % 8)
			start += count
		}
	}
	return bitmap
}

// checkRefusals checks that the receipts refuse only whole calls, and only if the request allowed it.
func (b *batch) checkRefusals(receipts []Receipt) error {
	for i := 0; len(receipts) > 0; i++ {
		count := b.calls[i].count
		callRefused := b.partial && receipts[0].refused()
		for _, r := range receipts[:count] {
			if r.refused() != callRefused {
				return errors.New("a receipt is missing")
			}
		}
		receipts = receipts[count:]
	}
	return nil
}

// refused reports whether the receipt is the zero value that stands for a refused operation.
func (r Receipt) refused() bool { return r.Outcome == 0 }
