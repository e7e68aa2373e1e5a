package postings

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const wideKeys = 512

// A wideSource gives every position as many postings as a transaction can have.
type wideSource struct {
	read      order.Position // how many positions have been asked for
	afterRead func()
}

func wideSums(key Key, p order.Position) Sums { return Sums{int64(p) << 40, int64(key % 3 * Key(p))} }

func (s *wideSource) Collect(c *Collector, r Range) error {
	c.Decode(r, func() {
		for p := r.First; p <= r.Last; p++ {
			for key := range Key(wideKeys) {
				c.Add(key+1, p, wideSums(key+1, p))
			}
		}
	})
	s.read += r.Width()
	if s.afterRead != nil {
		s.afterRead()
	}
	return nil
}

func (*wideSource) Stamp(p order.Position) (uint64, error) { return uint64(p), nil }

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestWideRecordsAreListedInBoundedMemoryAndSteps(t *testing.T) {
	x, before := NewIndex(memfs.New(), Geometry{}, nil), liveBytes()
	source := &wideSource{afterRead: func() {
		if grown := liveBytes() - before; grown > 96<<20 {
			t.Fatalf("the index holds %d MiB", grown>>20)
		}
	}}
	for range 50 { // three passes
		source.read = 0
		if _, err := x.Step(source, ample(1, 1<<16)); err != nil || source.read*wideKeys > 4<<20 {
			t.Fatalf("one step read %d records: %v", source.read, err)
		}
	}
}

func TestALargeLeafIsAFileWithTheBytesOfASingleSort(t *testing.T) {
	disk, geometry, limits := memfs.New(), Geometry{LeafWidth: 100, FanOut: 4}, ample(1, 300)
	settle(t, NewIndex(disk, geometry, nil), new(wideSource), limits)
	x := NewIndex(disk, geometry, nil)
	limits.Build = false
	settle(t, x, new(wideSource), limits)
	if len(x.Lists()) != 3 {
		t.Fatalf("a restart has found %d lists", len(x.Lists()))
	}
	for _, l := range x.Lists() {
		want := writer{Descriptor: l.Descriptor}
		for key := range Key(wideKeys) {
			for p := l.First; p <= l.Last; p++ {
				sums := wideSums(key+1, p)
				want.add(key+1, amounts{sums[0], sums[1], sums[2]}, 0, []uint32{uint32(p - l.First)})
			}
		}
		got, err := l.Fetch(0, int(l.Bytes()))
		if err != nil || want.finish() != nil || !bytes.Equal(got, want.out) {
			t.Errorf("list %v differs: %v", l.Descriptor, err)
		}
	}
	settle(t, x, new(wideSource), ample(1, 400))
	if len(x.Lists()) != 1 || disk.Bytes() != x.Bytes() {
		t.Errorf("a merge has left %d lists, and %d stray bytes", len(x.Lists()), disk.Bytes()-x.Bytes())
	}
}

func TestALargeLeafGivesWayToAFullDiskAndToExpiry(t *testing.T) {
	for name, later := range map[string]Limits{"full": {Wanted: Range{1, 1000}, Build: true}, "expired": ample(2, 1000)} {
		disk := memfs.New()
		x := NewIndex(disk, Geometry{LeafWidth: 1000}, nil)
		for disk.Bytes() == 0 {
			if worked, err := x.Step(new(wideSource), ample(1, 1000)); !worked || err != nil {
				t.Fatalf("no file was begun: %v", err)
			}
		}
		settle(t, x, new(wideSource), later)
		if disk.Bytes() != 0 {
			t.Errorf("%s: %d bytes are left", name, disk.Bytes())
		}
		settle(t, x, new(wideSource), ample(1, 1000))
		if len(x.Lists()) != 1 {
			t.Errorf("%s: the list was not made afterwards", name)
		}
	}
}
