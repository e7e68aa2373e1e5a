package vsr

import (
	"errors"
	"math/rand/v2"
	"testing"
)

// branch returns count entries of one view that follow a point.
func branch(after Point, view View, count int) (entries []*Entry) {
	for range count {
		e := Entry{Point: Point{Index: after.Index + 1, View: view}, Parent: after.Hash, Kind: KindOperations}.Seal(nil)
		entries, after = append(entries, e), e.Point
	}
	return entries
}

func TestAReplicaStopsOnlyForACommittedFork(t *testing.T) {
	const earlier, ours, later View = MaxSlots, 2 * MaxSlots, 3 * MaxSlots
	shared := branch(Point{}, earlier, 2)
	own := branch(shared[1].Point, ours, 5) // 3 to 7, of which 6 is the last that is committed
	newer, older := branch(shared[1].Point, later, 6), branch(shared[1].Point, earlier, 6)
	prepare := func(m Prepare) func(*Replica) {
		m.View = later
		return func(r *Replica) { r.onPrepare(Sender{Slot: 0, Incarnation: 1, Voter: true}, m) }
	}
	learn := func(entries []*Entry) func(*Replica) { return func(r *Replica) { r.Learn(entries) } }
	for name, c := range map[string]struct {
		input func(*Replica)
		want  error
	}{
		"the primary's commit is before the tail":  {prepare(Prepare{Previous: newer[0].Point, Commit: 3}), ErrReplaced},
		"the primary's commit is in the tail":      {prepare(Prepare{Previous: older[3].Point, Commit: 6}), ErrReplaced},
		"the primary sends committed entries":      {prepare(Prepare{Previous: shared[1].Point, Entries: newer, Commit: 8}), ErrReplaced},
		"the primary sends uncommitted entries":    {prepare(Prepare{Previous: shared[1].Point, Entries: newer, Commit: 2}), nil},
		"the primary replaces an uncommitted tail": {prepare(Prepare{Previous: own[3].Point, Entries: branch(own[3].Point, later, 2), Commit: 8}), nil},
		"a peer's entries do not follow":           {learn(newer[4:]), ErrReplaced},
		"a peer's entries are all at lower places": {learn(newer[:3]), ErrReplaced},
		"a peer is on the branch that was left":    {learn(older), nil},
		"a peer repeats known entries":             {learn(append(shared[:2:2], own[:4]...)), nil},
	} {
		t.Run(name, func(t *testing.T) {
			disk := Disk{Base: Base{Point: own[1].Point}, Tail: own[2:]}
			r := New(Config{Slot: 1, Founding: Membership{Members: FirstSlots(3)}, Rand: rand.New(rand.NewPCG(1, 1))}, disk, 0)
			r.recovery.knowsView = true
			r.log.commit(6)
			c.input(r)
			if !errors.Is(r.Err(), c.want) || !r.log.has(own[3].Point) {
				t.Errorf("the replica ends at %v with the error %v, want %v", r.log.head(), r.Err(), c.want)
			}
		})
	}
}
