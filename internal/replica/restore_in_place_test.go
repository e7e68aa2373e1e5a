package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// beginBackup acts as rsync on one directory. It lists the files now, and finish copies those that are still there.
// restore writes the copies over the files, and deletes the others.
func beginBackup(t *testing.T, disk *memfs.FS, dir string) (finish, restore func()) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	list := func() []string {
		names, err := disk.List(dir)
		check(err)
		return names
	}
	listed, copies := list(), map[string][]byte{}
	finish = func() {
		for _, name := range listed {
			if data, err := vfs.ReadFile(disk, dir+"/"+name); err == nil {
				copies[name] = data
			}
		}
	}
	return finish, func() {
		for _, name := range list() {
			if !slices.Contains(listed, name) {
				check(disk.Remove(dir + "/" + name))
			}
		}
		for name, data := range copies {
			if disk.Overwrite(dir+"/"+name, data) != nil {
				check(vfs.WriteFileAtomic(disk, dir+"/"+name, data))
			}
		}
	}
}

// payAndRecord commits a write, and waits until the watermarks name it.
func (c *restartable) payAndRecord() {
	c.pay(1)
	c.runFor(2 * time.Second)
}

func TestASlowBackupThatIsRestoredInPlaceCountsAsACopy(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	watermarkLast(c)
	c.payAndRecord()
	finishLog, restoreLog := beginBackup(t, c.disks[4], "wal")
	finishMark, restoreMark := beginBackup(t, c.watermarks[4].(*memfs.FS), ".")
	c.payAndRecord()
	finishLog()
	finishMark()
	c.payAndRecord()
	restoreLog()
	restoreMark()
	c.start(4, c.disks[4].Clone())
	if state := c.machines[4].replica.protocol.DiskState(); state != vsr.Copied {
		t.Errorf("the disk is %v", state)
	}
}

func TestAWatermarkThatIsRestoredAloneCostsNoHistory(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	watermarkLast(c)
	c.payAndRecord()
	finish, restore := beginBackup(t, c.watermarks[4].(*memfs.FS), ".")
	finish()
	c.payAndRecord()
	restore()
	c.start(4, c.disks[4].Clone())
	if state := c.machines[4].replica.protocol.DiskState(); state != vsr.Unvouched {
		t.Errorf("the disk is %v", state)
	}
}

// As tar does on XFS, the backup reads the stamp last. The replica is idle from then on.
func TestABackupThatReadsTheStampAfterTheLastWriteHasGoneBack(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	watermarkLast(c)
	c.payAndRecord()
	finishLog, restoreLog := beginBackup(t, c.disks[4], "wal")
	finishMark, restoreMark := beginBackup(t, c.watermarks[4].(*memfs.FS), ".")
	finishMark()
	finishLog()
	c.payAndRecord()
	stamp, err := vfs.ReadFile(c.disks[4], "wal/stamp")
	restoreLog()
	restoreMark()
	if err := errors.Join(err, c.disks[4].Overwrite("wal/stamp", stamp)); err != nil {
		t.Fatal(err)
	}
	c.start(4, c.disks[4].Clone())
	if state := c.machines[4].replica.protocol.DiskState(); state != vsr.GoneBack {
		t.Errorf("the disk is %v", state)
	}
}

// The backup reads each kind of file before, between or after two payments. The replica is idle from then on.
func TestABackupInPlaceIsExposedWheneverItReadsEachFile(t *testing.T) {
	t.Parallel()
	const moments = 3
	kinds := []string{"stamp", "promise", ".log"}
	c := newRestartable(t)
	watermarkLast(c)
	var read [moments]*memfs.FS
	for i := range read {
		c.payAndRecord()
		read[i] = c.disks[4].Clone()
	}
	names, err := c.disks[4].List("wal")
	if err != nil {
		t.Fatal(err)
	}
	for order := range moments * moments * moments {
		readAt := []int{order % moments, order / moments % moments, order / moments / moments}
		disk := c.disks[4].Clone()
		for _, name := range names {
			if kind := slices.IndexFunc(kinds, func(kind string) bool { return strings.HasSuffix(name, kind) }); kind >= 0 {
				data, err := vfs.ReadFile(read[readAt[kind]], "wal/"+name)
				if err := errors.Join(err, disk.Overwrite("wal/"+name, data)); err != nil {
					t.Fatal(err)
				}
			}
		}
		stored, storeErr := statemachine.Inspect(disk)
		log, err := wal.Inspect(disk, stored.Checkpoint.Base)
		if err := errors.Join(storeErr, err); err != nil {
			t.Fatal(err)
		}
		if current := readAt[0] == moments-1 && readAt[2] == moments-1; log.Disk.EverSeated != current {
			t.Errorf("with %v read at %v, the disk has %+v", kinds, readAt, log.Disk.HardState)
		}
	}
}

// A restore that deletes what its backup had not listed would otherwise delete the first stamp.
func TestAReplicaHasAStampBeforeItHasAWatermark(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	watermarkLast(c)
	c.cutOff = vsr.SetOf(4)
	c.start(4, memfs.New())
	c.runFor(time.Second)
	if _, err := vfs.ReadFile(c.disks[4], "wal/stamp"); err != nil {
		t.Error(err)
	}
}
