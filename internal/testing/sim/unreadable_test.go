package sim

import (
	"fmt"
	"path"
	"regexp"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// newBusyCluster returns a quiet cluster whose disks hold every kind of file. Its log has
// been trimmed, so a replica that lost its checkpoints would have to copy one.
func newBusyCluster(t *testing.T) *world {
	p := steadyPlan(3)
	p.auditing, p.bookmarking = 0, 1
	p.settings = statemachine.Settings{SegmentBytes: 2 << 10, CheckpointBytes: 3 << 10, ChunkBytes: 1 << 10}
	p.replica.Protocol.WindowBytes, p.replica.Store.MemoryBytes, p.replica.Store.Index.MemoryBytes = 1, 1, 4<<10
	p.replica.Log.FileBytes = 16 << 10
	w := newTestWorld(t, p, nil)
	mustKeepPromises(t, w, func() {
		w.heal()
		w.found(w.machines[0].process)
		w.require("every replica votes", w.every(func(p *process) bool { return w.seated(p.slot) }))
		for range 51 { // this ends between two checkpoints, so that there is a log and a bookmark to lose
			w.write(w.machines[0].process, w.newAccount(), w.newAccount(), w.newAccount(), w.newAccount(), w.newAccount(), w.newAccount(), w.newAccount())
			w.runFor(tick)
		}
		w.runFor(election)
	})
	return w
}

func mustKeepPromises(t *testing.T, w *world, play func()) {
	t.Helper()
	if violation := w.catchViolation(play); violation != nil {
		t.Fatal(violation)
	}
}

// A diskBlock is a place on a disk.
type diskBlock struct {
	file   string
	offset int
}

func blocksOf(disk vfs.FS) (blocks []diskBlock) {
	for _, dir := range []string{".", "blobs", "checkpoints", "index", "wal"} {
		names, err := disk.List(dir)
		must(err)
		for _, name := range names {
			data, _ := vfs.ReadFile(disk, path.Join(dir, name)) // a directory has no blocks
			for offset := 0; offset < len(data); offset += vfs.BlockSize {
				blocks = append(blocks, diskBlock{path.Join(dir, name), offset})
			}
		}
	}
	return blocks
}

// Each block of one disk is made unreadable in turn. The replica meets the block while it
// runs, when it starts, or while it serves a peer's rebuild.
func TestAnUnreadableSectorAnywhereCostsNoRebuild(t *testing.T) {
	t.Parallel()
	const victim = 1
	ways := map[string]func(w *world){
		"running": func(w *world) { w.runFor(8 * election) },
		"starting": func(w *world) {
			w.kill(w.machines[victim], killed)
			w.start(w.machines[victim], 0)
		},
		"donating": func(w *world) {
			w.wipe(w.machines[2])
			w.start(w.machines[2], 0)
		},
	}
	blocks := blocksOf(newBusyCluster(t).machines[victim].disk.contents())
	repaired := map[string]bool{}
	for way, meet := range ways {
		for _, block := range blocks {
			w := newBusyCluster(t)
			m := w.machines[victim]
			m.disk.fs.MakeUnreadable(block.file, block.offset)
			m.disk.everDamaged = true
			violation := w.catchViolation(func() {
				meet(w)
				w.requireRecovery()
			})
			where := fmt.Sprintf("%s, with %v unreadable", way, block)
			switch {
			case violation != nil:
				t.Fatalf("%s: %v", where, violation)
			case way == "donating" && !w.machines[2].disk.copied:
				t.Fatalf("%s: a blank replica needed no checkpoint, so the log is too short for this test", where)
			case m.disk.copied:
				t.Errorf("%s: the replica copied a checkpoint", where)
			case w.probes["sim: corrupt log stops a process"] > 0:
				t.Errorf("%s: the replica stopped", where)
			}
			counters := m.process.replica.Status().Counters
			if counters.Repairs > 0 && counters.UnreadableBlocks != 1 {
				t.Errorf("%s: it counts %d unreadable blocks", where, counters.UnreadableBlocks)
			}
			repaired[block.file] = repaired[block.file] || counters.Repairs > 0
		}
	}
	t.Logf("tried %d blocks in %d files", len(blocks), len(repaired))
	for _, kind := range []string{`^LABEL$`, `^LABEL.copy$`, `^blobs/`, `^checkpoints/bookmark`, `^index/.*run$`, `^wal/.*log$`, `^wal/promise$`} {
		counted := false
		for file := range repaired {
			counted = counted || repaired[file] && regexp.MustCompile(kind).MatchString(file)
		}
		if !counted {
			t.Errorf("no repair was counted for a file that matches %s", kind)
		}
	}
}

// After a power cut, one disk fails every read in a directory. The old bytes are back before the next power cut.
func TestReadsThatFailOnlyDuringAStartLoseNothing(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"blobs", "checkpoints", "index", "wal"} {
		for victim := range 3 {
			w := newBusyCluster(t)
			disk := w.machines[victim].disk
			restartAll := func(meanwhile func()) {
				for _, m := range w.machines {
					w.kill(m, killed)
				}
				meanwhile()
				w.heal()
			}
			mustKeepPromises(t, w, func() {
				restartAll(func() {
					for _, block := range blocksOf(disk.contents()) {
						if path.Dir(block.file) == dir {
							disk.fs.MakeUnreadable(block.file, block.offset)
						}
					}
					disk.everDamaged = true
				})
				w.require("a read has failed", func() bool {
					return w.machines[victim].process.replica.Status().Counters.UnreadableBlocks > 0
				})
				w.runFor(2 * tick)
				restartAll(func() { disk.fs.MakeAllReadable() })
				w.requireRecovery()
			})
		}
	}
}

// With no manifest to start from, a replica copies a checkpoint, but keeps its segments.
func TestUnreadableManifestsCostNoSegments(t *testing.T) {
	t.Parallel()
	w := newBusyCluster(t)
	m := w.machines[1]
	served := func() int64 {
		return w.machines[0].process.replica.Status().Rebuild.BytesServed + w.machines[2].process.replica.Status().Rebuild.BytesServed
	}
	mustKeepPromises(t, w, func() {
		w.wipe(m)
		w.start(m, 0)
		w.requireRecovery()
		whole := served()
		markers, err := checkpoint.Markers(m.disk.contents())
		must(err)
		for _, marker := range markers {
			m.disk.fs.MakeUnreadable(marker.Manifest.Path(), 0)
			m.disk.fs.MakeUnreadable(marker.Path(), 0)
		}
		m.disk.copied = false
		m.disk.everDamaged = true
		w.kill(m, killed)
		w.start(m, 0)
		w.requireRecovery()
		copied := served() - whole
		t.Logf("it copied %d bytes, and a rebuild %d", copied, whole)
		if !m.disk.copied || copied == 0 || copied > whole/2 {
			t.Error("it must copy a checkpoint, but not its history again")
		}
	})
}
