package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

// sizedIDs decodes records that have an id, and then their whole size as a 32-bit word.
func sizedIDs(ids [][16]byte, data []byte) (rest []byte, ok bool) {
	for i := range ids {
		if len(data) < MinRecordBytes {
			return nil, false
		}
		size := int(binary.LittleEndian.Uint32(data[16:]))
		if size > len(data) {
			return nil, false
		}
		ids[i], data = [16]byte(data), data[size:]
	}
	return data, true
}

func TestRecordsOfEverySizeAreReadBack(t *testing.T) {
	random, b := rand.New(rand.NewPCG(1, 2)), NewBuilder(1, nil)
	var want [][16]byte
	for _, limit := range []int{MinRecordBytes + 1, 1000, MaxRecordBytes, 100, 0} {
		for range 2*BlockRecords + 1 {
			record := make([]byte, MaxRecordBytes)
			if limit > 0 {
				record = record[:MinRecordBytes+random.IntN(limit-MinRecordBytes)]
			}
			binary.LittleEndian.PutUint64(record, random.Uint64())
			binary.LittleEndian.PutUint32(record[16:], uint32(len(record)))
			buffer, twin, _ := b.BeginRecord(len(record))
			b.EndRecord(append(buffer, record...), append(twin, record...), 0)
			want = append(want, [16]byte(record))
		}
	}
	image := b.Image()
	b.Seal()
	var data []byte
	for part := b.Drain(); part != nil; part = b.Drain() {
		data = append(data, part...)
	}
	scan := func() (ids [][16]byte, err error) {
		err = ScanIDs(bytes.NewReader(data), b.Span(), sizedIDs, func(block [][16]byte) { ids = append(ids, block...) })
		return ids, err
	}
	for name, read := range map[string]func() ([][16]byte, error){
		"in memory": func() ([][16]byte, error) { return IDs(&image, image.Span, sizedIDs) },
		"as a file": func() ([][16]byte, error) { return IDs(FileOf(b.Span(), data), b.Span(), sizedIDs) },
		"scanned":   scan,
	} {
		if got, err := read(); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %d of %d ids, and %v", name, len(got), len(want), err)
		}
	}
	data[len(data)/2] ^= 1
	if _, err := scan(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a scan of a corrupt block gave %v", err)
	}
}
