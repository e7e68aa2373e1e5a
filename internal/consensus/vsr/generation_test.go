package vsr

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// A twoBranches has a log that is committed through entry 10 of view 16, and the senders of two logs that
// go on from there. The real one is still in that generation. The copy has had a cold start at entry 10.
type twoBranches struct {
	disk         Disk
	real, copied Sender
}

func newTwoBranches() twoBranches {
	founded := lineage.List("").Open(lineage.Opening{Generation: 3})
	base := Base{Point: Point{Index: 10, View: 16}, Generations: founded}
	base.Roster = Roster{Log: LogID{1}, Members: FirstSlots(3), Version: generationsFrom, Seats: [MaxSlots]Incarnation{1, 2, 3}}
	sender := func(slot Slot, list lineage.List, view uint64) Sender {
		return Sender{
			Slot: slot, Incarnation: 9, Voter: true, Log: LogID{1}, Generation: list.Last(), Generations: list,
			Standing: lineage.Standing{Generation: list.Last(), View: view, Index: 20},
		}
	}
	return twoBranches{
		disk:   Disk{HardState: HardState{View: 16, EverSeated: true}, Base: base},
		real:   sender(0, founded, 32),
		copied: sender(1, founded.Open(lineage.Opening{Generation: 7, AfterView: 16, AfterIndex: 10}), 33),
	}
}

// start starts replica 2, which has heard of both logs.
func (b twoBranches) start() *Replica {
	r := New(Config{Slot: 2, Rand: rand.New(rand.NewPCG(1, 1)), Versions: Versions{FirstVersion, generationsFrom}}, b.disk, 0)
	r.SetTime(time.Second, 0, 0)
	r.Receive(b.real, Poll{})
	r.Receive(b.copied, Poll{})
	return r
}

func TestALogsGenerationsDependOnlyOnItsEntries(t *testing.T) {
	for version, thins := range map[Version]bool{generationsFrom: false, generationsFrom + 1: true} {
		base := newTwoBranches().disk.Base
		base.Roster.Version = version
		log := newLogTail(base, nil)
		lists := map[Index]lineage.List{}
		for range 100 {
			head := log.head()
			e := Entry{Point: Point{Index: head.Index + 1, View: head.View + 1}, Parent: head.Hash, Kind: KindRollCall, Roster: &base.Roster, Commit: base.Index}
			log.append(e.Seal())
			lists[e.Index] = log.generations
		}
		if thinned := len(lists[110]) == len(lists[60]); thinned != thins {
			t.Errorf("at version %d, thinned is %v", version, thinned)
		}
		log.truncate(50)
		if log.generations != lists[50] {
			t.Errorf("at version %d, dropped entries have left a trace in the list", version)
		}
	}
}

func TestAStandingThatWasTakenFromADonorOutlastsARestart(t *testing.T) {
	b := newTwoBranches()
	r := b.start()
	if !r.heeds(b.copied) || !r.RelyOn(b.real) || r.heeds(b.copied) {
		t.Fatal("the replica does not heed both logs at first, and then only the one that it relies on")
	}
	_, write := r.Drain()
	if !r.State().StandingUnstored || write == nil {
		t.Fatal("the host may install a checkpoint before the standing is stored")
	}
	r.Written()
	b.disk.HardState = write.HardState
	if r.State().StandingUnstored || b.start().heeds(b.copied) {
		t.Error("the standing is not stored")
	}
}

func TestNoRollIsCalledFromALogThatEndsBeforeAStanding(t *testing.T) {
	b := newTwoBranches()
	r := b.start()
	behind := peerReport{from: b.real, Report: Report{History: true, Head: Point{Index: 5, View: 16}}}
	if !r.showsBetterLog(behind) {
		t.Error("the call would lose a commit on which an answerer relies")
	}
	behind.from.Standing = lineage.Standing{Generation: 3, View: 16, Index: 10}
	if r.showsBetterLog(behind) {
		t.Error("an answerer that is only behind stops the call")
	}
}

func TestAReplicaCopiesNoDonorThatItsCallerDoesNotAdmit(t *testing.T) {
	b := newTwoBranches()
	r := b.start()
	caller := b.real
	caller.Voter, caller.Standing = false, r.standing()
	r.Receive(caller, RollCall{View: 32})
	if !r.inRollCall() || r.RelyOn(b.copied) || !r.RelyOn(caller) {
		t.Error("the replica relies on the wrong peers")
	}
}

func TestAVoterThatJoinsAnotherGenerationGivesUpItsSeat(t *testing.T) {
	b := newTwoBranches()
	for _, peer := range []Sender{b.real, b.copied} {
		r := b.start()
		r.voter = true
		if !r.RelyOn(peer) || r.voter != (peer == b.real) {
			t.Errorf("after relying on replica %d, the replica is a voter: %v", peer.Slot, r.voter)
		}
	}
}

func TestAFullListKeepsAnAbsentSlotsGenerationOnlyFromVersion6(t *testing.T) {
	for version, kept := range map[Version]bool{5: false, 6: true} {
		var base Base
		var absent lineage.Standing
		roster := Roster{Members: FirstSlots(3), Version: version, Seats: [MaxSlots]Incarnation{1, 1, 1}}
		for range 1100 {
			e := Entry{Point: Point{Index: base.Index + 1, View: base.View + 1}, Parent: base.Hash, Commit: base.Index, Kind: KindRollCall, Roster: new(roster)}
			base.Advance(e.Seal())
			if base.Index == 1 {
				absent = lineage.Standing{Generation: base.Generations.Last(), View: 1, Index: 1}
				roster.vacate(2)
			}
		}
		if base.Generations.Admits(absent) != kept {
			t.Errorf("at version %d, admitted is %v", version, !kept)
		}
	}
}

func TestAReplicaThatJoinedBetweenColdStartsAndMissedManyIsAdmitted(t *testing.T) {
	for version, kept := range map[Version]bool{7: false, Version8: true} {
		var base Base
		var joined lineage.Standing
		advance := func(kind Kind, view View, seats ...Incarnation) {
			roster := Roster{Members: FirstSlots(3), Version: version}
			copy(roster.Seats[:], seats)
			e := Entry{Point: Point{Index: base.Index + 1, View: view}, Parent: base.Hash, Commit: base.Index, Kind: kind, Roster: &roster}
			base.Advance(e.Seal())
		}
		for view := View(1); view <= 1500; view++ {
			advance(KindRollCall, view, 1, 1)
			if view == 100 {
				advance(KindSeat, view, 1, 1, 1)
				joined = lineage.Standing{Generation: base.Generations.Last(), View: 100, Index: uint64(base.Index)}
				advance(KindSeat, view, 1, 1)
			}
		}
		lostBranch := joined
		lostBranch.Index += 2
		if base.Generations.Admits(joined) != kept || base.Generations.Admits(lostBranch) {
			t.Errorf("at version %d, admitted is %v, and for a lost branch %v", version, base.Generations.Admits(joined), base.Generations.Admits(lostBranch))
		}
	}
}

func TestACopyingReplicaTellsAnEarlierReportFromAFork(t *testing.T) {
	for committed, want := range map[uint64]SlotSet{9: 0, 10: 0, 11: SetOf(0)} { // the cold start went on from entry 10
		b := newTwoBranches()
		b.disk = Disk{}
		before, after := b.real, b.copied
		before.Standing.View, before.Standing.Index = 16, committed
		r := b.start()
		r.noteGenerations(before)
		r.noteGenerations(after)
		r.noteBranch(before, Report{History: true, InTouch: true})
		if !r.RelyOn(after) || r.branch().Current() {
			t.Fatal("the replica has not taken a standing beyond its log")
		}
		if got := r.State().Forked; got != want {
			t.Errorf("after a report of commit %d, the forked peers are %v, want %v", committed, got.Ints(), want.Ints())
		}
	}
}

func TestACopyingReplicaReportsNoFalseForkAfterItsOwnRestart(t *testing.T) {
	knownbug.Open(t, "core-rebuilding-replica-reports-a-false-fork")
	b := newTwoBranches()
	before := b.copied // the disk has missed this cold start, and the next one
	b.disk.HardState.Standing = lineage.Standing{Generation: 11, View: 48, Index: 10}
	r := b.start()
	r.noteGenerations(before)
	r.noteBranch(before, Report{History: true, InTouch: true})
	if got := r.State().Forked; got != 0 {
		t.Errorf("peers %v are only behind, but count as forked", got.Ints())
	}
}
