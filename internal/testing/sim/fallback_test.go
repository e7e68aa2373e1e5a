package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

// A storedCheckpoint is a committed checkpoint as a disk holds it.
type storedCheckpoint struct {
	*checkpoint.Manifest
	marker checkpoint.Marker
}

// checkpointsOn lists the committed checkpoints of a sound disk, newest first.
func checkpointsOn(m *machine) (held []storedCheckpoint) {
	disk := m.disk.contents()
	markers, err := checkpoint.Markers(disk)
	must(err)
	blobs, err := blob.Open(disk)
	must(err)
	for _, marker := range markers {
		if !marker.Copying {
			manifest, err := checkpoint.Read(blobs, marker.Manifest)
			must(err)
			held = append(held, storedCheckpoint{manifest, marker})
		}
	}
	return held
}

// newParts lists the files of the newest checkpoint's state that the one before does not share.
func newParts(m *machine) []blob.Ref {
	held := checkpointsOn(m)
	return slices.DeleteFunc(held[0].State(), func(ref blob.Ref) bool { return len(held) > 1 && slices.Contains(held[1].State(), ref) })
}

// flipFirstBit corrupts a file outside the fault budget: the disk is not excused if it forgets.
func flipFirstBit(m *machine, name string) {
	content, err := vfs.ReadFile(m.disk.fs, name)
	must(err)
	content[0] ^= 1
	must(m.disk.fs.Overwrite(name, content))
	m.disk.everDamaged = true
}

func newFallbackCluster(t *testing.T) *finiteCluster {
	p := steadyPlan(5)
	p.replica.Log.FileBytes, p.replica.Store.Thresholds.PartRows = 64<<10, 2
	return newFiniteClusterOf(t, p, 0)
}

// endWithCheckpoint makes a checkpoint that has several new parts, and several files of log before it.
func (c *finiteCluster) endWithCheckpoint() {
	for range 2 {
		c.offer(fillRate, 150*time.Millisecond)
		must(c.answer(c.write(c.primary(), c.newAccount(), c.newAccount(), c.newAccount(), c.newAccount(), c.newAccount(), c.newAccount())))
		larger := c.committedSettings().SegmentBytes + 1
		c.require("the settings change", c.configuring(func(s *statemachine.Settings) { s.SegmentBytes = larger }))
	}
	c.runFor(time.Second)
}

// The three disks that hold a write each get one bad bit. Every file has an intact copy, and no log is damaged.
func TestOneBadBitInTheNewestCheckpointLosesNoWrite(t *testing.T) {
	t.Parallel()
	// Each of these leaves the checkpoint before the newest unable to lead to the newest.
	pasts := map[string]func(*finiteCluster){
		"a full disk has trimmed the log": func(c *finiteCluster) {
			c.endWithCheckpoint()
			c.trimByFilling(c.machines[:3]...)
			c.kill(c.machines[3], killed)
			c.kill(c.machines[4], killed)
		},
		"segments have been thinned": func(c *finiteCluster) {
			c.kill(c.machines[3], killed)
			c.kill(c.machines[4], killed)
			c.retain(64 << 10)
			c.offer(fillRate, 2*time.Second) // or the other two could pull the log, and make that segment again
			c.loadUntil("the previous checkpoint lists a segment that no disk has", fillRate, func() bool {
				c.endWithCheckpoint()
				return slices.ContainsFunc(checkpointsOn(c.machines[0])[1].Expired, func(s checkpoint.Segment) bool {
					return !s.Thinned() && !slices.ContainsFunc(c.machines, func(m *machine) bool {
						_, err := vfs.ReadFile(m.disk.contents(), s.Ref.Path())
						return err == nil
					})
				})
			})
		},
	}
	files := map[string]func(*machine) blob.Ref{
		"a part":       func(m *machine) blob.Ref { return newParts(m)[m.slot] },
		"the manifest": func(m *machine) blob.Ref { return checkpointsOn(m)[0].marker.Manifest },
	}
	for past, prepare := range pasts {
		for file, choose := range files {
			t.Run(past+"/"+file, func(t *testing.T) {
				t.Parallel()
				c := newFallbackCluster(t)
				mustKeepPromises(t, c.world, func() {
					prepare(c)
					c.require("three disks take a write", c.retryUntilAnswered(0, c.writing(c.newAccount())))
					c.runFor(election)
					for _, m := range c.machines[:3] {
						c.kill(m, killed) // a power cut could bring deleted files back
						flipFirstBit(m, choose(m).Path())
					}
					c.heal()
					c.requireRecovery()
				})
			})
		}
	}
}

// trimByFilling fills some disks for a moment, which trims their logs through the newest checkpoint.
func (c *finiteCluster) trimByFilling(machines ...*machine) {
	for _, m := range machines {
		must(m.disk.fs.SetBallast(0))
		c.require("the log is trimmed", func() bool {
			c.fillToLastByte(m)
			previous := checkpointsOn(m)[1].Base
			log, err := wal.Inspect(m.disk.contents(), previous)
			return err == nil && log.Disk.Head() == previous.Point
		})
		m.disk.fs.SetCapacity(0)
		c.runFor(time.Second)
	}
	c.require("all five vote", c.every(func(p *process) bool { return c.seated(p.slot) }))
}

// The old checkpoint keeps its marker until the collection that follows an install, but the log has been reset.
func TestACrashJustAfterAnInstallAndABadBitEraseNoLog(t *testing.T) {
	t.Parallel()
	c := newFallbackCluster(t)
	m := c.machines[(c.primary().slot+1)%5]
	mustKeepPromises(t, c.world, func() {
		c.kill(m, killed)
		c.offer(fillRate, 2*time.Second)
		c.endWithCheckpoint()
		must(c.answer(c.write(c.primary(), c.newAccount())))
		c.start(m, 0)
		m.process.hang(work.Flush)
		c.require("the replica votes", func() bool { return c.seated(m.slot) })
		c.runFor(tick)
		head := m.process.state.Head
		c.kill(m, killed)
		if !m.disk.copied || len(checkpointsOn(m)) < 2 {
			t.Fatal("the disk does not hold an installed checkpoint beside an old one")
		}
		flipFirstBit(m, newParts(m)[0].Path())
		c.start(m, 0)
		if got := m.process.state.Head; got != head {
			t.Fatalf("the log ends at %v, and had reached %v", got, head)
		}
		c.requireRecovery()
	})
}

func TestADiskThatLosesBothCopiesOfItsManifestClaimsNoHistory(t *testing.T) {
	t.Parallel()
	c := newFallbackCluster(t)
	m := c.machines[(c.primary().slot+1)%5]
	mustKeepPromises(t, c.world, func() {
		c.endWithCheckpoint()
		c.trimByFilling(m)
		c.kill(m, killed)
		newest := checkpointsOn(m)[0].marker
		flipFirstBit(m, newest.Manifest.Path())
		must(vfs.WriteFileAtomic(m.disk.fs, newest.Path(), nil))
		c.forget(m.slot)
		c.start(m, 0)
		if state := m.process.state; state.EverSeated {
			t.Fatalf("the replica claims history, with a log that ends at %v", state.Head)
		}
		c.requireRecovery()
	})
}

// flipInCheckpoints cuts the power, and flips one bit in the newest checkpoint of each disk, in a file of which some
// other member keeps an intact copy. It strikes once in a run, so that no earlier damage is left.
func (w *world) flipInCheckpoints(t *task, _ *machine) {
	if w.probes["sim: bit is flipped in a checkpoint"] > 0 || w.chance(0.5) {
		return
	}
	for _, m := range w.machines {
		w.kill(m, powerLost)
		m.disk.fs.SetCapacity(0)
	}
	flipped := map[blob.Ref]bool{}
	for _, m := range w.machines {
		held := checkpointsOn(m)
		sharesNewest := func(other *machine) bool {
			theirs := checkpointsOn(other)
			return other != m && w.members().has(other.slot) && len(theirs) > 0 && theirs[0].marker == held[0].marker
		}
		if len(held) == 0 || !slices.ContainsFunc(w.machines, sharesNewest) {
			continue
		}
		if parts := slices.DeleteFunc(newParts(m), func(ref blob.Ref) bool { return flipped[ref] }); len(parts) > 0 {
			part := pick(w.rand, parts...)
			flipped[part] = true
			flipFirstBit(m, part.Path())
			w.probes["sim: bit is flipped in a checkpoint"]++
		}
	}
	for _, m := range w.machines {
		w.start(m, 0)
	}
	t.sleep(w.faultDuration())
}

func TestRandomRunsWithABadBitInEveryNewestCheckpoint(t *testing.T) {
	t.Parallel()
	seeds := uint64(60)
	if testing.Short() {
		seeds = 20
	}
	fellBack, stayed := 0, 0
	for seed := range seeds {
		r := runAdjusted(seed+1, func(p *plan) {
			p.faults = append([]*fault{{"full disk", (*world).fullDisk}, {"bad checkpoints", (*world).flipInCheckpoints}}, crashes[:2]...)
			p.rollCallFault = nil
		}, nil, 0)
		if r.Violation != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Violation)
		}
		fellBack += r.Probes["store: damaged checkpoint passed over"]
		stayed += r.Probes["store: opened without its accounts"]
	}
	if fellBack == 0 || stayed == 0 {
		t.Errorf("%d starts fell back, and %d kept a damaged checkpoint", fellBack, stayed)
	}
}

// Three disks have forgotten, which is more than the promises allow. But each knows it, so none may guess.
func TestACorruptLogOnEveryHolderOfAWriteStallsAColdStart(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 5", "isolate 3,4", "write w at 0", "load 6 at 0", "kill all", "mend")
	s.corruptInLogs("w", s.machines[:3])
	s.playLines("start all", "never leader all")
}
