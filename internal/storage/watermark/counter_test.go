package watermark

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func reopen(t *testing.T, disk vfs.FS) *File {
	t.Helper()
	file, _, err := Open(disk, "mark", owner)
	check(t, err)
	return file
}

func TestABackupThatIsWrittenOverTheFileIsExposed(t *testing.T) {
	for _, deletes := range []bool{false, true} { // as cp -a, and as rsync --inplace --delete
		disk, file := written(t, 2)
		backup, err := vfs.ReadFile(disk, "mark")
		check(t, errors.Join(err, file.Store(mark(3)), disk.Overwrite("mark", backup)))
		check(t, vfs.WriteFileAtomic(disk, file.counterName(2), nil))
		if deletes {
			check(t, disk.Remove(file.counterName(3)))
		}
		file = reopen(t, disk)
		if !file.Overwritten() {
			t.Errorf("a restore passes, and whether it deletes files is %t", deletes)
		}
		check(t, file.Store(mark(4)))
		if names, _ := disk.List("."); reopen(t, disk).Overwritten() || len(names) != 2 {
			t.Errorf("the next store has not ended that: the files are %v", names)
		}
	}
}

func TestNoFaultButARestoreMakesAFileLookOverwritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 300 {
		disk, file := written(t, 1+trial%3)
		for step := range 30 {
			switch random.IntN(8) {
			case 0:
				disk.FailAfter(0, nil)
				names, _ := disk.List(".")
				if len(names) > 0 {
					check(t, disk.Remove(names[random.IntN(len(names))]))
				}
			case 1:
				disk.Corrupt(random, func(string) bool { return true })
			case 2:
				disk.FailAfter(random.IntN(12), syscall.EIO)
			case 3:
				disk = []*memfs.FS{disk.Crash(random), disk.Clone(), disk.Copy()}[random.IntN(3)]
				file = reopen(t, disk)
				if file.Overwritten() {
					t.Fatalf("trial %d, step %d: the file looks overwritten", trial, step)
				}
			default:
				_ = file.Store(mark(step)) // a failure is one of the faults
				disk.FailAfter(0, nil)
			}
		}
	}
}
