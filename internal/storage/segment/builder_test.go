package segment

import (
	"errors"
	"testing"
)

// A corrupt byte must not be served, and later records must not give it a valid checksum.
func TestEveryFlippedBitInMemoryIsFound(t *testing.T) {
	const before, after = BlockRecords + 5, 2 * BlockRecords
	appendRecords := func(b *Builder, count int) {
		for i := range count {
			buffer, _ := b.BeginRecord()
			record := [MinRecordBytes]byte{byte(i + 1), 16: 1, 2, 7}
			b.EndRecord(append(buffer, record[:]...), 9)
		}
	}
	for bit := 0; ; bit++ {
		b := NewBuilder(1, nil)
		b.image.tail.bytes = make([]byte, 0, maxSlabBytes/32)
		appendRecords(b, before)
		data := b.Image().tail.bytes
		if bit == 8*len(data) {
			return
		}
		data[bit/8] ^= 1 << (bit % 8)
		for _, next := range []func(){func() {}, func() { appendRecords(b, after) }, b.Seal} {
			next()
			image := b.Image()
			if _, err := IDs(&image, image.Span, fixedSizeIDs); !errors.Is(err, ErrDamaged) {
				t.Fatalf("bit %d, with %d records: %v", bit, image.Count, err)
			}
		}
	}
}

// fixedSizeIDs decodes records of MinRecordBytes that begin with their ids.
func fixedSizeIDs(ids [][16]byte, data []byte) (rest []byte, ok bool) {
	for i := range ids {
		ids[i] = [16]byte(data)
		data = data[MinRecordBytes:]
	}
	return data, true
}
