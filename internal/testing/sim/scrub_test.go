package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// overwrite corrupts a file in place, under a running process.
func overwrite(m *machine, name string, offset int64) {
	file, err := m.disk.fs.Open(name, vfs.Cached)
	must(err)
	_, err = file.WriteAt([]byte("rot"), offset)
	must(err)
	must(file.Close())
	m.disk.everDamaged = true
}

func TestTheScrubberRepairsTheHardState(t *testing.T) {
	t.Parallel()
	w := newBusyCluster(t)
	m := w.machines[1]
	mustKeepPromises(t, w, func() {
		for block := range int64(4) {
			overwrite(m, "wal/promise", block*vfs.BlockSize)
		}
		w.require("the hard state has two copies again", func() bool {
			log, err := wal.Inspect(m.disk.contents(), checkpointsOn(m)[0].Base)
			return err == nil && log.HardStateCopies == 2 && log.Disk.EverSeated
		})
	})
}

func TestACorruptPreviousCheckpointIsReplaced(t *testing.T) {
	t.Parallel()
	w := newBusyCluster(t)
	m := w.machines[1]
	mustKeepPromises(t, w, func() {
		held := checkpointsOn(m)
		part := slices.DeleteFunc(held[1].State(), func(ref blob.Ref) bool { return slices.Contains(held[0].State(), ref) })[0]
		overwrite(m, part.Path(), 0)
		w.require("the corrupt file is gone", func() bool {
			_, err := vfs.ReadFile(m.disk.contents(), part.Path())
			return err != nil
		})
		if repairs := m.process.replica.Status().Counters.Repairs; repairs != 1 {
			t.Errorf("it counts %d repairs", repairs)
		}
	})
}

func TestTheScrubberFindsACorruptPostingList(t *testing.T) {
	t.Parallel()
	p := steadyPlan(3)
	p.replica.Store.Thresholds.Lists = postings.Geometry{LeafWidth: 256, FanOut: 4}
	c := newFiniteClusterOf(t, p, 0)
	m := c.machines[1]
	opened := m.process.replica.Position() + 100
	c.next = c.newAccount // the transfers so far were declined, and have no postings
	c.offer(fillRate, 2*time.Second)
	c.runFor(2 * time.Second)
	path := "postings/" + m.process.replica.History().Lists().Covering(opened).String()
	sound, err := vfs.ReadFile(m.disk.contents(), path)
	must(err)
	overwrite(m, path, 0)
	repaired := func() bool {
		now, _ := vfs.ReadFile(m.disk.fs, path)
		return bytes.Equal(now, sound)
	}
	if !c.runUntil(10*time.Second, repaired) {
		t.Fatal("the list is still corrupt")
	}
	if repairs := m.process.replica.Status().Counters.Repairs; repairs != 1 {
		t.Errorf("it counts %d repairs", repairs)
	}
}
