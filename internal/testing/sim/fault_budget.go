package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A disk is a data directory, together with the faults that the simulator has injected into it.
type disk struct {
	fs        *memfs.FS
	watermark *memfs.FS     // in an image, the machine's other device at the same moment
	takenAt   time.Duration // in an image, that moment

	damage              []damagedFile // corruption that may not have been repaired yet
	everDamaged         bool          // a sector has been corrupted or made unreadable
	memoryEverCorrupted bool          // a process on this disk had corrupt memory, and may have left a wrong bookmark
	copied              bool          // a rebuild has begun to copy a peer's checkpoint to this disk
	copiedFiles         bool          // the files are copies of another disk's
	unexposed           bool          // no process has started on those copies yet
	promised            vsr.View      // the highest view that a process has claimed to have stored on this disk
	checkpointed        vsr.Index     // the entry of the newest committed checkpoint
}

// A damagedFile is a corrupted file, with the content that the corruption left.
type damagedFile struct {
	name    string
	content []byte
}

// inLog reports whether the damage is in the write-ahead log. The log's files change all the time,
// so only a restart is sure to have found the damage.
func (r damagedFile) inLog() bool { return strings.HasPrefix(r.name, "wal/") }

// An amnesia records a slot's use of the fault budget. Any number of replicas may crash, but the
// promises hold only while at most f slots have forgotten something. A slot forgets when its disk
// is wiped, restored from an image or corrupted, or when two machines claim the slot.
//
// A slot stops counting once an incarnation that began after the fault has become a voter, and all
// corruption has been repaired.
type amnesia struct {
	forgot bool
	since  int // the number of incarnations that had begun when the slot forgot

	passesFor vsr.DiskState // the state with which the disk has since started, if it claimed history
}

// mayForget reports whether the budget allows a slot to forget.
func (w *world) mayForget(slot vsr.Slot) bool {
	return w.forgetfulAmong(w.everyone()&^only(slot)).size() < w.membership.tolerance
}

// forgetful returns the slots that count against the budget.
func (w *world) forgetful() slotSet { return w.forgetfulAmong(w.everyone()) }

func (w *world) forgetfulAmong(slots slotSet) (forgetful slotSet) {
	for slot := range slots.each {
		if w.amnesia[slot].forgot || w.machines[slot].disk.isDamaged() {
			forgetful |= only(slot)
		}
	}
	return forgetful
}

func (w *world) forget(slot vsr.Slot) { w.amnesia[slot] = amnesia{forgot: true, since: w.incarnations} }

// clearAmnesia is called when a process becomes a voter.
func (w *world) clearAmnesia(p *process) {
	if p.state.Head.View >= w.writtenOffIn { // and not by a seat from before that call
		w.writtenOff &^= only(p.slot)
	}
	if a := &w.amnesia[p.slot]; p.incarnation > a.since && w.twins[p.slot] == nil {
		a.forgot = false
	}
}

// isDamaged reports whether the disk still holds corruption that has been neither repaired nor
// deleted.
func (d *disk) isDamaged() bool {
	if len(d.damage) == 0 {
		return false
	}
	fs := d.contents()
	for _, r := range d.damage {
		if content, _ := vfs.ReadFile(fs, r.name); r.inLog() || bytes.Equal(content, r.content) {
			return true
		}
	}
	if report, err := statemachine.Verify(fs); err != nil || len(report.Problems)+report.Released > 0 {
		return true
	}
	d.damage = nil
	return false
}

// mount is called before a process starts. At that moment corruption becomes forgetting, because
// the process continues with whatever it can read.
func (w *world) mount(m *machine) {
	if m.disk.isDamaged() {
		w.forget(m.slot)
	}
}

// wipe gives a machine a blank disk, and leaves it down.
func (w *world) wipe(m *machine) {
	w.kill(m, killed)
	w.note("disk %d is wiped", m.slot)
	w.probes["sim: wipe"]++
	w.forget(m.slot)
	m.disk = &disk{fs: memfs.New()}
}

// image copies a disk as a snapshot of its block device would.
func (w *world) image(m *machine) *disk {
	image := *m.disk
	image.fs = m.disk.fs.Crash(w.rand)
	image.fs.SetCapacity(0)
	image.takenAt = w.now
	image.watermark = w.afterCrash(m.watermark, powerLost)
	return &image
}

// restore silently puts an old image back, and leaves the machine down.
func (w *world) restore(m *machine, image *disk) {
	if image.takenAt < w.membership.grewAt {
		if image.takenAt < w.membership.addedAt {
			// The image may not know that the new members exist, and no cluster file here names them.
			// Only a watermark would cover that case, and random faults destroy watermarks.
			w.wipe(m)
			return
		}
		w.probes["sim: image from before a growth"]++
	}
	w.kill(m, killed)
	w.note("disk %d is put back from an old image", m.slot)
	w.probes["sim: old image"]++
	w.forget(m.slot)
	m.disk = new(*image)
	m.disk.fs = image.fs.Clone()
}

// corruptSector corrupts one sector of a file in dir, or of any file if dir is empty. It reports
// whether there was such a file.
func (w *world) corruptSector(m *machine, dir string) bool {
	name, ok := m.disk.fs.Corrupt(w.rand, func(name string) bool { return strings.HasPrefix(name, dir) })
	if !ok {
		return false
	}
	w.note("disk %d is corrupted in %s", m.slot, name)
	w.probes["sim: corrupt sector"]++
	content, err := vfs.ReadFile(m.disk.contents(), name)
	must(err)
	m.disk.damage, m.disk.everDamaged = append(slices.Clip(m.disk.damage), damagedFile{name, content}), true
	return true
}

// twin starts a second machine for a slot, on the given disk. The peers in reachedBy reach the
// twin, and the other peers reach the original.
func (w *world) twin(slot vsr.Slot, d *disk, reachedBy slotSet) {
	w.probes["sim: twin"]++
	w.forget(slot)
	w.twins[slot] = &machine{slot: slot, disk: d}
	for from := range w.everyone().each {
		w.net.links[from][slot].toTwin = reachedBy.has(from)
	}
	w.start(w.twins[slot], 0)
}

// untwin removes one of a slot's two machines.
func (w *world) untwin(slot vsr.Slot, keepTwin bool) {
	if w.twins[slot] == nil {
		return
	}
	if keepTwin {
		w.note("the twin of %d takes the original's place", slot)
		w.machines[slot], w.twins[slot] = w.twins[slot], w.machines[slot]
	}
	w.kill(w.twins[slot], killed)
	w.twins[slot] = nil
	w.forget(slot)
	w.amnesia[slot].passesFor = vsr.Vouched // the machine that stays may be running
}
