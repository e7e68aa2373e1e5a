package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// These tests check the guarantees' limit L1 from both sides. Three duplicated disks and two blank ones run
// with the real certificates. Copies of the files do no harm. Images are beyond the limit.

// The member holds what a wiped member of the second cluster would hold, and that one must rejoin by itself.
func TestAMemberThatHasLostItsWatermarkTooJoinsImagesButNoCopies(t *testing.T) {
	t.Parallel()
	joins := func(c *copiedCluster) bool {
		c.real.watermarks[4] = memfs.New()
		return c.strayWith(memfs.New()).Ready()
	}
	c := startCopy(t, watermarkLast, (*memfs.FS).Copy)
	if joins(c) || c.copy.serving() != 0 {
		t.Errorf("the member serves the copies, or those serve: %v", c.copy.serving())
	}
	c.strays, c.real.cutOff = 0, 0
	c.runFor(10 * time.Second)
	if member := c.real.machines[4].replica; !member.Ready() || !member.state.Voter {
		t.Errorf("the member has not gone back to its own cluster: %q", member.Status().Notice)
	}
	if !joins(newCopiedCluster(t, watermarkLast)) {
		t.Error("the member has not joined the images, so this case shows nothing")
	}
}

// Images get just the messages that a cluster gets after a resume, when the holders of the lost writes return.
func TestImagesButNoCopiesServeBesideMembersThatHearNoPrimary(t *testing.T) {
	t.Parallel()
	cutOff := func(c *restartable) { c.cutOff = leftOut }
	bothServe := func(c *copiedCluster) bool {
		c.runFor(time.Second)
		c.strays = leftOut
		c.runFor(10 * time.Second)
		if c.real.serving() == 0 {
			t.Error("the real cluster has stopped serving")
		}
		return c.copy.serving() != 0
	}
	if bothServe(startCopy(t, cutOff, (*memfs.FS).Copy)) {
		t.Error("the copies serve")
	}
	if !bothServe(newCopiedCluster(t, cutOff)) {
		t.Error("the images have stopped, so this case shows nothing")
	}
}
