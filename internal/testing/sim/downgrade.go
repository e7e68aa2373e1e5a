package sim

import (
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"path"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// futureKind stands for a kind of entry that only a later release knows.
const futureKind = vsr.Kind(math.MaxUint8)

// downgrade copies a machine's disk, appends to the copy's log as a later release might, and starts
// this release on the copy. The replica must refuse to start, and must change no file. The cluster
// itself is not disturbed.
func (w *world) downgrade(_ *task, m *machine) {
	if m.process == nil || m.process.replica == nil || m.disk.everDamaged {
		return
	}
	w.note("a copy of disk %d is written by a later release, and opened by this one", m.slot)
	w.probes["sim: downgrade"]++
	image := w.image(m)
	w.appendFutureEntry(image.fs)
	before := contents(image.fs, ".")

	config := w.plan.replica
	config.Slot, config.FS, config.Logger = m.slot, image.fs, slog.New(slog.DiscardHandler)
	config.Release = w.releaseOn(m)
	config.Unlisted &^= vsr.SetOf(m.slot)
	config.Rand = rand.New(rand.NewPCG(w.rand.Uint64(), w.rand.Uint64()))
	offline := &process{w: w, machine: m, slot: m.slot, disk: image, fs: image.fs, dead: true}
	config.Store.Scheduler = offline.choose
	if _, err := replica.Open(config, offline); !errors.Is(err, wire.ErrUnknownFormat) {
		violate(durability, "a copy of disk %d holds an entry of an unknown kind, and opening it gave: %v", m.slot, err)
	}
	if !maps.Equal(before, contents(image.fs, ".")) {
		violate(durability, "a copy of disk %d holds an entry of an unknown kind, and opening it changed its files", m.slot)
	}
}

// appendFutureEntry appends an entry of an unknown kind to a stopped replica's log, sometimes
// followed by an ordinary entry.
func (w *world) appendFutureEntry(fs *memfs.FS) {
	stored, err := statemachine.Inspect(fs)
	must(err)
	log, found, err := wal.Open(fs, stored.Checkpoint.Base, w.plan.replica.Log)
	must(err)
	write, head := vsr.Write{HardState: found.HardState}, found.Head()
	for _, kind := range pick(w.rand, []vsr.Kind{futureKind}, []vsr.Kind{futureKind, vsr.KindNoop}) {
		e := vsr.Entry{Point: vsr.Point{Index: head.Index + 1, View: head.View}, Parent: head.Hash, Kind: kind}.Seal()
		write.Entries, head = append(write.Entries, e), e.Point
	}
	must(log.Write(write))
	must(log.Close())
}

// contents returns the bytes of every file at or below a path, by name.
func contents(fs *memfs.FS, name string) map[string]string {
	children, err := fs.List(name)
	if err != nil { // it is not a directory
		data, err := vfs.ReadFile(fs, name)
		must(err)
		return map[string]string{name: string(data)}
	}
	files := map[string]string{}
	for _, child := range children {
		maps.Copy(files, contents(fs, path.Join(name, child)))
	}
	return files
}
