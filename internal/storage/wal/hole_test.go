package wal

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestALogWithAHoleKnowsItsEndOnlyIfThatIsIntact(t *testing.T) {
	for name, test := range map[string]struct {
		damaged []int
		known   bool
	}{
		"a hole in an older file":            {[]int{2}, true},
		"a hole in the newest file":          {[]int{7}, true},
		"two holes":                          {[]int{2, 10}, true},
		"no hole":                            {nil, false},
		"a hole, and the last entry":         {[]int{2, 11}, false},
		"a hole, and all of the last write":  {[]int{2, 10, 11}, false},
		"a hole, and all of the newest file": {[]int{2, 6, 7, 8, 9, 10, 11}, false},
	} {
		for _, restarted := range []bool{false, true} {
			disk, entries := memfs.New(), chain(vsr.Point{View: 1}, 12, 100)
			l, err := writeInPairs(disk, entries)
			check(t, err)
			if restarted {
				check(t, l.Close())
				l, _ = open(t, disk, vsr.Base{}, 0)
			}
			var damaged []location
			for _, i := range test.damaged {
				damaged = append(damaged, l.locations[i])
			}
			var want vsr.Hole
			if test.known {
				want = vsr.Hole{Ended: entries[11].Point, Disk: seated.Disk}
			}
			if _, found := open(t, withBadBits(t, disk, damaged...), vsr.Base{}, 0); found.Hole != want {
				t.Errorf("%s, restarted %v: got %+v, want %+v", name, restarted, found.Hole, want)
			}
		}
	}
}

func TestEveryStartFindsTheEntriesPastTheLastHole(t *testing.T) {
	disk, entries := memfs.New(), chain(vsr.Point{View: 1}, 12, 100)
	l, err := writeInPairs(disk, entries)
	check(t, err)
	disk = withBadBits(t, disk, l.locations[2], l.locations[4])
	for start := range 3 {
		l, found := open(t, disk, vsr.Base{}, 0)
		stranded, err := l.LocateStranded(found.Hole.Ended)
		check(t, err)
		if want := (vsr.Stranded{First: entries[5].Index, Parent: entries[4].Hash}); stranded != want || found.Hole.Ended != entries[11].Point {
			t.Fatalf("start %d found %+v and %+v, want %+v", start, found.Hole, stranded, want)
		}
		for rest := entries[5:]; len(rest) > 0; {
			read, err := l.ReadStranded(rest[0].Index)
			check(t, err)
			if last := len(read) - 1; read[0].Point != rest[0].Point || read[last].Point != rest[last].Point {
				t.Fatalf("start %d read %v to %v from %v", start, read[0].Point, read[last].Point, rest[0].Point)
			}
			rest = rest[len(read):]
		}
		check(t, l.Close())
	}
}
