package wal

import (
	"errors"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// anyMark is reached by every seated disk.
var anyMark = vsr.Watermark{View: 1}

// restoreInPlace takes a backup of a disk's stamp, lets a later stamp be made, and writes the backup over that one.
func restoreInPlace(t *testing.T, disk *memfs.FS) {
	check(t, Stamp(disk, anyMark))
	restore := backUp(t, disk, stampName)
	check(t, Stamp(disk, anyMark))
	restore()
}

func TestAnOverwrittenStampMakesACopyThroughAnyCrash(t *testing.T) {
	disk, _ := seatedDisk(t)
	restoreInPlace(t, disk)
	if isCopy, err := IsCopy(disk); !isCopy || err != nil {
		t.Errorf("a move would find %v, %v", isCopy, err)
	}
	eachCut(disk, 20, func(disk vfs.FS) error {
		_, _, err := Open(disk, vsr.Base{}, Options{})
		return err
	}, func(disk vfs.FS) {
		if _, found := open(t, disk, vsr.Base{}, 0); found.HardState != copied {
			t.Fatalf("the disk has %+v", found.HardState)
		}
	})
}

func TestAnOverwrittenStampCostsTheHistoryOnlyOnce(t *testing.T) {
	disk, _ := seatedDisk(t)
	restoreInPlace(t, disk)
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{HardState: seated}))
	requireState(t, disk.Clone(), seated)
}

func TestALogWithAnOverwrittenStampCannotMendAHole(t *testing.T) {
	for _, restarted := range []bool{false, true} { // whether a start has found the hole before the backup
		disk := memfs.New()
		l, err := writeInPairs(disk, chain(vsr.Point{View: 1}, 12, 100))
		check(t, err)
		disk = withBadBits(t, disk, l.locations[2])
		if restarted {
			open(t, disk, vsr.Base{}, 0)
		}
		restoreInPlace(t, disk)
		if _, found := open(t, disk, vsr.Base{}, 0); !found.Copied || found.EverSeated || found.Hole != (vsr.Hole{}) {
			t.Errorf("restarted %v: the disk has %+v", restarted, found.HardState)
		}
	}
}

func TestNoCrashDuringAStampTakesTheHistory(t *testing.T) {
	disk, _ := seatedDisk(t)
	eachCut(disk, 20, func(disk vfs.FS) error {
		return errors.Join(Stamp(disk, anyMark), Stamp(disk, anyMark), Stamp(disk, anyMark))
	}, func(disk vfs.FS) {
		if _, found := open(t, disk, vsr.Base{}, 0); found.HardState != seated {
			t.Fatalf("the disk has %+v", found.HardState)
		}
	})
}

func TestACorruptStampProvesNothing(t *testing.T) {
	disk, _ := seatedDisk(t)
	check(t, Stamp(disk, anyMark))
	for at := range len(stamp{}.encode()) {
		damaged := disk.Clone()
		data, err := vfs.ReadFile(damaged, stampName)
		check(t, err)
		data[at] ^= 1
		check(t, damaged.Overwrite(stampName, data))
		requireState(t, damaged, seated)
	}
}

// An earlier release's move takes the stamp along, as any other file.
func TestAStampThatHasComeWithAMoveProvesNothing(t *testing.T) {
	disk, _ := seatedDisk(t)
	check(t, Stamp(disk, anyMark))
	moved := disk.Copy()
	check(t, Rebind(moved))
	requireState(t, moved, seated)
}

func TestADiskThatFallsShortOfItsStampLosesItsHistoryThroughAnyCrash(t *testing.T) {
	entries := chain(vsr.Point{View: 1}, 9, 100)
	for name, mark := range map[string]vsr.Watermark{
		"an older log":        {View: 1, Stored: entries[8].Point},
		"another branch":      {View: 1, Stored: vsr.Point{Index: 8, View: 1}},
		"an older hard state": {View: 2, Stored: entries[7].Point},
	} {
		t.Run(name, func(t *testing.T) {
			disk, _ := seatedDisk(t)
			check(t, errors.Join(Stamp(disk, mark), Stamp(disk, vsr.Watermark{})))
			moved := disk.Copy()
			check(t, Rebind(moved))
			requireState(t, moved, WithoutHistory(seated))
			eachCut(disk, 20, reopen, func(disk vfs.FS) { requireState(t, disk, WithoutHistory(seated)) })

			l, _ := open(t, disk, vsr.Base{}, 0)
			check(t, l.Write(vsr.Write{HardState: seated}))
			requireState(t, disk.Clone(), seated)
		})
	}
}

func TestTheStampOfAnotherLogProvesNothing(t *testing.T) {
	disk, _ := seatedDisk(t)
	check(t, Stamp(disk, vsr.Watermark{Log: vsr.LogID{1}, View: 2, Stored: vsr.Point{Index: 9, View: 2}}))
	requireState(t, disk, seated)
}

// A backup leaves a hole if it reads a block before a write, and a later block afterwards.
func TestAHoleCanBeMendedOnlyIfItsEndReachesTheStamp(t *testing.T) {
	entries := chain(vsr.Point{View: 1}, 13, 100)
	for _, restarted := range []bool{false, true} { // whether a start has found the hole before the stamp is put in
		for _, stamped := range entries[11:] {
			disk, _ := damagedAt(t, 2)
			if restarted {
				open(t, disk, vsr.Base{}, 0)
			}
			check(t, Stamp(disk, vsr.Watermark{View: 1, Stored: stamped.Point}))
			_, found := open(t, disk, vsr.Base{}, 0)
			if reached := stamped.Index == 12; found.EverSeated || found.WentBack == reached || (found.Hole != vsr.Hole{}) != reached {
				t.Errorf("restarted %v, stamped at %d: the disk has %+v", restarted, stamped.Index, found.HardState)
			}
		}
	}
}

func TestAStampThatADiskWithoutHistoryFallsShortOfCostsNoLaterSeat(t *testing.T) {
	disk, l := seatedDisk(t)
	check(t, l.Write(vsr.Write{HardState: WithoutHistory(seated)}))
	check(t, Stamp(disk, vsr.Watermark{View: 2}))
	l, _ = open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{HardState: seated}))
	requireState(t, disk.Clone(), seated)
}

func TestNoCrashAmongWritesResetsAndStampsTakesTheHistory(t *testing.T) {
	entries := chain(vsr.Point{View: 1}, 20, 100)
	disk, _ := seatedDisk(t)
	installed := vsr.Base{} // the checkpoint, which is durable before the reset
	eachCut(disk, 5, func(disk vfs.FS) error {
		installed = vsr.Base{}
		l, _, err := Open(disk, installed, Options{})
		for i := 8; i < len(entries) && err == nil; i += 4 {
			w := vsr.Write{HardState: seated, Entries: entries[i : i+4]}
			if i == 12 {
				installed.Point = entries[13].Point
				w.Reset, w.Entries = &installed.Point, entries[14:16]
			}
			w.HardState.View = vsr.View(i)
			if err = l.Write(w); err == nil {
				err = Stamp(disk, vsr.Watermark{View: w.HardState.View, Stored: entries[i+3].Point})
			}
		}
		return err
	}, func(disk vfs.FS) {
		if _, found := open(t, disk, installed, 0); !found.EverSeated {
			t.Fatalf("the disk has %+v", found.HardState)
		}
	})
}

func TestABackupFromBetweenAMoveAndTheFirstMarkIsExposed(t *testing.T) {
	disk, _ := seatedDisk(t)
	check(t, Stamp(disk, anyMark))
	moved := disk.Copy()
	check(t, errors.Join(Rebind(moved), Stamp(moved, vsr.Watermark{})))
	restore := backUp(t, moved, stampName)
	check(t, Stamp(moved, anyMark))
	restore()
	requireState(t, moved, copied)
}

// A lastInodeFS has no inode for a file beside the stamp.
type lastInodeFS struct{ vfs.FS }

func (d lastInodeFS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	if _, err := d.Identify(stampName); err == nil {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, mode)
}

func TestAStampIsRenewedWithoutAFreeInode(t *testing.T) {
	disk, _ := seatedDisk(t)
	check(t, Stamp(disk, anyMark))
	restore := backUp(t, disk, stampName)
	check(t, Stamp(lastInodeFS{disk}, anyMark))
	restore()
	requireState(t, disk, copied)
}
