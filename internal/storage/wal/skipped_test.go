package wal

import (
	"errors"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A longLog has a checkpoint at its 10th entry, and is settled through its 90th.
type longLog struct {
	disk          *memfs.FS
	entries       []*vsr.Entry
	locations     []location
	base, settled vsr.Base
}

func newLongLog(t *testing.T, entryBytes int) longLog {
	g := longLog{disk: memfs.New(), entries: chain(vsr.Point{View: 1}, 100, entryBytes)}
	l, _ := open(t, g.disk, vsr.Base{}, 8*int64(entryBytes))
	for write := range slices.Chunk(g.entries, 2) {
		check(t, l.Write(vsr.Write{HardState: vsr.HardState{EverSeated: true}, Entries: write}))
	}
	g.locations, g.base, g.settled = l.locations, baseOf(g.entries[:10]), baseOf(g.entries[:90])
	return g
}

func (g longLog) open(t *testing.T, disk vfs.FS) (*Log, vsr.Disk) {
	l, found, err := ScanAfter(disk, g.base, g.settled).Open(Options{})
	check(t, err)
	return l, found
}

func (g longLog) requireAllAfter(t *testing.T, l *Log, after vsr.Index) {
	t.Helper()
	read, err := l.Read(after+1, 1<<30)
	check(t, err)
	if !slices.EqualFunc(read, g.entries[after:], func(a, b *vsr.Entry) bool { return a.Point == b.Point }) {
		t.Fatalf("read %d entries after entry %d", len(read), after)
	}
}

func TestAStartLeavesSettledFilesUnread(t *testing.T) {
	g, meter := newLongLog(t, 512<<10-vfs.BlockSize), new(vfs.Meter)
	l, found := g.open(t, meter.Wrap(g.disk))
	_, whole := open(t, g.disk.Clone(), g.base, 0)
	if read := meter.ReadBytes.Load(); read > 20<<20 || found.Base != whole.Base || found.Head() != whole.Head() || l.First() != 11 {
		t.Fatalf("read %d bytes of 50 MiB, and found entries %d to %v", read, l.First(), found.Head())
	}
	for l.Skips(10) {
		before := meter.ReadBytes.Load()
		check(t, l.ScanSkipped(1))
		if read := meter.ReadBytes.Load() - before; read > prewriteBytes {
			t.Fatalf("one step read %d bytes", read)
		}
	}
	if entries, _ := l.After(10); entries != 90 || !l.Has(g.entries[10].Point) {
		t.Fatalf("%d entries follow the checkpoint", entries)
	}
	g.requireAllAfter(t, l, 10)
}

func TestSkippedEntriesStayUntilTheyAreTrimmed(t *testing.T) {
	g := newLongLog(t, 4000)
	for through := range vsr.Index(100) {
		l, _ := g.open(t, g.disk.Clone())
		check(t, l.ScanSkipped(1))
		check(t, l.Trim(through))
		prepare(t, l)
		g.requireAllAfter(t, l, max(through, 10))
		check(t, l.ScanSkipped(1<<30))
	}
}

// Each entry is damaged in turn. Either the start finds the damage, or the later scan does.
func TestNoDamageIsSkippedForGood(t *testing.T) {
	g, foundLater := newLongLog(t, 4000), 0
	for i, p := range g.locations[10:98] {
		disk := g.disk.Clone()
		flip(t, disk, p.file.name, p.offset+100)
		l, found := g.open(t, disk)
		if l.Forgot() && !found.HadHistory() && found.Head().Index == vsr.Index(10+i) {
			continue
		}
		foundLater++
		_, readErr := l.Read(vsr.Index(11+i), 0)
		if !errors.Is(readErr, ErrDamaged) || !errors.Is(l.ScanSkipped(1<<30), ErrDamaged) || l.First() <= vsr.Index(11+i) {
			t.Fatalf("damage to entry %d went unseen: %v, and the log begins at %d", 11+i, readErr, l.First())
		}
		g.requireAllAfter(t, l, g.settled.Index)
	}
	if foundLater == 0 {
		t.Error("no start has skipped the damage")
	}
}

func TestASettledEntryThatTheLogLacksIsIgnored(t *testing.T) {
	g := newLongLog(t, 4000)
	for _, other := range []vsr.Base{baseOf(chain(vsr.Point{View: 2}, 90, 0)), baseOf(chain(vsr.Point{View: 1}, 101, 4000))} {
		g.settled = other
		if l, found := g.open(t, g.disk.Clone()); l.Skips(10) || found.Head() != g.entries[99].Point {
			t.Errorf("given %v, the log ends at %v", other.Point, found.Head())
		}
	}
}
