package client

import (
	"errors"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// While its writes are being refused, a client says where each call in a batch begins. The
// replica can then refuse an old retry, which would need its disk, and take the rest.

// divisible reports whether a queued batch could take a refusal of some of its calls.
// One that is in doubt can't, since only an answer can settle it.
func (b *batch) divisible() bool {
	return b.verb == pb.Verb_VERB_SUBMIT && !b.mayHaveCommitted() && len(b.calls) > 1 && len(b.payload)+MaxBatch/8 <= MaxBatchBytes
}

// beginnings has a bit for each operation, set where a call begins.
func (b *batch) beginnings() []byte {
	bits, place := make([]byte, (b.count+7)/8), 0
	for i := range b.calls {
		if count := int(b.calls[i].count); count > 0 {
			bits[place/8] |= 1 << (place % 8)
			place += count
		}
	}
	return bits
}

// checkRefusals makes sure that receipts refuse nothing but whole calls, and those with leave.
func (b *batch) checkRefusals(receipts []Receipt) error {
	for i := 0; len(receipts) > 0; i++ {
		count := b.calls[i].count
		for _, r := range receipts[:count] {
			if r.refused() != (b.divided && receipts[0].refused()) {
				return errors.New("a receipt is missing")
			}
		}
		receipts = receipts[count:]
	}
	return nil
}

func (r Receipt) refused() bool { return r.Outcome == 0 }
