package main

import (
	"errors"
	"os"
	"time"
)

// plainCopies cuts the power twice, and starts members on what cp made of their directories and watermarks some seconds before.
// Two copies must rejoin unaided. Three or more must stall the cluster, until the originals come back.
func (c *cluster) plainCopies([]int) {
	addStandbys := c.withoutStandbys()
	for _, count := range []int{2, 3 + c.draw.IntN(3)} {
		chosen := c.drawMembers()[:count]
		c.freshDisks(chosen...)
		for _, slot := range chosen {
			c.takeImage(slot)
		}
		c.outliveImages()
		c.kill(c.all()...)
		c.note(fault, "put back plain copies of %v", chosen)
		for _, slot := range chosen {
			c.standIn(slot)
		}
		if count == 2 {
			for _, slot := range chosen {
				c.mayForget(slot)
				c.renew(slot)
			}
		} else {
			c.expectStallOfCopies(chosen)
		}
		c.heal()
		for _, slot := range chosen {
			must(errors.Join(os.RemoveAll(c.data(slot)+".original"), os.RemoveAll(c.file("original-watermark", slot))))
		}
	}
	addStandbys()
}

// standIn sets a stopped replica's directory and watermark aside, and puts plain copies of its image in their place.
func (c *cluster) standIn(slot int) {
	must(os.Rename(c.data(slot), c.data(slot)+".original"))
	copyDir(c.file("watermark", slot), c.file("original-watermark", slot))
	copyDir(c.file("image", slot), c.data(slot))
	copyDir(c.file("image-watermark", slot), c.file("watermark", slot))
}

// expectStallOfCopies starts every member, twice, and then gives the copies' slots their originals again.
func (c *cluster) expectStallOfCopies(copies []int) {
	for range 2 {
		c.note(dark, "")
		c.start(c.all()...)
		c.expectSilence()
		for _, slot := range copies {
			c.observe("copied", "copied", c.awaitTrust(slot), "the disk of replica %d, which is a plain copy", slot)
		}
		c.end(copies...)
	}
	c.note(light, "")
	for _, slot := range copies {
		must(errors.Join(os.RemoveAll(c.data(slot)), os.Rename(c.data(slot)+".original", c.data(slot))))
		copyDir(c.file("original-watermark", slot), c.file("watermark", slot))
	}
}

// awaitTrust returns what a replica that has just been started says of its disk.
func (c *cluster) awaitTrust(slot int) (trust string) {
	for began := c.now(); trust == "" && c.now() < began+resumeLimit; time.Sleep(pause) {
		trust = c.endpoints[slot].standing().ColdStart.Trust
	}
	return trust
}
