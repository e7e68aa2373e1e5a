package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// copyDir makes a copy that need not be consistent, as a file may be deleted meanwhile. It copies nothing if there is nothing.
func copyDir(from, to string) {
	must(os.RemoveAll(to))
	_ = exec.Command("cp", "-a", "--sparse=always", from, to).Run()
}

// imageDir copies a data directory as an image of its device would, so that nothing in the copy shows what it is.
func imageDir(from, to string) {
	copyDir(from, to)
	self, err := os.Executable()
	must(err)
	if text, err := exec.Command(filepath.Join(filepath.Dir(self), "rebind"), to).CombinedOutput(); err != nil {
		must(fmt.Errorf("rebind, which blackbox/run builds beside this program: %w: %s", err, text))
	}
}

// takeImage copies a replica's data and its watermark, as a snapshot of its machine would.
func (c *cluster) takeImage(slot int) {
	c.suspend(slot)
	copyDir(c.data(slot), c.file("image", slot))
	copyDir(c.file("watermark", slot), c.file("image-watermark", slot))
	c.imageDamaged[slot], c.lineages[slot].image = c.damaged[slot], c.lineages[slot].present
	c.start(slot)
}

// outliveImages runs on until the watermarks are past the images, so that none of those can fool its watermark.
func (c *cluster) outliveImages() {
	c.expect(able)
	c.settle()
	c.expect(able)
	time.Sleep(2500 * time.Millisecond)
}

// spend kills a replica whose disk is about to forget.
func (c *cluster) spend(slot int) {
	c.mayForget(slot)
	c.end(slot)
}

// mayForget keeps the run within its budget of forgetful disks: two, or three in a drill on seven members.
func (c *cluster) mayForget(slot int) {
	if !slices.Contains(c.forgetful, slot) {
		c.forgetful = append(c.forgetful, slot)
	}
	if len(c.forgetful) > max(2, *members/2) {
		must(fmt.Errorf("too many disks have forgotten: %v", c.forgetful))
	}
	c.swappable = true
}

func (c *cluster) wipe(slot int) {
	c.spend(slot)
	must(os.RemoveAll(c.data(slot)))
	c.damaged[slot], c.lineages[slot].restored = false, false
	c.renew(slot)
	if c.draw.IntN(2) == 0 {
		c.note(fault, "wipe %d", slot)
	} else {
		c.note(fault, "wipe %d and its watermark", slot)
		must(os.RemoveAll(c.file("watermark", slot)))
	}
}

// putBack restores a replica's image. If it has none, the disk is left blank.
func (c *cluster) putBack(slot int, withWatermark bool) {
	c.spend(slot)
	imageDir(c.file("image", slot), c.data(slot))
	c.damaged[slot] = c.imageDamaged[slot]
	c.comeBack(slot, c.lineages[slot].image)
	if withWatermark {
		c.note(fault, "restore %d and its watermark", slot)
		copyDir(c.file("image-watermark", slot), c.file("watermark", slot))
	} else {
		c.note(fault, "restore %d", slot)
	}
}

// exchange sets a replica's disk aside, as if it had failed to mount. If it has done so before, it puts that disk back.
func (c *cluster) exchange(slot int) {
	c.spend(slot)
	c.note(fault, "exchange the disk of %d", slot)
	dir, l := c.data(slot), &c.lineages[slot]
	back := l.aside
	l.aside = l.present
	c.comeBack(slot, back)
	c.damaged[slot] = c.damaged[slot] || c.asideDamaged[slot]
	c.asideDamaged[slot] = c.damaged[slot]
	must(os.MkdirAll(dir, 0o700))
	must(os.MkdirAll(dir+".aside", 0o700))
	must(errors.Join(os.Rename(dir, dir+".moving"), os.Rename(dir+".aside", dir), os.Rename(dir+".moving", dir+".aside")))
}

// forget kills replicas, and wipes their disks, puts old images back, or damages them.
// Under cold_start_wait it fools no watermark, because the documents allow that to lose writes.
func (c *cluster) forget(slots ...int) {
	c.end(slots...)
	for _, slot := range slots {
		switch how := c.draw.IntN(7); {
		case how == 6 && !c.coldWait:
			c.exchange(slot)
		case how < 2:
			c.wipe(slot)
		case how < 5 || c.coldWait:
			c.putBack(slot, how == 4 && c.watermarks && !c.coldWait)
		default:
			c.spend(slot)
			c.expectDamage(slot)
			c.damage(c.data(slot), rand.New(rand.NewPCG(c.draw.Uint64(), 0)))
		}
	}
}

// expectDamage allows a replica to exit, to fail `ledgerlog verify`, and to begin again as a new disk.
func (c *cluster) expectDamage(slot int) {
	c.excuse(damagedDisk, slot)
	c.damaged[slot] = true
	c.renew(slot)
}

// someFile picks a directory first, or nearly all would be segments. It returns "" if that has no files.
func someFile(dir string, draw *rand.Rand) string {
	var files []string
	under := []string{"wal", "wal", "blobs", "index", "checkpoints", "LABEL"}[draw.IntN(6)]
	_ = filepath.WalkDir(filepath.Join(dir, under), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return nil // a disk that was just wiped has none
	})
	if len(files) == 0 {
		return ""
	}
	return files[draw.IntN(len(files))]
}

// rot overwrites some bytes in some files of a running replica.
func (c *cluster) rot(slot int) {
	c.mayForget(slot)
	c.expectDamage(slot)
	draw := rand.New(rand.NewPCG(c.draw.Uint64(), 0))
	for range 4 {
		file, err := os.OpenFile(someFile(c.data(slot), draw), os.O_WRONLY, 0)
		if err != nil {
			continue // the replica has deleted it
		}
		if info, err := file.Stat(); err == nil && info.Size() > 0 {
			at := draw.Int64N(info.Size())
			c.note(fault, "rot %s at %d of %d", strings.TrimPrefix(file.Name(), c.root), at, info.Size())
			_, err = file.WriteAt([]byte(noise[:min(info.Size()-at, 1<<draw.IntN(15))]), at)
			must(err)
		}
		must(file.Close())
	}
}

// damage harms up to four files of a stopped replica.
func (c *cluster) damage(dir string, draw *rand.Rand) {
	for range 1 + draw.IntN(4) {
		path := someFile(dir, draw)
		if path == "" {
			continue
		}
		data, err := os.ReadFile(path)
		must(err)
		how, at := []string{"deleted", "truncated", "flipped", "zeroed"}[draw.IntN(4)], draw.IntN(len(data)+1)
		c.note(fault, "damage %s: it is %s at %d of %d", strings.TrimPrefix(path, c.root), how, at, len(data))
		switch {
		case how == "deleted":
			must(os.Remove(path))
			continue
		case how == "truncated" || at == len(data):
			data = data[:at]
		case how == "flipped":
			data[at] ^= 1 << draw.IntN(8)
		default:
			clear(data[at:min(at+4096, len(data))])
		}
		must(os.WriteFile(path, data, 0o600)) // in place, or the file would be exposed as a copy
	}
}

// verify runs `ledgerlog verify` on a killed replica's directory, unless that is blank or has ever been damaged.
func (c *cluster) verify(slot int) {
	if _, err := os.Stat(filepath.Join(c.data(slot), "LABEL")); err == nil && !c.damaged[slot] {
		code, text := c.command(context.Background(), "verify", c.data(slot))
		if code == 0 {
			text = ""
		}
		c.observe("verify", 0, code, "the exit code of verify on replica %d: %s", slot, text)
	}
}

func (c *cluster) resize(slot int, size int64) {
	c.squeezed = true
	must(syscall.Mount("disk", c.file("disk", slot), "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", size)))
}

// squeeze shrinks a running replica's file system until it has so much room beyond its headroom.
func (c *cluster) squeeze(slot int, room int64) {
	disk := c.endpoints[slot].standing().Disk
	if disk.Total == 0 {
		c.stuck("replica %d does not say how large its disk is", slot)
	}
	c.note(fault, "squeeze %d", slot)
	c.resize(slot, int64(disk.Total-disk.Free+disk.Headroom)+room)
}

// fill has another program write to a replica's file system until it gets an error.
func (c *cluster) fill(slot int) {
	var space syscall.Statfs_t
	must(syscall.Statfs(c.file("disk", slot), &space))
	if space.Bfree*uint64(space.Bsize) > 64<<20 {
		c.note(fault, "fill %d", slot)
		c.resize(slot, int64(space.Blocks-space.Bfree)*space.Bsize+32<<20)
	}
	file, err := os.OpenFile(filepath.Join(c.file("disk", slot), "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
}

// relieve undoes squeeze and fill.
func (c *cluster) relieve() {
	if c.squeezed {
		for slot := range slots {
			must(os.RemoveAll(filepath.Join(c.file("disk", slot), "filler")))
			c.resize(slot, diskBytes)
		}
		c.squeezed = false
	}
}
