package wal

import (
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// copied is what a copy of a disk with the state seated finds.
var copied = vsr.HardState{View: seated.View, Copied: true, OriginalSeated: true}

// seatedDisk returns a running log of eight entries.
func seatedDisk(t *testing.T) (*memfs.FS, *Log) {
	disk := memfs.New()
	l, err := writeInPairs(disk, chain(vsr.Point{View: 1}, 8, 100))
	check(t, err)
	return disk, l
}

func requireState(t *testing.T, disk vfs.FS, want vsr.HardState) {
	t.Helper()
	if _, found := open(t, disk, vsr.Base{}, 0); found.HardState != want || found.Head().Index != 8 {
		t.Fatalf("the disk has %+v and ends at %v, want %+v and entry 8", found.HardState, found.Head(), want)
	}
}

func reopen(disk vfs.FS) error {
	_, _, err := Open(disk, vsr.Base{}, Options{})
	return err
}

// A disguisedFS changes what a disk says of its files.
type disguisedFS struct {
	vfs.FS
	change func(name string, id *vfs.Identity)
}

func (d disguisedFS) Identify(name string) (vfs.Identity, error) {
	id, err := d.FS.Identify(name)
	d.change(name, &id)
	return id, err
}

func onVolume(disk vfs.FS, volume uint64) vfs.FS {
	return disguisedFS{disk, func(_ string, id *vfs.Identity) { id.Volume = volume }}
}

func withoutBirths(disk vfs.FS) vfs.FS {
	return disguisedFS{disk, func(_ string, id *vfs.Identity) { id.Born = 0 }}
}

func TestNoCrashDuringAStartGivesACopyHistoryOrTakesTheOriginals(t *testing.T) {
	disk, _ := seatedDisk(t)
	eachCut(disk.Clone(), 20, reopen, func(disk vfs.FS) { requireState(t, disk, seated) })
	eachCut(disk.Copy(), 20, reopen, func(disk vfs.FS) { requireState(t, disk, copied) })
}

func TestACopyHasNoHistoryUntilItIsSeated(t *testing.T) {
	disk, _ := seatedDisk(t)
	disk = disk.Copy()
	for range 3 {
		requireState(t, disk, copied)
		disk = disk.Clone()
	}
	check(t, Rebind(disk))
	requireState(t, disk.Copy(), copied)
	l, _ := open(t, disk, vsr.Base{}, 0)
	check(t, l.Write(vsr.Write{HardState: seated}))
	requireState(t, disk.Clone(), seated)
	requireState(t, disk.Copy(), copied)
}

func TestADamagedBlockGivesACopyNoHistory(t *testing.T) {
	disk, _ := seatedDisk(t)
	disk = disk.Copy()
	check(t, reopen(disk))
	for block := range int64(controlBlocks) {
		damaged := disk.Clone()
		flip(t, damaged, controlName, block*vfs.BlockSize+20)
		flip(t, damaged, controlName, (block+2)%controlBlocks*vfs.BlockSize+20)
		requireState(t, damaged, copied)
	}
}

// The directory alone is new if the files are hard links. rsync replaces only the files that have changed.
func TestACopyOfAnyBoundFileCostsTheHistory(t *testing.T) {
	disk, l := seatedDisk(t)
	for _, replaced := range []string{controlName, dir, l.current.name} {
		requireState(t, disguisedFS{disk.Clone(), func(name string, id *vfs.Identity) {
			if name == replaced {
				id.Born += 1000
			}
		}}, copied)
	}
}

// cp and rsync --inplace keep the birth time of a file that they overwrite.
func TestACopyThatIsWrittenOverTheOriginalHasNoHistoryAfterAStartAStopOrAMove(t *testing.T) {
	for _, meanwhile := range []func(*memfs.FS, *Log) error{
		func(disk *memfs.FS, _ *Log) error { return reopen(disk) },
		func(_ *memfs.FS, l *Log) error { return l.Seal() },
		func(disk *memfs.FS, _ *Log) error { return Retire(disk) },
	} {
		disk, l := seatedDisk(t)
		backup, err := vfs.ReadFile(disk, controlName)
		check(t, err)
		check(t, meanwhile(disk, l))
		check(t, disk.Overwrite(controlName, backup))
		requireState(t, disk.Clone(), copied)
	}
}

func TestAnImageOnAnotherVolumeHasNoHistory(t *testing.T) {
	disk, _ := seatedDisk(t)
	requireState(t, onVolume(disk, 1), seated)
	requireState(t, onVolume(disk.Clone(), 1), seated)
	requireState(t, onVolume(disk.Clone(), 0), seated) // a container that hides the serial
	requireState(t, onVolume(disk.Clone(), 2), copied)
}

// 862f73da stores no binding either, also when it is rolled back to.
func TestAnUnboundDiskKeepsItsHistoryAndIsBoundByItsNextStart(t *testing.T) {
	disk, _ := seatedDisk(t)
	requireState(t, withoutBirths(disk.Copy()), copied)
	check(t, Rebind(withoutBirths(disk)))
	l, _ := open(t, withoutBirths(disk.Copy()), vsr.Base{}, 0)
	if l.ExposesCopies() {
		t.Error("a file system without birth times claims to expose copies")
	}
	disk = disk.Copy()
	requireState(t, disk, seated)
	requireState(t, disk.Copy(), copied)
}

func TestACopyOfADiskWithoutHistoryKnowsThatItIsOne(t *testing.T) {
	disk, l := seatedDisk(t)
	salvaged := vsr.HardState{View: 1}
	check(t, l.Write(vsr.Write{HardState: salvaged}))
	requireState(t, disk.Copy(), vsr.HardState{View: 1, Copied: true})
}

// A crowdedFS has no room for a second control file.
type crowdedFS struct{ vfs.FS }

func (c crowdedFS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	if name == renewedControlName {
		return nil, syscall.ENOSPC
	}
	return c.FS.Create(name, mode)
}

func TestAFullDiskStartsAndStillExposesCopies(t *testing.T) {
	disk, _ := seatedDisk(t)
	onFullDisk := func(disk vfs.FS) error { return reopen(crowdedFS{disk}) }
	eachCut(disk.Clone(), 20, onFullDisk, func(disk vfs.FS) { requireState(t, crowdedFS{disk}, seated) })
	eachCut(disk.Copy(), 20, onFullDisk, func(disk vfs.FS) { requireState(t, crowdedFS{disk}, copied) })
}

func TestAReboundCopyPassesForItsOriginalAndARetiredOriginalForACopy(t *testing.T) {
	disk, _ := seatedDisk(t)
	image := disk.Copy()
	check(t, Rebind(image))
	requireState(t, image, seated)
	check(t, Retire(disk))
	requireState(t, disk, copied)
}
