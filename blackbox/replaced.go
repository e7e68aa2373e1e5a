package main

import (
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// This file has the rule that a replaced disk does not answer for its slot. A cold start waits if a member runs on a disk
// that has history and has since been replaced: an old machine, or a snapshot from before the slot's last wipe.

// A lineage is what the checker knows of which disk a slot has. Each new disk has a new number.
type lineage struct {
	present, image, aside int
	seated                int  // the disk that was present when the cluster last settled; 0 if another may have been seated since
	restored              bool // the present disk was put back, and the cluster may know of another
}

// renew is for a disk that is blank, or that its replica may erase.
func (c *cluster) renew(slot int) {
	c.disksMade++
	c.lineages[slot].present, c.lineages[slot].seated = c.disksMade, 0
}

// comeBack is for a disk that is put back. Disk 0 is blank.
func (c *cluster) comeBack(slot, disk int) {
	l := &c.lineages[slot]
	l.present, l.restored = disk, disk != 0 && disk != l.seated
	if disk == 0 || l.restored || c.damaged[slot] {
		l.seated = 0
	}
	if disk == 0 {
		c.renew(slot)
	}
}

// namedAsReplaced returns the slots whose replaced disks status gives as the reason for a wait.
func (c *cluster) namedAsReplaced() (slots []int) {
	_, text := c.command(context.Background(), "status", "--timeout", "500ms")
	for _, list := range regexp.MustCompile(`taken the place of those on replicas? ((?:\d+|, | and )+)`).FindAllStringSubmatch(text, -1) {
		for _, digits := range regexp.MustCompile(`\d+`).FindAllString(list[1], -1) {
			slot, _ := strconv.Atoi(digits) // they are digits
			slots = append(slots, slot)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(slots)))
}

// endWait follows the runbook if a cold start waits for a slot whose disk the checker has put back: it empties that directory.
// It reports whether it did. The wait counts as a violation, and is ended only so that the run can go on.
func (c *cluster) endWait() (ended bool) {
	if !slices.ContainsFunc(c.all(), func(slot int) bool { return c.lineages[slot].restored }) {
		return false
	}
	for _, slot := range c.namedAsReplaced() {
		if c.lineages[slot].restored {
			c.note(awaited, "replica %d has a replaced disk", slot)
			c.wipe(slot)
			c.start(slot)
			ended = true
		}
	}
	return ended
}

// replace gives a slot a blank machine. The old machine's disk and watermark go to the slot's former process.
func (c *cluster) replace(slot int) {
	c.spend(slot)
	c.note(fault, "replace the machine of %d", slot)
	imageDir(c.data(slot), c.data(former(slot)))
	copyDir(c.file("watermark", slot), c.file("watermark", former(slot)))
	if c.damaged[slot] {
		c.excuse(damagedDisk, former(slot))
	}
	c.eraseDisk(slot)
	c.heal()
}

// changeMachines has a stopped slot's machine and its former machine change places.
func (c *cluster) changeMachines(slot int) {
	c.note(fault, "change the machine of %d for its other one", slot)
	exchange := func(transfer func(from, to string), a, b string) {
		moving := c.file("moving", slot)
		transfer(a, moving)
		transfer(b, a)
		transfer(moving, b)
	}
	exchange(imageDir, c.data(slot), c.data(former(slot)))
	exchange(copyDir, c.file("watermark", slot), c.file("watermark", former(slot)))
}

// expectWait checks that a cold start answers nothing while some members run on replaced disks, and that status names just those.
func (c *cluster) expectWait(replaced ...int) {
	c.note(dark, "")
	c.reset()
	c.mend()
	c.start(c.all()...)
	time.Sleep(forkTime)
	c.observe("replaced-disk", slices.Sorted(slices.Values(replaced)), c.namedAsReplaced(), "the replicas whose disks status names as replaced")
}

// withoutStandbys removes the standbys, which would take the place of a wiped member. It returns the function that adds them again.
func (c *cluster) withoutStandbys() (restore func()) {
	usual := c.shape.standbys
	c.shape.standbys = 0
	c.retire()
	c.shape.standbys = usual
	return func() { c.needStandbys(usual) }
}

// freshDisks gives members disks that have never been damaged, so that their images certainly have history.
func (c *cluster) freshDisks(slots ...int) {
	for _, slot := range slots {
		if c.damaged[slot] {
			c.wipe(slot)
			c.heal()
		}
	}
}

// oldSnapshot restores a member in two power cuts. A snapshot of its present disk must cause no wait.
// A snapshot from before its last wipe must, until the operator empties the directory or runs `resume`, or cold_start_wait ends.
func (c *cluster) oldSnapshot([]int) {
	addStandbys := c.withoutStandbys()
	s := c.drawMembers()
	c.freshDisks(s[0])
	c.takeImage(s[0])
	c.kill(c.all()...)
	c.putBack(s[0], c.watermarks)
	c.heal()
	for _, byResume := range []bool{false, true} {
		slot := c.shuffled(c.members)[0]
		c.freshDisks(slot)
		c.takeImage(slot)
		c.wipe(slot)
		c.heal()
		c.expect(able)
		c.kill(c.all()...)
		c.putBack(slot, c.watermarks)
		c.lineages[slot].restored = false // the wait must end by the steps below alone
		if c.coldWait {
			c.heal()
			continue
		}
		c.expectWait(slot)
		c.note(awaited, "replica %d has a snapshot from before its wipe", slot)
		if byResume {
			c.resume([]int{slot})
		} else {
			c.note(light, "")
			c.wipe(slot)
		}
		c.heal()
	}
	addStandbys()
}

// replacedAnswers has one faulty member, a snapshot, in a power cut. The other two holders of the latest writes are away, and
// the machines that they replaced answer for their slots. The cold start must wait until the right machines are back.
func (c *cluster) replacedAnswers([]int) {
	addStandbys := c.withoutStandbys()
	s := c.drawMembers()
	c.freshDisks(s[:3]...)
	c.replace(s[0])
	c.replace(s[1])
	c.takeImage(s[2])
	c.strand(s)
	c.kill(c.all()...)
	c.putBack(s[2], c.watermarks)
	c.changeMachines(s[0])
	c.changeMachines(s[1])
	c.expectWait(s[:2]...)
	c.end(s[:2]...)
	for _, slot := range s[:2] {
		c.changeMachines(slot)
		must(errors.Join(os.RemoveAll(c.data(former(slot))), os.RemoveAll(c.file("watermark", former(slot)))))
	}
	c.heal()
	addStandbys()
}
