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
