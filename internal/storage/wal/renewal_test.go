package wal

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// writeAged appends one small entry for each age.
func writeAged(l *Log, last *vsr.Point, ages ...time.Duration) error {
	for _, age := range ages {
		e := vsr.Entry{Point: vsr.Point{Index: last.Index + 1, View: 1}, Kind: vsr.KindOperations, Parent: last.Hash, Age: age}
		sealed := e.Seal([]byte("body"))
		if err := l.Write(vsr.Write{HardState: seated, Entries: []*vsr.Entry{sealed}}); err != nil {
			return err
		}
		*last = sealed.Point
	}
	return nil
}

// backUp returns a function that writes a file's present contents over it again.
func backUp(t *testing.T, disk *memfs.FS, name string) (restore func()) {
	data, err := vfs.ReadFile(disk, name)
	check(t, err)
	return func() { check(t, disk.Overwrite(name, data)) }
}

func TestABackupThatIsWrittenOverARunningLogIsExposedAfterAMinute(t *testing.T) {
	for age, exposed := range map[time.Duration]bool{renewalPeriod - 1: false, renewalPeriod: true} {
		disk, last := memfs.New(), vsr.Point{}
		l, _ := open(t, disk, vsr.Base{}, 0)
		check(t, writeAged(l, &last, time.Hour))
		restoreControl, restoreEntries := backUp(t, disk, controlName), backUp(t, disk, l.current.name)
		check(t, writeAged(l, &last, time.Hour+age))
		restoreControl()
		restoreEntries()
		if _, found := open(t, disk.Clone(), vsr.Base{}, 0); found.EverSeated == exposed {
			t.Errorf("after %v, the backup has %+v", age, found.HardState)
		}
	}
}

func TestNoCrashDuringARenewalTakesTheHistory(t *testing.T) {
	disk, _ := seatedDisk(t)
	eachCut(disk, 20, func(disk vfs.FS) error {
		l, found, err := Open(disk, vsr.Base{}, Options{})
		if err == nil {
			err = writeAged(l, new(found.Head()), 0, renewalPeriod, 2*renewalPeriod)
		}
		if err != nil {
			return err
		}
		return l.Seal()
	}, func(disk vfs.FS) {
		if _, found := open(t, disk, vsr.Base{}, 0); found.HardState != seated || found.Head().Index < 8 {
			t.Fatalf("the disk has %+v, and ends at %v", found.HardState, found.Head())
		}
	})
}

func TestOlderEntriesUnderASealedControlFileCostTheHistory(t *testing.T) {
	for _, running := range []bool{false, true} {
		disk, last := memfs.New(), vsr.Point{}
		l, _ := open(t, disk, vsr.Base{}, 0)
		check(t, writeAged(l, &last, 0))
		restoreEntries := backUp(t, disk, l.current.name)
		check(t, writeAged(l, &last, 0))
		if running {
			check(t, writeAged(l, &last, renewalPeriod))
		} else {
			check(t, l.Seal())
		}
		restoreEntries()
		if _, found := open(t, disk.Clone(), vsr.Base{}, 0); found.EverSeated {
			t.Errorf("the disk claims history, with a log that ends at %v", found.Head())
		}
	}
}

func TestARenewalOrAStopBindsNoCopyThatWasPutInPlaceOfTheDirectory(t *testing.T) {
	disk, l := seatedDisk(t)
	swapped := disk.Copy()
	l.fs, l.control.disk = swapped, swapped
	check(t, l.renewIfDue(&vsr.Entry{Age: renewalPeriod}))
	check(t, l.Seal())
	requireState(t, swapped, copied)
}

func TestARenewalIsNotTakenForADeletion(t *testing.T) {
	disk, last := memfs.New(), vsr.Point{}
	l, _ := open(t, disk, vsr.Base{}, 0)
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() {
		for i := range time.Duration(200) {
			if err := writeAged(l, &last, i*renewalPeriod); err != nil {
				t.Error(err)
			}
		}
	})
	for range 5000 {
		check(t, l.CheckPresent())
	}
}
