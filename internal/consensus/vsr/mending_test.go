package vsr

import (
	"math/rand/v2"
	"testing"
)

func TestAnOldImageWithAHoleIsNotMended(t *testing.T) {
	roster := Roster{Log: LogID{1}, Members: FirstSlots(3), Seats: [MaxSlots]Incarnation{1, 1, 1}}
	hole := Hole{Ended: Point{Index: 9, View: 16}, Disk: 7}
	for mark, want := range map[Watermark]Hole{
		{Log: roster.Log, View: 16, Stored: hole.Ended}:                 hole,
		{Log: roster.Log, View: 16, Stored: Point{Index: 10, View: 16}}: {},
		{Log: roster.Log, View: 17, Stored: hole.Ended}:                 {},
	} {
		disk := Disk{HardState: HardState{View: 16}, Base: Base{Point: Point{Index: 2, View: 16}, Roster: roster}, Hole: hole, Watermark: &mark}
		if r := New(Config{Rand: rand.New(rand.NewPCG(1, 1))}, disk, 0); r.hole != want {
			t.Errorf("with the watermark %+v, the hole is %+v", mark, r.hole)
		}
	}
}
