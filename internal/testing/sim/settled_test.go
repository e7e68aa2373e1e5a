package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const skipsSettledLog = "start leaves the settled log unread"

// newLongLogCluster returns a cluster that makes no checkpoint unless a replica asks for one.
func newLongLogCluster(t *testing.T) *finiteCluster {
	c := newFiniteClusterOf(t, steadyPlan(5), 0)
	c.require("the settings change", c.configuring(func(s *statemachine.Settings) { s.CheckpointBytes = 1 << 30 }))
	c.runFor(time.Second)
	return c
}

// writeLongAgo commits a write, follows it with many files of log and some bookmarks, and kills every replica.
func (c *finiteCluster) writeLongAgo() (id []byte) {
	c.offer(fillRate, 300*time.Millisecond)
	op := c.newAccount()
	must(c.answer(c.write(c.primary(), op)))
	c.offer(fillRate, time.Second)
	for _, m := range c.machines {
		c.kill(m, killed)
	}
	return op.ID[:]
}

// corruptEntry flips a bit of the entry that has some bytes.
func corruptEntry(m *machine, target []byte) {
	names, err := m.disk.fs.List("wal")
	must(err)
	for _, name := range names {
		content, _ := vfs.ReadFile(m.disk.fs, "wal/"+name)
		if at := bytes.Index(content, target); at >= 0 {
			content[at] ^= 1
			must(m.disk.fs.Overwrite("wal/"+name, content))
		}
	}
	m.disk.everDamaged = true
}

func (c *finiteCluster) startAll() {
	for _, m := range c.machines {
		c.start(m, 0)
	}
}

func TestAColdStartLeavesTheSettledLogForTheScrubber(t *testing.T) {
	t.Parallel()
	c := newLongLogCluster(t)
	corruptEntry(c.machines[1], c.writeLongAgo())
	before := checkpointsOn(c.machines[1])[0].Base.Index
	c.startAll()
	c.require("every replica votes", c.whole)
	if skipped := c.probes[skipsSettledLog]; skipped != 5 {
		t.Errorf("%d starts left the settled log unread", skipped)
	}
	c.require("a checkpoint supersedes the corrupt entry", func() bool { return checkpointsOn(c.machines[1])[0].Base.Index > before })
	if c.probes["corrupt log entry prompts a checkpoint"] == 0 {
		t.Error("the scrubber has not found the corruption")
	}
}

// Two corrupt disks vote again, and then two more are wiped. The fifth can go on with the first two, since it lacks no entry.
func TestVotesWithCorruptSettledEntriesLeaveRoomForTwoMoreFaults(t *testing.T) {
	t.Parallel()
	p := steadyPlan(5)
	p.replica.ScrubBytesPerSecond = 1
	c := newFiniteClusterOf(t, p, 0)
	c.require("the settings change", c.configuring(func(s *statemachine.Settings) { s.CheckpointBytes = 1 << 30 }))
	id := c.writeLongAgo()
	corruptEntry(c.machines[0], id)
	corruptEntry(c.machines[1], id)
	c.startAll()
	c.require("every replica votes", c.whole)
	if skipped := c.probes[skipsSettledLog]; skipped != 5 {
		t.Errorf("%d starts left the settled log unread", skipped)
	}
	for _, m := range c.machines[2:4] {
		c.wipe(m)
		c.start(m, 0)
	}
	c.runFor(time.Second)
	c.require("every replica votes again", c.whole)
}

func TestAStartVerifiesEveryEntryThatAMemberMayLack(t *testing.T) {
	t.Parallel()
	c := newLongLogCluster(t)
	c.kill(c.machines[4], killed)
	corruptEntry(c.machines[1], c.writeLongAgo())
	c.start(c.machines[1], 0)
	c.require("the disk counts as blank", func() bool { return c.probes["disk has lost a part of its log"] == 1 })
}

func TestAStartWithoutAUsableBookmarkVerifiesTheSettledLog(t *testing.T) {
	t.Parallel()
	c := newLongLogCluster(t)
	m := c.machines[1]
	corruptEntry(m, c.writeLongAgo())
	bookmarks, err := checkpoint.Bookmarks(m.disk.fs, nil)
	must(err)
	flipFirstBit(m, bookmarks[0].Manifest.Segments[0].Ref.Path())
	c.start(m, 0)
	c.require("the disk counts as blank", func() bool { return c.probes["disk has lost a part of its log"] == 1 })
}
