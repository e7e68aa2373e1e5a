package vsr

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

// A dead predecessor seems alive for the primary's election timeout, which an
// operator may have raised, and which a busy machine stretches threefold.
func TestARestartedReplicaOutwaitsItsPredecessor(t *testing.T) {
	const election = 3 * time.Second
	r := New(Config{Slot: 1, Founding: Membership{Members: FirstSlots(3)}, Tuning: Tuning{Election: election}, Rand: rand.New(rand.NewPCG(1, 1))}, Disk{}, 0)
	now := time.Duration(0)
	for ; r.Err() == nil && now < 100*election; now += 50 * time.Millisecond {
		r.SetTime(now, 0, 0)
		r.SetWitnessedTime(now)
		r.Tick(Hints{})
		r.Receive(Sender{Slot: 0, Incarnation: 1, Voter: true}, Report{Nonce: r.poll.nonce, Taken: true})
		r.Drain()
	}
	if now < 4*election || !errors.Is(r.Err(), ErrSlotTaken) {
		t.Errorf("after %v of being told that its slot is taken: %v", now, r.Err())
	}
}

// A restarted replica with a racing clock must not conclude too soon that its slot is taken, and exit.
func TestAFastClockDoesNotShortenTheWaitForAPredecessor(t *testing.T) {
	tuning := Tuning{}.WithDefaults()
	for _, speed := range []time.Duration{1, 2, 10, 100} {
		r := New(Config{Slot: 1, Founding: Membership{Members: FirstSlots(3)}, Rand: rand.New(rand.NewPCG(1, 1))}, Disk{}, 0)
		trueTime := time.Duration(0)
		for ; r.Err() == nil && trueTime < 2*tuning.Taken; trueTime += tuning.Heartbeat / speed {
			r.SetTime(speed*trueTime, 0, 0)
			r.SetWitnessedTime(trueTime)
			r.Tick(Hints{})
			r.Receive(Sender{Slot: 0, Incarnation: 1, Voter: true}, Report{Nonce: r.poll.nonce, Taken: true})
			r.Drain()
		}
		if trueTime < tuning.Taken || !errors.Is(r.Err(), ErrSlotTaken) {
			t.Errorf("with a clock %d times too fast, after %v: %v", speed, trueTime, r.Err())
		}
	}
}

func TestAReplicaOnAnotherClustersDiskExits(t *testing.T) {
	ours, theirs := LogID{1}, LogID{2}
	base := Base{Point: Point{Index: 1}, Roster: Roster{Log: ours}}
	r := New(Config{Slot: 2, Founding: Membership{Members: FirstSlots(3)}, Rand: rand.New(rand.NewPCG(1, 1))}, Disk{Base: base}, 0)
	r.Tick(Hints{})
	r.Drain()

	// A foreign process gets an empty report, and cannot move this replica's view.
	r.Receive(Sender{Slot: 0, Incarnation: 1, Log: theirs}, Poll{Nonce: 7})
	r.Receive(Sender{Slot: 0, Incarnation: 1, Log: theirs}, RollCall{View: 9})
	if sends, write := r.Drain(); len(sends) != 1 || sends[0].Message != (Report{Nonce: 7}) || write != nil {
		t.Errorf("it answers a foreign process with %+v, and writes %+v", sends, write)
	}

	for _, step := range []struct {
		from Sender
		want error
	}{
		{Sender{Slot: 0, Incarnation: 1, Log: theirs, Voter: true}, nil},
		{Sender{Slot: 1, Incarnation: 2, Log: theirs}, nil},
		{Sender{Slot: 1, Incarnation: 2, Log: theirs, Voter: true}, ErrWrongLog}, // now a quorum of voters
	} {
		r.Receive(step.from, Report{Nonce: r.poll.nonce})
		if !errors.Is(r.Err(), step.want) {
			t.Fatalf("after a report from %+v: %v, want %v", step.from, r.Err(), step.want)
		}
	}
}

func TestAReplicaExitsOnlyOnEvidenceOfItsOwnRemoval(t *testing.T) {
	ours, members := LogID{1}, FirstSlots(3)
	roster := Roster{Log: ours, Members: members, Standbys: SetOf(3), Epoch: 5}
	seated := Disk{HardState: HardState{EverSeated: true}, Base: Base{Point: Point{Index: 1}, Roster: roster}}
	removal, notServing := Removal{Slot: 3, Log: ours, Epoch: 6, Serving: true}, Removal{Slot: 3, Log: ours, Epoch: 6}
	for name, test := range map[string]struct {
		disk    Disk
		removal Removal
		from    SlotSet
		want    error
	}{
		"one peer":                        {seated, removal, SetOf(0), ErrRemoved},
		"one peer that is not serving":    {seated, notServing, SetOf(0), nil},
		"a quorum that is not serving":    {seated, notServing, SetOf(0) | SetOf(2), ErrRemoved},
		"before the slot was added again": {seated, Removal{Slot: 3, Log: ours, Epoch: 4}, members, nil},
		"another log":                     {seated, Removal{Slot: 3, Log: LogID{2}, Epoch: 6}, members, nil},
		"another slot":                    {seated, Removal{Slot: 4, Log: ours, Epoch: 6}, members, nil},
		"a blank disk and one peer":       {Disk{}, removal, SetOf(0), nil},
		"a blank disk and a quorum":       {Disk{}, removal, SetOf(0) | SetOf(2), ErrRemoved},
	} {
		r := New(Config{Slot: 3, Founding: Membership{Members: members}, Rand: rand.New(rand.NewPCG(1, 1))}, test.disk, 0)
		for peer := range test.from.All {
			r.OnRemoval(peer, test.removal)
			r.OnRemoval(peer, test.removal)
		}
		if !errors.Is(r.Err(), test.want) {
			t.Errorf("%s: got %v, want %v", name, r.Err(), test.want)
		}
	}
}
