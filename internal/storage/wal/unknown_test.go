package wal

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func futureEntry(after vsr.Point) *vsr.Entry {
	return vsr.Entry{Point: vsr.Point{Index: after.Index + 1, View: after.View}, Parent: after.Hash, Kind: 200}.Seal()
}

// expectUnknownFormat checks that a disk can't be opened or inspected, and that trying
// leaves a file as it was.
func expectUnknownFormat(t *testing.T, disk *memfs.FS, name string) {
	t.Helper()
	before, err := vfs.ReadFile(disk, name)
	check(t, err)
	if _, found, err := Open(disk, vsr.Base{}, Options{}); !errors.Is(err, wire.ErrUnknownFormat) {
		t.Errorf("Open gave %v, and a log that ends at %v with %+v", err, found.Head(), found.HardState)
	}
	if _, err := Inspect(disk, vsr.Base{}); !errors.Is(err, wire.ErrUnknownFormat) {
		t.Errorf("Inspect gave %v", err)
	}
	if after, err := vfs.ReadFile(disk, name); err != nil || string(after) != string(before) {
		t.Errorf("%s has changed (%v)", name, err)
	}
}

func TestAnEntryOfAnUnknownKindIsNotDamage(t *testing.T) {
	for _, before := range []int{0, 3} {
		disk, entries, head := memfs.New(), chain(vsr.Point{}, before, 10), vsr.Point{}
		if before > 0 {
			head = entries[before-1].Point
		}
		future := futureEntry(head)
		l, _ := open(t, disk, vsr.Base{}, 0)
		check(t, l.Write(vsr.Write{Entries: append(append(entries, future), chain(future.Point, 5, 10)...)}))
		expectUnknownFormat(t, disk.Clone(), l.files[0].name)
	}
}

func TestAHardStateInAnUnknownFormatIsNotDamage(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 7, EverSeated: true}}))

	// A later release stores the next version, with more fields than this one has.
	block := vfs.Aligned(vfs.BlockSize)
	block[8], block[100] = controlFormat+1, 1
	binary.LittleEndian.PutUint64(block, xxh3.Hash(block[8:controlBytes]))
	_, err := l.control.file.WriteAt(block, 0)
	check(t, err)
	expectUnknownFormat(t, disk.Clone(), controlName)
}

func TestClientsCannotStopAReplicaWithAnUnknownKindInAMemo(t *testing.T) {
	disk, first := memfs.New(), chain(vsr.Point{View: 1}, 1, 10)[0]
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{Entries: []*vsr.Entry{first}}))

	// The memo has the file's own tag, but not the check for its offset.
	memo := make([]byte, 1024)
	putFrame(memo, l.files[0].number, 0, futureEntry(first.Point))
	e := vsr.Entry{Point: vsr.Point{Index: 2, View: 1}, Parent: first.Hash, Kind: vsr.KindOperations}.Seal(memo)
	check(t, l.Write(vsr.Write{Entries: []*vsr.Entry{e}}))
	flip(t, disk, l.files[0].name, l.locations[1].end()-100)
	if again, _ := open(t, disk.Clone(), vsr.Base{}, 0); again.Last() != 1 {
		t.Errorf("the log ends at entry %d, and the second was torn", again.Last())
	}
}
