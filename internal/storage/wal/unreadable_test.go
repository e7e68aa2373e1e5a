package wal

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// An unreadable block must never end the log in a way that a bad checksum would not. Each
// block of a log with several files and a replaced tail is damaged in both ways.
func TestAnUnreadableBlockCostsWhatACorruptOneDoes(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, disk, vsr.Base{}, 4*vfs.BlockSize)
	entries := chain(vsr.Point{View: 1}, 12, 3000)
	for i := 0; i < len(entries); i += 2 {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 1, EverSeated: true}, Entries: entries[i : i+2]}))
	}
	replacement := chain(vsr.Point{Index: 11, View: 2, Hash: entries[10].Hash}, 3, 3000)
	check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 2, EverSeated: true}, Entries: replacement}))

	files := map[string]int64{controlName: controlBlocks * vfs.BlockSize}
	for _, file := range l.files {
		files[file.name] = file.size
	}
	stranded := 0
	for name, size := range files {
		for offset := int64(0); offset < size; offset += vfs.BlockSize {
			unreadable, corrupt := disk.Clone(), disk.Clone()
			unreadable.MakeUnreadable(name, int(offset))
			file, err := corrupt.Open(name, vfs.Cached)
			check(t, err)
			_, err = file.WriteAt(bytes.Repeat([]byte{0x55}, vfs.BlockSize), offset)
			check(t, err)

			for _, base := range []vsr.Base{{}, baseOf(entries[:5])} {
				got, err := Inspect(repair.UnreadableAsCorrupt(unreadable, nil), base)
				check(t, err)
				want, err := Inspect(corrupt, base)
				check(t, err)
				if !reflect.DeepEqual(got, want) {
					t.Errorf("%s at %d: unreadable, it gives %+v; corrupt, %+v", name, offset, got, want)
				}
				stranded += got.Stranded
			}
		}
	}
	if len(l.files) < 3 || stranded == 0 {
		t.Errorf("the log has only %d files, and %d entries were stranded", len(l.files), stranded)
	}
}

func TestAReadStopsAtTheUnreadableEntry(t *testing.T) {
	disk := memfs.New()
	l, _ := open(t, repair.UnreadableAsCorrupt(disk, nil), vsr.Base{}, 0)
	for _, e := range chain(vsr.Point{View: 1}, 3, 100) {
		check(t, l.Write(vsr.Write{Entries: []*vsr.Entry{e}}))
	}
	disk.MakeUnreadable(l.locations[1].file.name, int(l.locations[1].offset))
	for from, want := range map[vsr.Index]error{1: nil, 2: ErrDamaged, 3: nil} {
		if entries, err := l.Read(from, 1<<20); !errors.Is(err, want) || want == nil && len(entries) != 1 {
			t.Errorf("a read from %d gave %d entries and %v", from, len(entries), err)
		}
	}
}

// Unlike corruption, a read error can end, and bring back what the block held.
func TestAHardStateThatBecomesReadableAgainDoesNotUndoALaterOne(t *testing.T) {
	for badBlocks := 1; badBlocks < 1<<controlBlocks; badBlocks++ {
		for views := vsr.View(5); views <= 6; views++ { // odd and even versions
			disk := memfs.New()
			l, _ := open(t, disk, vsr.Base{}, 0)
			for view := range views {
				check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: view + 1}}))
			}
			for block := range controlBlocks {
				if badBlocks>>block&1 == 1 {
					disk.MakeUnreadable(controlName, block*vfs.BlockSize)
				}
			}
			l, _ = open(t, repair.UnreadableAsCorrupt(disk, nil), vsr.Base{}, 0)
			check(t, l.Write(vsr.Write{HardState: vsr.HardState{View: 100}}))
			disk.MakeAllReadable()
			if _, found := open(t, disk, vsr.Base{}, 0); found.View != 100 {
				t.Errorf("after blocks %04b were unreadable, the hard state went back to view %d", badBlocks, found.View)
			}
		}
	}
}
