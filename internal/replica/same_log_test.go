package replica

import (
	"errors"
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/datadir"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// diskWithACheckpoint returns a copy of the disk of slot 0.
func diskWithACheckpoint(t *testing.T) (*restartable, *memfs.FS) {
	c := &restartable{cluster: cluster{t: t, now: time.Second}}
	c.restart([]*memfs.FS{memfs.New(), memfs.New(), memfs.New(), memfs.New(), memfs.New()}, 0)
	c.runFor(time.Second)
	founder, settings := c.machines[0], statemachine.DefaultSettings()
	settings.SegmentBytes, settings.CheckpointBytes, settings.ChunkBytes = 4<<10, 8<<10, 4<<10
	founder.after(0, func() { founder.replica.Found(settings, func(vsr.LogID, error) {}) })
	c.pay(300)
	if founder.replica.machineState.Checkpoint.Base.Index == 0 {
		t.Fatal("there is no checkpoint")
	}
	return c, c.disks[0].Clone()
}

// allFiles returns the contents of every file in a directory and below it.
func allFiles(disk vfs.FS, name string) map[string]string {
	names, err := disk.List(name)
	if err != nil {
		data, _ := vfs.ReadFile(disk, name)
		return map[string]string{name: string(data)}
	}
	files := map[string]string{}
	for _, base := range names {
		maps.Copy(files, allFiles(disk, path.Join(name, base)))
	}
	return files
}

// expectRefusal checks that the machines in some slots stop because of their directories, and leave those as they were.
func (c *restartable) expectRefusal(before map[vsr.Slot]map[string]string) {
	c.t.Helper()
	c.mayExit = true
	c.runFor(5 * time.Second)
	for slot, files := range before {
		r := c.machines[slot].replica
		if !errors.Is(r.Err(), vsr.ErrWrongLog) {
			c.t.Errorf("replica %d has the error %v", slot, r.Err())
		}
		if err := r.Close(); err != nil || !maps.Equal(files, allFiles(c.disks[slot], ".")) {
			c.t.Errorf("the directory of replica %d was changed, or did not close: %v", slot, err)
		}
	}
}

func TestTwoWrongDirectoriesDoNotConfirmEachOther(t *testing.T) {
	t.Parallel()
	other, _ := diskWithACheckpoint(t)
	c, wrong := newRestartableAt(t, other.now), other.images()
	c.machines[1].distance, c.machines[2].distance = 100*ms, 100*ms
	before := map[vsr.Slot]map[string]string{}
	for slot := range vsr.SetOf(3, 4).All {
		before[slot] = allFiles(wrong[slot], ".")
		c.start(slot, wrong[slot])
	}
	c.expectRefusal(before)
}

func TestTwoWrongDirectoriesAreUnchangedBesideAQuorumThatCannotVoteYet(t *testing.T) {
	t.Parallel()
	wrong := newRestartable(t).images()
	c := newRestartableAt(t, time.Minute)
	before := allFiles(wrong[4], ".")
	c.restart(append(c.images()[:3], wrong[3:]...), 0)
	c.runFor(10 * time.Second)
	if !maps.Equal(before, allFiles(wrong[4], ".")) {
		t.Error("the directory was changed")
	}
}

func TestALoneReplicaReplaysItsLogAndWritesNothing(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	position, disks := c.machines[0].replica.Position(), c.images()
	before := allFiles(disks[0], ".")
	c.restart(disks, vsr.SetOf(1, 2, 3, 4))
	c.runFor(10 * time.Second)
	if got := c.machines[0].replica.Position(); got < position-1 { // no entry records the last commit
		t.Errorf("it has executed through position %d of %d", got, position)
	}
	if !maps.Equal(before, allFiles(disks[0], ".")) {
		t.Error("its directory was changed")
	}
}

// The disk's members may be out of date, so that it never hears a quorum of them.
func TestOnePeerConfirmsALogThatNobodyOpposes(t *testing.T) {
	t.Parallel()
	c := newRestartable(t)
	c.restart(c.images(), vsr.SetOf(2, 3, 4))
	if !c.within(time.Second, func() bool { return !c.machines[0].replica.dir.logCheck.waiting }) {
		t.Error("the replica still waits")
	}
}

// midCopy returns a blank disk of slot 4 as it is once it has stored its first file of history.
func midCopy(t *testing.T) (*restartable, *memfs.FS) {
	c, _ := diskWithACheckpoint(t)
	c.start(4, memfs.New())
	if !c.within(10*time.Second, func() bool { return len(allFiles(c.disks[4], "blobs")) > 0 }) {
		t.Fatal("the rebuild has not begun")
	}
	return c, c.disks[4].Clone()
}

func TestADirectoryInMidCopyServesOnlyItsOwnLog(t *testing.T) {
	t.Parallel()
	own, disk := midCopy(t)
	for name := range allFiles(disk, "checkpoints") { // so that only the hard state names the log
		_ = disk.Remove(name)
	}
	for name := range allFiles(disk, "wal") {
		if strings.HasSuffix(name, ".log") {
			_ = disk.Remove(name)
		}
	}
	other := newRestartableAt(t, own.now)
	other.start(4, disk.Clone())
	other.expectRefusal(map[vsr.Slot]map[string]string{4: allFiles(disk, ".")})

	fresh := &restartable{cluster: cluster{t: t, now: other.now}}
	fresh.restart([]*memfs.FS{memfs.New(), memfs.New(), memfs.New(), memfs.New(), disk.Clone()}, 0)
	fresh.runFor(time.Second)
	var result error
	founder := fresh.machines[0]
	founder.after(0, func() {
		founder.replica.Found(statemachine.DefaultSettings(), func(_ vsr.LogID, err error) { result = err })
	})
	fresh.runFor(5 * time.Second)
	if !errors.Is(result, ErrFounded) {
		t.Errorf("a founding beside the directory gives %v", result)
	}

	own.start(4, disk)
	if !own.within(10*time.Second, own.machines[4].replica.Ready) {
		t.Error("the rebuild has not ended")
	}
	if dirs, _ := datadir.SetAsideDirs(disk); len(dirs) > 0 {
		t.Errorf("the replica made %v", dirs)
	}
}

func TestAStartThatFailsLeavesItsUnfinishedWorkUndone(t *testing.T) {
	t.Parallel()
	c, disk := diskWithACheckpoint(t)
	if err := errors.Join(datadir.BeginSetAside(disk, "a test"), disk.Remove("LABEL")); err != nil {
		t.Fatal(err)
	}
	before := allFiles(disk, ".")
	_, err := Open(Config{Cluster: "test", Sites: []string{"a", "b", "c"}, FS: disk, WatermarkFS: othersWatermark(t), WatermarkName: "watermark"}, c.machines[0])
	if err == nil || !maps.Equal(before, allFiles(disk, ".")) {
		t.Errorf("the start gives %v, or has changed the directory", err)
	}
}

// othersWatermark returns a device whose watermark belongs to another slot.
func othersWatermark(t *testing.T) vfs.FS {
	c := newRestartable(t)
	watermarkLast(c)
	return c.watermarks[4]
}

func TestAnInterruptedFoundingIsRepeatedBesideADiskThatNamesItsLog(t *testing.T) {
	t.Parallel()
	c := &restartable{cluster: cluster{t: t, now: time.Second}}
	found := func() {
		c.runFor(time.Second)
		founder := c.machines[0]
		founder.after(0, func() { founder.replica.Found(statemachine.DefaultSettings(), func(vsr.LogID, error) {}) })
	}
	c.restart([]*memfs.FS{memfs.New(), memfs.New(), memfs.New(), memfs.New(), memfs.New()}, 0)
	found()
	if !c.within(time.Second, func() bool { return c.machines[4].replica.state.Durable == 1 }) {
		t.Fatal("the founding entry has not arrived")
	}
	disks := c.images()
	if err := vfs.WriteFileAtomic(disks[4], "blobs/1.tmp", nil); err != nil { // as if it had begun to execute
		t.Fatal(err)
	}
	c.restart(disks, 0)
	if c.machines[4].replica.state.Log == (vsr.LogID{}) {
		t.Fatal("the disk names no log")
	}
	found()
	c.pay(1)
}

// 862f73da stores no log in the hard state, and an upgrade must not cost a rebuild its progress.
func TestTheCheckpointThatIsBeingCopiedNamesTheLog(t *testing.T) {
	t.Parallel()
	c, _ := diskWithACheckpoint(t)
	c.start(4, memfs.New())
	copying := func() bool {
		markers, _ := checkpoint.Markers(c.disks[4])
		return len(markers) == 1 && markers[0].Copying
	}
	if !c.within(10*time.Second, copying) {
		t.Fatal("no checkpoint is being copied")
	}
	disk := c.disks[4].Clone()
	for name := range allFiles(disk, "wal") {
		_ = disk.Remove(name)
	}
	c.start(4, disk)
	if !c.within(10*time.Second, c.machines[4].replica.Ready) {
		t.Error("the rebuild has not ended")
	}
	if dirs, _ := datadir.SetAsideDirs(disk); len(dirs) > 0 {
		t.Errorf("the replica made %v", dirs)
	}
}
