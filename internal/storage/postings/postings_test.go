package postings

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A drawnSource gives each position a posting under a busy key, and one under any of many keys.
type drawnSource struct{ seed, keys uint64 }

func (s drawnSource) at(p order.Position) (keys [2]Key, sums Sums) {
	r := rand.NewPCG(s.seed, uint64(p))
	keys = [2]Key{Key(r.Uint64() % 3), Key(3 + r.Uint64()%s.keys)}
	for i := range r.Uint64() % 4 {
		sums[i] = int64(r.Uint64()) >> (r.Uint64() % 64)
	}
	return keys, sums
}

func (s drawnSource) Collect(c *Collector, r Range) error {
	c.Decode(r, func() {
		for p := r.First; p <= r.Last; p++ {
			keys, sums := s.at(p)
			c.Add(keys[0], p, sums)
			c.Add(keys[1], p, sums)
		}
	})
	return nil
}

func (s drawnSource) Stamp(p order.Position) (uint64, error) { return s.seed<<32 + uint64(p), nil }

func ample(first, last order.Position) Limits {
	return Limits{Wanted: Range{first, last}, RoomBytes: 1 << 40, Build: true}
}

func settle(t testing.TB, x *Index, source Source, limits Limits) {
	t.Helper()
	for worked := true; worked; {
		var err error
		if worked, err = x.Step(source, limits); err != nil {
			t.Fatal(err)
		}
	}
}

// checkRows compares one search with the source.
func checkRows(t *testing.T, l *List, source drawnSource, key Key, from order.Position, count int) {
	t.Helper()
	var want []order.Position
	totals := []Sums{{}}
	for p := l.First; p <= l.Last; p++ {
		if keys, sums := source.at(p); slices.Contains(keys[:], key) {
			want, totals = append(want, p), append(totals, totals[len(want)].Plus(sums))
		}
	}
	rows, err := l.Rows(key, from, count)
	if err != nil || (len(rows) == 0) != (len(want) == 0) {
		t.Fatalf("list %v has %d rows for the %d postings of key %d: %v", l.Descriptor, len(rows), len(want), key, err)
	}
	if len(rows) == 0 {
		return
	}
	at, _ := slices.BinarySearch(want, rows[0].Positions()[0])
	if at > 0 && want[at] > from || len(rows) > 1 && rows[1].Positions()[0] <= from {
		t.Fatalf("the rows of key %d from %d begin at %d", key, from, want[at])
	}
	for _, row := range rows {
		end := min(at+len(row.Positions()), len(want))
		if !slices.Equal(row.Positions(), want[at:end]) || row.Before != totals[at] || row.Before.Plus(row.Sums) != totals[end] {
			t.Fatalf("list %v has the row %+v, want positions %v", l.Descriptor, row, want[at:end])
		}
		at = end
	}
	if start, _ := slices.BinarySearch(want, from); at < min(start+count, len(want)) {
		t.Fatalf("the rows of key %d have %d postings from %d, want %d", key, at-start, from, count)
	}
}

func checkAll(t *testing.T, x *Index, source drawnSource, wanted Range) {
	t.Helper()
	if unlisted := x.Unlisted(wanted); unlisted >= 2*x.geometry.LeafWidth {
		t.Fatalf("%d positions have no list", unlisted)
	}
	r := rand.New(rand.NewPCG(source.seed, 0))
	for _, l := range x.Lists() {
		keys, _ := source.at(l.First + order.Position(r.Uint64N(uint64(l.Width()))))
		for _, key := range []Key{keys[0], keys[1], keys[1] + 1, 1 << 55} {
			for _, from := range []order.Position{l.First, l.Last, l.First + order.Position(r.Uint64N(uint64(l.Width())))} {
				checkRows(t, l, source, key, from, []int{0, 1, 100, 1 << 30}[r.IntN(4)])
			}
		}
	}
}

func TestListsAgreeWithTheirSource(t *testing.T) {
	for _, c := range []struct {
		geometry Geometry
		keys     uint64
		last     order.Position
	}{{Geometry{1, 2}, 5, 100}, {Geometry{64, 3}, 1 << 50, 9000}, {Geometry{8192, 32}, 1e6, 280_000}} {
		source, x := drawnSource{1, c.keys}, NewIndex(memfs.New(), c.geometry, nil)
		settle(t, x, source, ample(1, c.last))
		checkAll(t, x, source, Range{1, c.last})
		if first := x.Lists()[0]; x.levelOf(first.Range) < Levels-1 && first.RowPages <= entriesPerPage {
			t.Errorf("%v is neither of the top level, nor has a directory of two levels", first.Descriptor)
		}
	}
}

var small = Geometry{LeafWidth: 16, FanOut: 4}

func TestACrashAtAnyMomentLeavesSoundLists(t *testing.T) {
	source, limits := drawnSource{2, 50}, ample(1, 1100)
	whole := memfs.New()
	settle(t, NewIndex(whole, small, nil), source, limits)
	for calls := range whole.Calls() {
		disk := memfs.New()
		disk.FailAfter(calls, syscall.EIO)
		for x, worked, err := NewIndex(disk, small, nil), true, error(nil); worked && err == nil; {
			worked, err = x.Step(source, limits)
		}
		disk = disk.Crash(rand.New(rand.NewPCG(uint64(calls), 0)))
		x := NewIndex(disk, small, nil)
		settle(t, x, source, limits)
		checkAll(t, x, source, limits.Wanted)
		if disk.Bytes() != whole.Bytes() {
			t.Fatalf("after a crash at call %d the lists take %d bytes, want %d", calls, disk.Bytes(), whole.Bytes())
		}
	}
}

func TestARestartAdoptsOnlyListsOfItsOwnHistory(t *testing.T) {
	disk, limits := memfs.New(), ample(1, 1024)
	settle(t, NewIndex(disk, small, nil), drawnSource{1, 50}, limits)
	limits.Build = false
	for seed, want := range []order.Position{0, 1024} {
		x := NewIndex(disk, small, nil)
		settle(t, x, drawnSource{uint64(1 + seed), 50}, limits)
		if got := x.Unlisted(limits.Wanted); got != want || disk.Bytes() != x.Bytes() {
			t.Errorf("history %d: %d positions have no list, want %d; %d bytes are stray", seed, got, want, disk.Bytes()-x.Bytes())
		}
	}
}

func TestADamagedListIsMadeAgain(t *testing.T) {
	source := drawnSource{3, 50}
	for _, foundByReader := range []bool{false, true} {
		disk := memfs.New()
		x := NewIndex(disk, small, nil)
		settle(t, x, source, ample(1, 200))
		damaged := x.Lists()[0]
		data, _ := vfs.ReadFile(disk, pathOf(damaged.String()))
		data[9] ^= 1
		if err := vfs.WriteFileAtomic(disk, pathOf(damaged.String()), data); err != nil {
			t.Fatal(err)
		}
		if _, err := damaged.Rows(0, 1, 1); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a search of the damaged list gave %v", err)
		}
		if foundByReader { // or else by a merge
			x.Reject(damaged)
		}
		settle(t, x, source, ample(1, 2000))
		checkAll(t, x, source, Range{1, 2000})
	}
}

func TestListsExpireWithTheirRecords(t *testing.T) {
	disk, source := memfs.New(), drawnSource{4, 50}
	x := NewIndex(disk, small, nil)
	for last := order.Position(1100); last < 9000; last += 70 {
		settle(t, x, source, ample(last-1099, last))
		if overhang := int(last-1099) - int(x.Lists()[0].First); overhang > 1100/4 || disk.Bytes() > x.Bytes() {
			t.Fatalf("at %d, the lists cover %d expired positions, and take %d bytes of %d", last, overhang, x.Bytes(), disk.Bytes())
		}
	}
}

func TestAFullDiskGetsNoListAndMemoryStaysBounded(t *testing.T) {
	disk, limits := memfs.New(), ample(1, 5000)
	x := NewIndex(disk, small, nil)
	limits.RoomBytes = 0
	settle(t, x, drawnSource{5, 50}, limits)
	if disk.Bytes() > 0 || len(x.Lists()) >= 2*small.FanOut {
		t.Errorf("the index has %d lists, and %d bytes on disk", len(x.Lists()), disk.Bytes())
	}
}

// The archive keeps lists, and a merge adds up digests that an earlier release has computed.
func TestTheBytesOfListsNeverChange(t *testing.T) {
	sum := sha256.New()
	for _, keys := range []uint64{5, 1e4, 1e7, 1 << 50} {
		x := NewIndex(memfs.New(), Geometry{LeafWidth: 1500, FanOut: 3}, nil)
		settle(t, x, drawnSource{9, keys}, ample(1, 65_000))
		for _, l := range x.Lists() {
			pages, err := l.Fetch(0, int(l.Bytes()))
			if err != nil {
				t.Fatal(err)
			}
			sum.Write(append([]byte(l.String()), pages...))
		}
	}
	if got := hex.EncodeToString(sum.Sum(nil)[:12]); got != "34e16f23354521a9eb0c52e5" {
		t.Errorf("the lists' hash is %s", got)
	}
}

// A movingSource moves an amount between two keys at each position.
type movingSource struct {
	drawnSource
	asPairs bool
}

func (s movingSource) Collect(c *Collector, r Range) error {
	c.Decode(r, func() {
		for p := r.First; p <= r.Last; p++ {
			keys, sums := s.at(p)
			if s.asPairs {
				c.AddMove(keys[0], keys[1], p, sums[0])
			} else {
				c.Add(keys[0], p, Sums{-sums[0]})
				c.Add(keys[1], p, Sums{sums[0]})
			}
		}
	})
	return nil
}

func TestAMoveIsItsTwoPostings(t *testing.T) {
	var lists [2]*List
	for i := range lists {
		var err error
		if lists[i], err = new(Collector).Make(movingSource{drawnSource{3, 500}, i == 0}, Range{1, 2000}); err != nil {
			t.Fatal(err)
		}
	}
	if lists[0].Descriptor != lists[1].Descriptor {
		t.Errorf("moves gave %v, and postings %v", lists[0].Descriptor, lists[1].Descriptor)
	}
}
