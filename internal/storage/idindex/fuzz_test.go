package idindex

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// FuzzRun gives arbitrary blocks valid checksums, to reach the decoding behind
// them. No contents may make opening, searching, scrubbing or compacting panic or hang.
func FuzzRun(f *testing.F) {
	const blockBytes, segmentIDs = 256, 40
	options := Options{BlockBytes: blockBytes, StepBytes: 512}
	ids := mixedIDs(newRand(), 12*segmentIDs)
	sound := memfs.New()
	x := open(f, sound, options)
	for first := 0; first < len(ids); first += segmentIDs {
		check(f, x.AddSegment(uint64(first+1), ids[first:first+segmentIDs]))
	}
	victim := x.runs.lists[unpartitioned][0]
	image, err := vfs.ReadFile(sound, victim.path())
	check(f, err)
	f.Add(image)
	f.Add(image[len(image)-blockBytes:])

	f.Fuzz(func(t *testing.T, image []byte) {
		image = slices.Clone(image)
		for number := range len(image) / blockBytes {
			victim.setChecksum(image[number*blockBytes:][:blockBytes], int64(number))
		}
		fs := sound.Clone()
		check(t, vfs.WriteFileAtomic(fs, victim.path(), image))
		x := open(t, fs, options)
		if err := x.Find(1, segmentIDs, ids[:segmentIDs], func(int, uint64) {}); !errors.Is(err, ErrDamaged) {
			check(t, err)
		}
		_, err := x.Scrub(1 << 20)
		check(t, err)
		finishWork(t, x)
		x.Add(uint64(len(ids)+1), ids)
		finishWork(t, x)
	})
}

// FuzzTimeline checks that no simplifying ever loses a time, which would hide its ids.
func FuzzTimeline(f *testing.F) {
	f.Add([]byte("a few arbitrary bytes, of which each three are a tick and its scale"), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, limit uint8) {
		var halves [2]timeline
		var times []date
		for i := 0; i+3 <= len(data); i += 3 {
			times = append(times, date(binary.LittleEndian.Uint16(data[i:]))<<(data[i+2]%33))
			halves[i%2].add(times[len(times)-1])
		}
		whole := slices.Concat(halves[0], halves[1]).simplified(int(limit) + 1)
		if len(whole) > int(limit)+1 {
			t.Fatalf("%d periods are left", len(whole))
		}
		for _, d := range times {
			if !whole.has(d) {
				t.Fatalf("time %d is not in %v", d, whole)
			}
		}
	})
}
