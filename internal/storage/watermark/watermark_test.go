package watermark

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var owner = Owner{Cluster: strings.Repeat("c", 63), Slot: 3}

func mark(n int) vsr.Watermark {
	return vsr.Watermark{Log: vsr.LogID{0: 1, 15: 2}, View: 40, Stored: vsr.Point{Index: vsr.Index(n), View: 30, Hash: vsr.Hash{0: 3, 15: 4}}}
}

// written returns a device on which the marks from 1 to last have been stored.
func written(t *testing.T, last int) (*memfs.FS, *File) {
	disk := memfs.New()
	file, found, err := Open(disk, "mark", owner)
	if found != nil || err != nil {
		t.Fatalf("a blank device gave %v, %v", found, err)
	}
	for n := 1; n <= last; n++ {
		if err := file.Store(mark(n)); err != nil {
			t.Fatal(err)
		}
	}
	return disk, file
}

func read(t *testing.T, disk vfs.FS) vsr.Watermark {
	_, found, err := Open(disk, "mark", owner)
	if found == nil || err != nil {
		t.Fatalf("got %v, %v", found, err)
	}
	return *found
}

func TestPowerCutLeavesTheOldMarkOrTheNew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 200 {
		last := 1 + trial%3
		disk, file := written(t, last)
		disk.FailAfter(trial%5, syscall.EIO)
		err := file.Store(mark(last + 1))
		if got := read(t, disk.Crash(random)); got != mark(last+1) && (err == nil || got != mark(last)) {
			t.Fatalf("storing mark %d gave %v, and left %v", last+1, err, got)
		}
	}
}

func TestAMarkWhoseSyncFailedIsNotFound(t *testing.T) {
	disk, file := written(t, 2)
	disk.FailAfter(3, syscall.EIO) // after the opening and both writes
	if err := file.Store(mark(3)); err == nil {
		t.Fatal("the sync did not fail")
	}
	if got := read(t, disk.CloneAfterFailedSync()); got != mark(2) {
		t.Errorf("got %v, which a power cut would take back", got)
	}
}

func TestOneCorruptSectorLosesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		disk, _ := written(t, 2)
		disk.Corrupt(random, func(string) bool { return true })
		if got := read(t, disk); got != mark(2) {
			t.Fatalf("got %v", got)
		}
	}
}

func TestUnreadableFileCountsAsMissing(t *testing.T) {
	disk, _ := written(t, 2)
	disk.MakeUnreadable("mark", 0)
	file, found, err := Open(disk, "mark", owner)
	if found != nil || err != nil {
		t.Fatalf("got %v, %v", found, err)
	}
	if err := file.Store(mark(3)); err != nil || read(t, disk) != mark(3) {
		t.Fatalf("the old versions outlived the new one: %v", err)
	}
}

func TestDeletedFileIsMadeAgain(t *testing.T) {
	disk, file := written(t, 2)
	if err := disk.Remove("mark"); err != nil {
		t.Fatal(err)
	}
	if err := file.Store(mark(3)); err != nil || read(t, disk) != mark(3) {
		t.Fatalf("the file was not made again: %v", err)
	}
}

func TestAnotherReplicasFileIsRefused(t *testing.T) {
	disk, _ := written(t, 1)
	for _, other := range []Owner{{owner.Cluster, 4}, {"other", owner.Slot}} {
		if _, _, err := Open(disk, "mark", other); err == nil {
			t.Errorf("%v opened the watermark of %v", other, owner)
		}
	}
}
