package datadir

import (
	"errors"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The data is set aside twice, and the power fails at each call in turn.
func TestSettingAsideLosesNoFileAndLeavesNone(t *testing.T) {
	files := []string{"wal/promise", "wal/1.log", "blobs/ab/cd", "checkpoints/marker", "scrub"}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	rng := rand.New(rand.NewPCG(1, 0))
	for calls, interrupted := 0, true; interrupted; calls++ {
		disk := memfs.New()
		claim(t, disk, cluster, 2, "")
		for _, dir := range []string{"set-aside-1", "set-aside-2"} {
			for _, name := range files {
				check(errors.Join(disk.MkdirAll(path.Dir(name)), vfs.WriteFileAtomic(disk, name, []byte(dir))))
			}
			check(BeginSetAside(disk, dir))
			disk.FailAfter(calls, syscall.EIO)
			_, err := FinishSetAside(disk)
			interrupted = err != nil
			disk = disk.Crash(rng)
			_, err = FinishSetAside(disk)
			check(err)
		}
		for _, name := range append(files, reasonName) {
			for _, dir := range []string{"set-aside-1", "set-aside-2"} {
				if data, err := vfs.ReadFile(disk, path.Join(dir, name)); err != nil || string(data[:len(dir)]) != dir {
					t.Fatalf("after a power cut at call %d, %s/%s holds %q: %v", calls, dir, name, data, err)
				}
			}
			if _, err := vfs.ReadFile(disk, name); err == nil {
				t.Fatalf("after a power cut at call %d, %s is still in place", calls, name)
			}
		}
	}
}

func TestSettingAsideOnAFullDiskUsesTheBallast(t *testing.T) {
	const ballastBytes = 1 << 20
	disk := memfs.New()
	claim(t, disk, cluster, 2, "")
	if err := disk.SetBallast(ballastBytes); err != nil {
		t.Fatal(err)
	}
	disk.SetCapacity(disk.Bytes() + ballastBytes)
	if _, err := SetAside(disk, "a test"); err != nil {
		t.Error(err)
	}
}
