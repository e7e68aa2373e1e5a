//go:build linux

package lab

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab/faultfs"
)

// wipe destroys a member's disk, and starts it on a blank one.
func (d *stepRun) wipe(m *member) error {
	d.halt(m)
	if err := errors.Join(freeLinkedIndex(m.dir), d.discard(m.dir)); err != nil {
		return err
	}
	d.note(recording.Wiped, m)
	d.locked(func() { m.blank, m.wipedAgain = true, true })
	return d.start(m)
}

// discard moves a directory out of the way. Deleting it would disturb the disk that all the
// replicas share, so a directory is deleted only once several have accumulated.
func (c *cluster) discard(dir string) error {
	trash, err := os.MkdirTemp(c.workspace.dir, "discarded-")
	if err != nil {
		return err
	}
	err = os.Rename(dir, filepath.Join(trash, "data"))
	c.locked(func() {
		c.discarded = append(c.discarded, trash)
		if len(c.discarded) > 2 {
			trash, c.discarded = c.discarded[0], c.discarded[1:]
			c.watchers.Go(func() { _ = os.RemoveAll(trash) }) // what is left goes with the workspace
		}
	})
	return err
}

func (c *cluster) imagePath(m *member) string { return c.workspace.path("%s-image", slotWord(m.slot)) }

// saveImage takes a snapshot of a disk, as a hypervisor would: with the machine
// frozen for a moment.
func (d *stepRun) saveImage(m *member) error { return d.save(m, cloneDir) }

// saveCopy is like saveImage, but copies the files, as cp would. A replica can tell such a copy from its original.
func (d *stepRun) saveCopy(m *member) error { return d.save(m, copyDir) }

func (d *stepRun) save(m *member, duplicate func(from, to string) error) error {
	if err := os.RemoveAll(d.imagePath(m)); err != nil {
		return err
	}
	if !m.running() {
		return duplicate(m.dir, d.imagePath(m))
	}
	return errors.Join(d.pause(m), duplicate(m.dir, d.imagePath(m)), d.resume(m))
}

// restoreImage puts the snapshot back, and starts the member without telling it.
func (d *stepRun) restoreImage(m *member) error {
	if _, err := os.Stat(d.imagePath(m)); err != nil {
		return errors.New("it has no image; save-image first")
	}
	d.halt(m)
	if err := errors.Join(d.discard(m.dir), cloneDir(d.imagePath(m), m.dir)); err != nil {
		return err
	}
	return d.start(m)
}

// swapImage makes a stopped member's disk and its snapshot change places, as if the wrong volume
// had been mounted. A second swap undoes the first. Meanwhile the member need not work.
func (d *stepRun) swapImage(m *member) error {
	if _, err := os.Stat(d.imagePath(m)); err != nil || m.instance.alive() {
		return errors.New("it must have an image, and be down; save-image and kill first")
	}
	aside := m.dir + "-aside"
	d.locked(func() { m.swapped = !m.swapped })
	return errors.Join(os.Rename(m.dir, aside), os.Rename(d.imagePath(m), m.dir), os.Rename(aside, d.imagePath(m)))
}

// flipBits corrupts finished files, whether or not the replica is running.
func (d *stepRun) flipBits(m *member) error {
	return d.damageFiles(m, func(file *os.File, offset, _ int64, random *rand.Rand) error {
		one := make([]byte, 1)
		if _, err := file.ReadAt(one, offset); err != nil {
			return err
		}
		one[0] ^= 1 << random.IntN(8)
		_, err := file.WriteAt(one, offset)
		return err
	})
}

// breakSectors makes sectors of finished files unreadable, until they are written again.
func (d *stepRun) breakSectors(m *member) error {
	if !m.faultyDisk {
		return errors.New("its disk cannot fail; instrument it first")
	}
	return d.damageFiles(m, func(file *os.File, offset, size int64, _ *rand.Rand) error {
		return faultfs.MakeUnreadable(file, offset, size)
	})
}

// A damage changes a file of this size at an offset.
type damage func(file *os.File, offset, size int64, random *rand.Rand) error

// damageFiles applies a damage at as many random places as the step's Count.
func (d *stepRun) damageFiles(m *member, do damage) error {
	pattern := cmp.Or(d.Files, "blobs/*")
	random := d.randomFor(m)
	for damaged, tries := 0, 0; damaged < max(d.Count, 1); tries++ {
		paths, _ := filepath.Glob(filepath.Join(m.dir, pattern))
		paths = slices.DeleteFunc(paths, unfinished)
		if len(paths) == 0 || tries > 100+d.Count {
			return fmt.Errorf("it has no file with data that matches %q", pattern)
		}
		if err := damageFile(paths[random.IntN(len(paths))], random, do); err == nil {
			damaged++
		} else if !errors.Is(err, os.ErrNotExist) { // the replica may delete it first
			return err
		}
	}
	return nil
}

// randomFor returns draws that don't depend on the order in which members act.
func (d *stepRun) randomFor(m *member) *rand.Rand {
	return rand.New(rand.NewPCG(d.scenario.Seed, uint64(len(d.taken)<<8|m.slot)))
}

func damageFile(path string, random *rand.Rand, do damage) error {
	info, err := os.Stat(path)
	if err != nil || info.IsDir() || info.Size() == 0 {
		return cmp.Or(err, os.ErrNotExist)
	}
	if info.Sys().(*syscall.Stat_t).Nlink > 1 { // the corruption must not reach the other replicas or the cache
		private := filepath.Join(filepath.Dir(filepath.Dir(path)), "unshared")
		if err := errors.Join(copyFile(path, private), os.Rename(private, path)); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := do(file, random.Int64N(info.Size()), info.Size(), random); err != nil {
		return err
	}
	return file.Sync()
}

// instrument restarts a member on a disk that can fail. The other members keep running the real
// binary.
func (d *stepRun) instrument(m *member) error {
	m.faultyDisk = true
	return d.restart(m)
}

func (m *member) canFail() error {
	if !m.running() {
		return errNotRunning
	} else if !m.faultyDisk {
		return errors.New("its disk cannot fail; instrument it first")
	}
	return nil
}

func (d *stepRun) setDisk(m *member, condition faultfs.Condition) error {
	if err := m.canFail(); err != nil {
		return err
	}
	d.locked(func() {
		m.disk = condition
		d.noteHealth(m)
	})
	return m.instance.control.Call("Disk.Set", condition, nil)
}

func (d *stepRun) slowDisk(m *member) error {
	return d.setDisk(m, faultfs.Condition{Slowdown: d.Factor, ReadDelay: d.ReadDelay.Duration, BytesPerSecond: int64(d.Throughput)})
}

// powerOff cuts the links of machines that are about to lose power, so that their peers don't even
// see the connections close.
func (d *stepRun) powerOff() error {
	for _, m := range d.on {
		m.poweredOff = true
	}
	err := d.applyCuts()
	// The machines are down from now, although a busy disk may take many seconds to undo their writes.
	for _, m := range d.on {
		d.note(recording.Down, m)
	}
	return err
}

func (d *stepRun) losePower(m *member) error {
	if err := m.canFail(); err != nil {
		return err
	}
	d.expectExit(m.instance)
	var loss faultfs.Loss
	err := m.instance.control.Call("Disk.LosePower", PowerRequest{d.Tear, d.randomFor(m).Uint64()}, &loss)
	d.end(m.instance)
	d.detail("%s: %d writes and %d names unsynced", slotWord(m.slot), loss.Writes, loss.Names)
	return err
}
