package wal

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var seated = vsr.HardState{View: 1, EverSeated: true, Vouched: true, Disk: 7, LastingID: true}

// writeInPairs stores entries on a seated disk, two in each write and three writes in each file.
func writeInPairs(disk vfs.FS, entries []*vsr.Entry) (*Log, error) {
	l, _, err := Open(disk, vsr.Base{}, Options{FileBytes: 3 * vfs.BlockSize})
	for i := 0; i < len(entries) && err == nil; i += 2 {
		err = l.Write(vsr.Write{HardState: seated, Entries: entries[i : i+2]})
	}
	return l, err
}

// damagedAt returns a disk of twelve entries, with one bad bit in entry i.
func damagedAt(t *testing.T, i int) (*memfs.FS, []*vsr.Entry) {
	disk, entries := memfs.New(), chain(vsr.Point{View: 1}, 12, 100)
	l, err := writeInPairs(disk, entries)
	check(t, err)
	return withBadBits(t, disk, l.locations[i]), entries
}

// withBadBits flips one bit in each of these entries, and returns a copy of the disk.
func withBadBits(t *testing.T, disk *memfs.FS, damaged ...location) *memfs.FS {
	for _, p := range damaged {
		flip(t, disk, p.file.name, p.offset+int64(p.size))
		check(t, p.file.Sync())
	}
	return disk.Clone()
}

// claimsHistoryWithout damages these entries, and reports whether the next start claims history.
func claimsHistoryWithout(t *testing.T, disk *memfs.FS, damaged ...location) bool {
	_, found := open(t, withBadBits(t, disk, damaged...), vsr.Base{}, 0)
	return found.EverSeated
}

// keptStranded returns the contents of all files of stranded entries.
func keptStranded(t *testing.T, disk vfs.FS) (kept []byte) {
	names, err := disk.List(dir)
	check(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".stranded") {
			data, err := vfs.ReadFile(disk, dir+"/"+name)
			check(t, err)
			kept = append(kept, data...)
		}
	}
	return kept
}

func TestDamageBeforeTheLastWriteCostsTheHistoryButNoIntactEntry(t *testing.T) {
	for i := range 10 {
		damaged, entries := damagedAt(t, i)
		eachCut(damaged, 2, func(disk vfs.FS) error {
			_, _, err := Open(disk, vsr.Base{}, Options{})
			return err
		}, func(disk vfs.FS) {
			if _, found := open(t, disk, vsr.Base{}, 0); found.EverSeated || found.Vouched || found.View != 1 {
				t.Fatalf("with entry %d damaged, the disk claims %+v", i+1, found.HardState)
			}
			kept := keptStranded(t, disk)
			if slices.ContainsFunc(entries[i+1:], func(e *vsr.Entry) bool { return !bytes.Contains(kept, e.Encoded()) }) {
				t.Fatalf("an intact entry after entry %d is gone", i+1)
			}
		})
	}
}

// This is the far side of the guarantees' limit L1: the disk has gone back unseen.
func TestDamageInTheLastWritePassesForAPowerCutAndCostsOnlyThatWrite(t *testing.T) {
	disk, _ := damagedAt(t, 10)
	if _, found := open(t, disk, vsr.Base{}, 0); !found.EverSeated || found.Head().Index != 10 {
		t.Errorf("the disk has %+v, and a log that ends at %v", found.HardState, found.Head())
	}
}

func TestALostNewestFileCostsTheHistory(t *testing.T) {
	disk := memfs.New()
	l, err := writeInPairs(disk, chain(vsr.Point{View: 1}, 12, 100))
	check(t, err)
	check(t, disk.Remove(l.current.name))
	if _, found := open(t, disk.Clone(), vsr.Base{}, 0); found.EverSeated {
		t.Errorf("the disk claims history, with a log that ends at %v", found.Head())
	}
}

// Every frame here fills one block, so each starts where a write could.
func TestNoTornWriteCostsTheHistory(t *testing.T) {
	overhead := len(chain(vsr.Point{View: 1}, 1, 4000)[0].Encoded()) - 4000
	entries, stranded := chain(vsr.Point{View: 1}, 8, vfs.BlockSize-frameHeaderBytes-overhead), 0
	eachCut(memfs.New(), 200, func(disk vfs.FS) error {
		_, err := writeInPairs(disk, entries)
		return err
	}, func(disk vfs.FS) {
		l, _ := open(t, disk, vsr.Base{}, 0)
		stranded += l.Stranded()
		if l.Forgot() {
			t.Fatal("a power cut was taken for corruption")
		}
	})
	if stranded == 0 {
		t.Error("no power cut has stranded an entry")
	}
}

func TestStrandedEntriesAreKeptUntilTheDiskIsSeatedAgain(t *testing.T) {
	disk, entries := damagedAt(t, 2)
	open(t, disk, vsr.Base{}, 0)
	disk = disk.Clone()
	l, found := open(t, disk, vsr.Base{}, vfs.BlockSize)
	for _, e := range entries[2:6] {
		check(t, l.Write(vsr.Write{HardState: found.HardState, Entries: []*vsr.Entry{e}}))
	}
	if !bytes.Contains(keptStranded(t, disk), entries[11].Encoded()) {
		t.Fatal("the last entry is gone before the seat")
	}
	for _, e := range entries[6:] {
		check(t, l.Write(vsr.Write{HardState: seated, Entries: []*vsr.Entry{e}}))
	}
	if kept := keptStranded(t, disk); len(kept) > 0 {
		t.Errorf("%d bytes have not been recycled", len(kept))
	}
}

// A start syncs the log that it finds, so no later power cut can tear even the last write.
func TestDamageToWhatAStartHasFoundCostsTheHistory(t *testing.T) {
	for i := range 12 {
		disk := memfs.New()
		_, err := writeInPairs(disk, chain(vsr.Point{View: 1}, 12, 100))
		check(t, err)
		disk = disk.Clone()
		l, _ := open(t, disk, vsr.Base{}, 0)
		if claimsHistoryWithout(t, disk, l.locations[i]) {
			t.Errorf("the disk claims history without entry %d", i+1)
		}
	}
}

func TestDamageToSeveralLastWritesCostsTheHistory(t *testing.T) {
	entries := chain(vsr.Point{View: 1}, 12, 100)
	for count := 4; count <= len(entries); count += 2 {
		for first := range count - 2 {
			disk := memfs.New()
			l, err := writeInPairs(disk, entries[:count])
			check(t, err)
			if claimsHistoryWithout(t, disk, l.locations[first:]...) {
				t.Errorf("the disk claims history without entries %d to %d", first+1, count)
			}
		}
	}
}

func TestABlankedWriteBeforeATornOneCostsTheHistory(t *testing.T) {
	for _, count := range []int{4, 6} {
		disk := memfs.New()
		l, err := writeInPairs(disk, chain(vsr.Point{View: 1}, count, 100))
		check(t, err)
		_, err = l.current.WriteAt(vfs.Aligned(vfs.BlockSize), l.locations[count-4].offset)
		check(t, err)
		if claimsHistoryWithout(t, disk, l.locations[count-2]) {
			t.Errorf("the disk claims history without entry %d", count-3)
		}
	}
}
