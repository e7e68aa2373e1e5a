package segment

import (
	"bytes"
	"errors"
	"testing"
)

func appendRecords(b *Builder, count int) {
	for i := range count {
		buffer, twin, _ := b.BeginRecord(MinRecordBytes)
		record := [MinRecordBytes]byte{byte(i + 1), 16: 1, 2, 7}
		b.EndRecord(append(buffer, record[:]...), append(twin, record[:]...), 9)
	}
}

// A corrupt byte must not be served, and later records must not give it a valid checksum.
func TestEveryFlippedBitInMemoryIsFound(t *testing.T) {
	const before, after = BlockRecords + 5, 2 * BlockRecords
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

// A reader keeps a record's memo until its response is encoded, long after the block was checked.
func TestABitThatFlipsAfterABlockIsCheckedReachesNoReader(t *testing.T) {
	for _, count := range []int{5, BlockRecords} {
		b := NewBuilder(1, nil)
		appendRecords(b, count)
		image := b.Image()
		want := bytes.Clone(image.tail.bytes)
		var kept []byte
		err := image.Read(1, count, maxBlockBytes, func(block Block) ([]byte, bool) {
			kept = block.Data
			return nil, true
		})
		image.tail.bytes[MinRecordBytes-1] ^= 1
		if err != nil || !bytes.Equal(kept, want) {
			t.Errorf("with %d records, the reader has other bytes than were appended (error: %v)", count, err)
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
