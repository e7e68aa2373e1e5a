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
		disk := Disk{HardState: HardState{View: 16, Hole: hole}, Base: Base{Point: Point{Index: 2, View: 16}, Roster: roster}, Watermark: &mark}
		if r := New(Config{Rand: rand.New(rand.NewPCG(1, 1))}, disk, 0); r.hardState.Hole != want {
			t.Errorf("with the watermark %+v, the hole is %+v", mark, r.hardState.Hole)
		}
	}
}

// withAHole returns slot 0 of three. Its log has lost ownEntries[2], and holds the entries before.
func withAHole() *Replica {
	roster := Roster{Log: LogID{1}, Members: FirstSlots(3), Seats: [MaxSlots]Incarnation{1, 1, 1}}
	disk := Disk{Base: Base{Point: sharedEntries[1].Point, Roster: roster}, Tail: ownEntries[:2]}
	disk.View, disk.Hole = laterView+1, Hole{Ended: Point{Index: 20, View: laterView + 1}, Disk: 7}
	return New(Config{Rand: rand.New(rand.NewPCG(1, 1))}, disk, 0)
}

// The call counts a blank answerer as a holder of its entry, so no restart may bring the old history back.
func TestABlankAnswerEndsTheMending(t *testing.T) {
	r := withAHole()
	r.onRollCall(Sender{Slot: 1, Incarnation: 2, Log: LogID{1}}, RollCall{View: 2*laterView + 1})
	sends, write := r.Drain()
	if len(sends) > 0 || write == nil || write.HardState.View != 2*laterView+1 || write.HardState.Hole != (Hole{}) {
		t.Errorf("it sends %v before the write %+v", sends, write)
	}
}

func TestACopyAcrossAHoleReplacesNoEntry(t *testing.T) {
	for want, log := range map[Point][]*Entry{ownEntries[4].Point: ownEntries, ownEntries[1].Point: newerEntries} {
		r, head := withAHole(), log[len(log)-1].Point
		r.election.levelling = levelling{holder: 1, head: head, after: sharedEntries[1].Point}
		r.onLogEnd(Sender{Slot: 1, Incarnation: 2, Log: LogID{1}}, LogEnd{Head: head, Entries: log})
		if r.log.head() != want {
			t.Errorf("after a copy that ends at %v, the log ends at %v, want %v", head, r.log.head(), want)
		}
	}
}
