package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// This file has the episodes in which machines return after they were replaced, swapped out or removed.
// Such a machine is not one of the five members, so it costs none of their two faults.

// forkTime is long enough for machines that could restart an old log to do so, and to answer clients.
const forkTime = coldWait + 3*time.Second

// replacedMachines replaces every member's machine by a blank one, one at a time. Then three or more of the old machines
// are switched on again, with their own disks and watermarks. They reach only each other, and clients reach them all.
func (c *cluster) replacedMachines(s []int) {
	c.outliveImages()
	for _, slot := range s {
		c.replace(slot)
	}
	c.outliveImages()
	var old []int
	for _, slot := range c.shuffled(s)[:min(3+c.draw.IntN(4), len(s))] {
		old = append(old, former(slot))
		c.note(fault, "return the replaced machine of %d", slot)
		c.launch(former(slot), slot, c.config())
	}
	c.use(append(c.all(), old...)...)
	c.expect(prompt)
	time.Sleep(forkTime)
	c.use(c.all()...)
	c.end(old...)
	for _, slot := range s {
		must(os.RemoveAll(c.data(former(slot))))
	}
}

// snapshotAfterSwaps has one faulty member: it is restored whole, and reaches only two former members that missed their swaps.
func (c *cluster) snapshotAfterSwaps([]int) {
	c.needStandbys(2)
	if s, ok := c.swapOrder(2); ok {
		spares := c.standbys
		c.takeImage(s[2])
		c.outliveImages()
		c.kill(s[:2]...)
		if c.swapOut(s[0], spares) && c.swapOut(s[1], spares) {
			c.split(s[:3], c.others(s[:3]...))
			c.reset()
			c.putBack(s[2], c.watermarks)
			c.start(s[:3]...)
			c.expect(prompt)
			time.Sleep(forkTime)
		}
	}
	c.heal()
	c.retire()
}

// formerMembers swaps three members out. Two of them missed the swaps, and the third is blank. Then the two remaining founders
// forget, and the five founders are cut off together from the three that took their places.
func (c *cluster) formerMembers([]int) {
	c.needStandbys(3)
	if s, ok := c.swapOrder(3); ok {
		spares := c.standbys
		c.takeImage(s[3])
		c.outliveImages()
		c.kill(s[:2]...)
		if c.swapOut(s[0], spares) && c.swapOut(s[1], spares) {
			c.wipe(s[2])
			if c.swapOut(s[2], spares) {
				c.forgetful = nil // the blank disk is no longer a member's
				c.split(s, spares)
				c.reset()
				c.putBack(s[3], c.watermarks)
				c.wipe(s[4])
				c.start(s...)
				c.expect(prompt)
				time.Sleep(forkTime)
			}
		}
	}
	c.heal()
	c.retire()
}

// imagesBeforeShrink has one faulty member of three: it is restored whole, together with two standbys, from when all three were members of five.
func (c *cluster) imagesBeforeShrink(s []int) {
	c.takeImages()
	c.resizeTo(3)
	old := slices.DeleteFunc(slices.Clone(s), func(slot int) bool { return slices.Contains(c.members, slot) })[:2]
	old = append(old, c.shuffled(c.members)[0])
	c.split(old, c.others(old...))
	c.reset()
	for _, slot := range old {
		c.forgetful = nil // only the last is a member
		c.putBack(slot, c.watermarks)
	}
	c.start(old...)
	c.expect(prompt)
	time.Sleep(forkTime)
	c.heal()
	c.resizeTo(5)
	c.takeImages()
}

// swapOrder orders the members so that the standbys can replace the first n, in turn, and give no site a majority.
func (c *cluster) swapOrder(n int) (s []int, ok bool) {
	for tries := 0; tries < 100 && !ok; tries++ {
		s, ok = c.shuffled(c.members), true
		for i := 1; i <= n; i++ {
			ok = ok && c.spread(c.standbys[:i], s[:i])
		}
	}
	return s, ok
}

// swapOut has one of the spares take a stopped member's place, by a command unless the primary is quicker.
// It reports whether that was allowed, and then waits until the spares that are members vote.
func (c *cluster) swapOut(member int, spares []int) bool {
	c.swappable = true
	for began := c.now(); !c.learn(patience) || slices.Contains(c.members, member); time.Sleep(100 * time.Millisecond) {
		if c.now() > began+resumeLimit {
			c.note(role, "replica %d is not swapped out", member)
			return false
		}
		fits := func(spare int) bool {
			return slices.Contains(c.standbys, spare) && c.spread([]int{spare}, []int{member})
		}
		if i := slices.IndexFunc(spares, fits); i >= 0 {
			code, text := c.command(context.Background(), "member", "swap", fmt.Sprint(member), fmt.Sprint(spares[i]), "--timeout", "3s")
			c.note(role, "member swap %d %d exits with %d: %q", member, spares[i], code, text)
		}
	}
	for _, spare := range spares {
		c.expectSeat(spare)
	}
	c.expect(able)
	c.wait(1000)
	return true
}

// removedReturns removes a standby, which may be down, and then starts its machine again as it was.
func (c *cluster) removedReturns([]int) {
	c.needStandbys(max(c.shape.standbys, 1))
	slot, oldConfig := c.shuffled(c.standbys)[0], filepath.Join(c.root, "removed.toml")
	copyDir(c.config(), oldConfig)
	c.excuse(removed, slot)
	wasDown := c.draw.IntN(2) == 0
	if wasDown {
		c.kill(slot)
	}
	change := Change{Verb: "remove", Slots: []int{slot}, Before: c.known}
	for began := c.now(); c.try(&change, false, time.Minute, func() {}) != 0; time.Sleep(100 * time.Millisecond) {
		if c.now() > began+resumeLimit {
			c.stuck("replica %d cannot be removed: %s", slot, change.Attempts[len(change.Attempts)-1].Output)
		}
	}
	c.Changes = append(c.Changes, change)
	if !wasDown {
		c.observe("removal", 4, c.exitCode(slot, resumeLimit), "the exit code of removed replica %d, which was not harmed", slot)
	}
	c.end(slot)
	c.note(fault, "return the removed machine of %d", slot)
	c.launch(slot, slot, oldConfig)
	c.use(append(c.all(), slot)...)
	c.observe("removal", 4, c.exitCode(slot, resumeLimit), "the exit code of removed replica %d, started again (down at its removal: %v)", slot, wasDown)
	c.erase(slot)
	c.heal()
	c.needStandbys(c.shape.standbys)
}

// threeStandbys checks that three standbys neither disturb the primary when they are down, nor make a quorum with two members.
func (c *cluster) threeStandbys([]int) {
	const watched = 6 * time.Second
	c.needStandbys(3)
	witness := c.endpoints[c.members[0]]
	before := witness.standing()
	if c.draw.IntN(2) == 0 {
		c.kill(c.standbys...)
	} else {
		c.split(c.standbys, c.members)
	}
	time.Sleep(watched)
	changes := witness.standing().View - before.View
	c.observe("standbys", false, changes > 1, "the view changed %v times in %v, although only standbys were down", changes, watched) // a busy machine may cause one
	c.heal()
	c.freeze(c.shuffled(c.members)[:3]...)
	c.expectSilence()
	c.heal()
	c.retire()
}

// standbyCut restarts a standby that every replica can reach but the primary.
func (c *cluster) standbyCut([]int) {
	c.needStandbys(1)
	c.settle()
	slot := c.standbys[0]
	c.kill(slot)
	c.split([]int{c.primary}, []int{slot})
	c.expectSeat(slot)
	c.heal()
	c.retire()
}
