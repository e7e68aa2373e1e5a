package wal

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// restoreInPlace takes a backup of a disk's stamp, lets a later stamp be made, and writes the backup over that one.
func restoreInPlace(t *testing.T, disk *memfs.FS) {
	check(t, Stamp(disk))
	restore := backUp(t, disk, stampName)
	check(t, Stamp(disk))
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
		return errors.Join(Stamp(disk), Stamp(disk), Stamp(disk))
	}, func(disk vfs.FS) {
		if _, found := open(t, disk, vsr.Base{}, 0); found.HardState != seated {
			t.Fatalf("the disk has %+v", found.HardState)
		}
	})
}

func TestACorruptStampProvesNothing(t *testing.T) {
	disk, _ := seatedDisk(t)
	check(t, Stamp(disk))
	for at := range stampBytes {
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
	check(t, Stamp(disk))
	moved := disk.Copy()
	check(t, Rebind(moved))
	requireState(t, moved, seated)
}
