package vsr

import (
	"math/rand/v2"
	"testing"
)

// newLearner returns the voter in slot 2 of five, in view 32. Its log has a committed founding, an entry of view 16,
// and then entry 3, of a given kind, from view 32. The voter has not stored entry 3. Slot s seats incarnation s+1.
func newLearner(last Kind) *Replica {
	roster := Roster{Log: LogID{1}, Members: FirstSlots(5), Version: generationsFrom, Seats: [MaxSlots]Incarnation{1, 2, 3, 4, 5}}
	var disk Disk
	disk.Base.Advance(Entry{Point: Point{Index: 1, View: 16}, Kind: KindFounding, Roster: &roster}.Seal())
	inherited := Entry{Point: Point{Index: 2, View: 16}, Parent: disk.Base.Hash, Kind: KindOperations, Commit: 1}.Seal()
	disk.View, disk.Tail = 32, []*Entry{inherited}
	r := New(Config{Slot: 2, Rand: rand.New(rand.NewPCG(1, 1)), Versions: Versions{FirstVersion, generationsFrom}}, disk, 0)
	r.incarnation, r.voter = 3, true
	r.log.append(Entry{Point: Point{Index: 3, View: 32}, Parent: inherited.Hash, Kind: last, Commit: 1, Roster: &roster}.Seal())
	r.upstream.matched = 3
	r.hints.Learners = roster.Members
	return r
}

func TestAFollowerCommitsOnlyWhatAQuorumOfSeatedVotersReports(t *testing.T) {
	seated, report := Sender{Slot: 3, Incarnation: 4, Voter: true}, Stored{View: 32, Index: 3}
	for name, c := range map[string]struct {
		last   Kind
		third  Sender // slots 0 and 1 report entry 3
		says   Stored
		commit Index
	}{
		"a quorum":                    {KindOperations, seated, report, 3},
		"a report beyond this log":    {KindOperations, seated, Stored{View: 32, Index: 9}, 3},
		"a repeated report":           {KindOperations, Sender{Slot: 1, Incarnation: 2, Voter: true}, report, 1},
		"another incarnation":         {KindOperations, Sender{Slot: 3, Incarnation: 9, Voter: true}, report, 1},
		"a non-voter":                 {KindOperations, Sender{Slot: 3, Incarnation: 4}, report, 1},
		"a report of an earlier view": {KindOperations, seated, Stored{View: 16, Index: 3}, 1},
		"an inherited entry":          {KindOperations, seated, Stored{View: 32, Index: 2}, 1},
		"an uncommitted roster":       {KindSeat, seated, report, 1},
	} {
		r := newLearner(c.last)
		r.onStored(Sender{Slot: 0, Incarnation: 1, Voter: true}, report)
		r.onStored(Sender{Slot: 1, Incarnation: 2, Voter: true}, report)
		r.onStored(c.third, c.says)
		r.Settle()
		if got := r.log.committed.Index; got != c.commit {
			t.Errorf("%s: the follower committed entry %d, and not entry %d", name, got, c.commit)
		}
	}
}

func TestAVoterReportsOnlyWhatItHasStoredInItsView(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Replica)
		told   SlotSet
	}{
		"a voter":                     {func(*Replica) {}, SetOf(1, 3, 4)},
		"an entry that is not synced": {func(r *Replica) { r.log.durable = 2 }, 0},
		"a non-voter":                 {func(r *Replica) { r.voter = false }, 0},
		"a vote in a later view":      {func(r *Replica) { r.enterView(33); r.syncedHardState.View = 33 }, 0},
	} {
		r := newLearner(KindOperations)
		r.log.durable = 3
		c.change(r)
		r.reportStored()
		var told SlotSet
		for _, send := range r.outbox {
			told |= SetOf(send.To)
		}
		if told != c.told {
			t.Errorf("%s: the reports went to %v, and not to %v", name, told, c.told)
		}
	}
}
