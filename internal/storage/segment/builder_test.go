package segment

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A corrupt byte must not be served, and later records must not give it a valid checksum.
func TestEveryFlippedBitInMemoryIsFound(t *testing.T) {
	const before, after = blockRecords + 5, 2 * blockRecords
	appendRecords := func(b *Builder, count int) {
		for i := range count {
			b.Append(&ledger.Op{Kind: ledger.Transfer, ID: ledger.ID{byte(i + 1)}, Amount: 7}, ledger.Parties{Debit: 1, Credit: 2}, ledger.Applied, 9, 9)
		}
	}
	for bit := 0; ; bit++ {
		b := NewBuilder(1, nil)
		b.image.tail.bytes = make([]byte, 0, maxSlabBytes/32)
		appendRecords(b, before)
		bytes := b.Image().tail.bytes
		if bit == 8*len(bytes) {
			return
		}
		bytes[bit/8] ^= 1 << (bit % 8)
		for _, next := range []func(){func() {}, func() { appendRecords(b, after) }, b.Seal} {
			next()
			image := b.Image()
			if _, err := IDs(&image, image.Span); !errors.Is(err, ErrDamaged) {
				t.Fatalf("bit %d, with %d records: %v", bit, image.Count, err)
			}
		}
	}
}
