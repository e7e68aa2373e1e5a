package idindex

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The file has one stripe. TestAnyDamagedBlockIsCaught covers its two headers.
func TestCorruptionCostsARunOnlyIfItExceedsAGroupsParity(t *testing.T) {
	const blockBytes = 256
	options, ids, sound := Options{BlockBytes: blockBytes}, mixedIDs(newRand(), 3000), memfs.New()
	x := open(t, sound, options)
	check(t, x.AddSegment(1, ids))
	path, groups := x.runs.lists[unpartitioned][0].path(), int(x.runs.lists[unpartitioned][0].parity)
	image, err := vfs.ReadFile(sound, path)
	check(t, err)

	stride := blockBytes
	if testing.Short() {
		stride *= 13
	}
	for stretch, survives := range map[int]bool{1: true, groups: true, groups + 1: false, 4 * groups: false} {
		for at := blockBytes; at+stretch*blockBytes < len(image); at += stride {
			fs, damaged := sound.Clone(), slices.Clone(image)
			clear(damaged[at:][:stretch*blockBytes])
			check(t, vfs.WriteFileAtomic(fs, path, damaged))
			x := open(t, fs, options)
			if err := findAll(t, x, 1, ids); err != nil && (survives || !errors.Is(err, ErrDamaged)) {
				t.Fatalf("%d bad blocks at byte %d: %v", stretch, at, err)
			}
			_, err := x.Scrub(1 << 20)
			check(t, err)
			if now, _ := vfs.ReadFile(fs, path); x.Covers(1, 1) != survives || survives && !bytes.Equal(now, image) {
				t.Fatalf("after %d bad blocks at byte %d, the run should be as it was: %v", stretch, at, survives)
			}
		}
	}
}

func TestALargeRunSurvivesAnyFourCorruptBlocks(t *testing.T) {
	const blockBytes = 256
	rng, fs := newRand(), memfs.New()
	x := open(t, fs, Options{BlockBytes: blockBytes})
	check(t, x.AddSegment(1, randomIDs(rng, 3000)))
	r := x.runs.lists[unpartitioned][0]
	image, err := vfs.ReadFile(fs, r.path())
	check(t, err)
	for range 50 {
		for range maxGroupParity {
			_, err := r.file.WriteAt([]byte("rot"), rng.Int64N(r.blocks())*blockBytes+7)
			check(t, err)
		}
		x.scrub = scrubCursor{}
		_, err := x.Scrub(1 << 20)
		check(t, err)
		if now, _ := vfs.ReadFile(fs, r.path()); !x.Covers(1, 3000) || !bytes.Equal(now, image) {
			t.Fatal("the run was not repaired")
		}
	}
}

// The last block of a truncated run has a valid checksum. If that block belongs to a sparse filter,
// it looks like a trailer of zeros.
func TestARunThatIsCutShortIsNotTakenForAnEmptyOne(t *testing.T) {
	for _, count := range []int{1, 10, 100} {
		ids, sound := randomIDs(newRand(), count), memfs.New()
		x := open(t, sound, Options{Secret: 1})
		check(t, x.AddSegment(1, ids))
		path := x.runs.lists[unpartitioned][0].path()
		image, err := vfs.ReadFile(sound, path)
		check(t, err)
		for size := 0; size < len(image); size += vfs.BlockSize {
			fs := sound.Clone()
			check(t, vfs.WriteFileAtomic(fs, path, image[:size]))
			if err := findAll(t, open(t, fs, Options{Secret: 1}), 1, ids); !errors.Is(err, ErrDamaged) {
				t.Errorf("a run of %d ids, cut to %d bytes, gave %v", count, size, err)
			}
		}
	}
}
