package sim

import (
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// contents returns a copy of the disk that reads as a replica would read it.
func (d *disk) contents() vfs.FS { return repair.UnreadableAsCorrupt(d.fs.Clone(), nil) }

// makeUnreadable gives a latent sector error to a file in dir, or to any file if dir is empty. The
// error counts against the fault budget exactly as corruption does.
func (w *world) makeUnreadable(m *machine, dir string) {
	name, ok := m.disk.fs.MakeAnyUnreadable(w.rand, func(name string) bool { return strings.HasPrefix(name, dir) })
	if !ok {
		return
	}
	w.note("disk %d cannot read a sector of %s", m.slot, name)
	w.probes["sim: unreadable sector"]++
	content, err := vfs.ReadFile(m.disk.contents(), name)
	must(err)
	m.disk.damage, m.disk.everDamaged = append(slices.Clip(m.disk.damage), damagedFile{name, content}), true
}

// unreadableSectors makes a few sectors unreadable, for the running process or the next process to
// find. Sometimes the sectors become readable again after a process has run without them.
func (w *world) unreadableSectors(t *task, m *machine) {
	if !w.mayForget(m.slot) {
		return
	}
	for range pick(w.rand, 1, 1, 2, 6) {
		w.makeUnreadable(m, pick(w.rand, "", "wal/", "wal/promise", "blobs/", "blobs/", "index/", "checkpoints/", "LABEL"))
	}
	t.sleep(w.faultDuration())
	if w.chance(0.5) {
		w.crash(t, m)
	}
	if w.chance(0.3) {
		t.sleep(w.faultDuration())
		w.note("disk %d can read all its sectors again", m.slot)
		m.disk.fs.MakeAllReadable()
		w.crash(t, m)
	}
}
