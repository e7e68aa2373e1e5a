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
	r := New(Config{Slot: 1, Slots: 3, Tuning: Tuning{Election: election}, Rand: rand.New(rand.NewPCG(1, 1))}, Disk{}, 0)
	now := time.Duration(0)
	for ; r.Err() == nil && now < 100*election; now += 50 * time.Millisecond {
		r.SetTime(now, 0, 0)
		r.Tick()
		r.Receive(Sender{Slot: 0, Incarnation: 1, Voter: true}, Report{Nonce: r.poll.nonce, Taken: true})
		r.Drain()
	}
	if now < 4*election || !errors.Is(r.Err(), ErrSlotTaken) {
		t.Errorf("after %v of being told that its slot is taken: %v", now, r.Err())
	}
}
