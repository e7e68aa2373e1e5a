package replica

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

func TestACorruptSettingsVersionIsAwaitedOnlyAsFarAsItsSenderHadExecuted(t *testing.T) {
	var own statemachine.State
	own.Settings.Version, own.Applied.Index = 3, 90
	corrupt := health.RevocationDigest{SettingsVersion: 1 << 40, ListHash: own.Settings.Revoked.Hash() + 1}

	var lag revocationLag
	lag.observe(corrupt, 100, &own, time.Second)
	own.Applied.Index = 99
	if !lag.overdue(&own, time.Second) {
		t.Error("the replica serves, although entry 100 may be a revocation")
	}
	own.Applied.Index = 100
	if lag.overdue(&own, time.Second) {
		t.Error("the replica still waits, although it has executed all that the peer had")
	}

	lag.observe(health.RevocationDigest{SettingsVersion: 4, ListHash: corrupt.ListHash}, 110, &own, 3*time.Second)
	if lag.overdue(&own, 2*time.Second) || !lag.overdue(&own, 3*time.Second) {
		t.Error("a later revocation did not get a deadline of its own")
	}
}

// A replica that is being rebuilt does not serve, and may have its list from any old checkpoint.
func TestAReplicaThatIsNotServingTrustsItsListOnlyWhileAServingPeerHasTheSame(t *testing.T) {
	r := newCluster(t, evenDistances).machines[1].replica
	r.revocations.seatedAt = r.applied() + 1 // so it does not serve
	own := r.machineState.Settings.Revoked.Hash()
	expect := func(when string, want error) {
		t.Helper()
		if _, err := r.CurrentRevocations(); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", when, err, want)
		}
	}
	expect("with the same list as its peers", nil)
	r.onBeacon(0, health.Beacon{Eligible: true, Revocations: health.RevocationDigest{ListHash: own + 1}}, true)
	expect("after a serving peer has shown another list", ErrNotReady)
	r.onBeacon(2, health.Beacon{Revocations: health.RevocationDigest{ListHash: own}}, true)
	expect("after a peer that is not serving has shown the same list", ErrNotReady)
	r.onBeacon(0, health.Beacon{Eligible: true, Revocations: health.RevocationDigest{ListHash: own}}, true)
	expect("after a serving peer has shown the same list", nil)
	r.now += r.tuning.Election
	expect("after its peers have fallen silent", ErrNotReady)
}

// oldCertificates stands for replicas that each have a certificate from before any cutoff. A list
// names a replica by the digit of its slot.
type oldCertificates struct{}

func (c oldCertificates) Spared(list statemachine.Revocations) vsr.SlotSet {
	return vsr.FirstSlots(vsr.MaxSlots) &^ c.Named(statemachine.Revocations{}, list)
}

func (oldCertificates) PresentedBy(slot vsr.Slot) []byte { return []byte{byte(slot)} }

func (c oldCertificates) Revokes(list statemachine.Revocations, certificate []byte) bool {
	return len(certificate) == 0 || !c.Spared(list).Has(vsr.Slot(certificate[0]))
}

func (oldCertificates) Named(before, after statemachine.Revocations) vsr.SlotSet {
	return vsr.FirstSlots(vsr.MaxSlots).Where(func(slot vsr.Slot) bool {
		name := strconv.Itoa(int(slot))
		return after.Cutoffs()[name].After(before.Cutoffs()[name])
	})
}

func newClusterWithCertificates(t *testing.T) *cluster {
	c := newCluster(t, evenDistances)
	for _, m := range c.machines {
		m.replica.config.Certificates = oldCertificates{}
	}
	return c
}

// revoke asks this machine to revoke a slot, and returns the answer. No connection is cut, so the
// revoked replica goes on answering, as a real one does for a moment.
func (m *machine) revoke(slot vsr.Slot) error {
	answer := errors.New("there was no answer")
	m.after(0, func() {
		next := m.replica.machineState.Settings.Successor(statemachine.ChangeID(slot + 1))
		cutoffs := next.Revoked.Cutoffs()
		cutoffs[strconv.Itoa(int(slot))] = time.Unix(1, 0)
		next.Revoked, _ = statemachine.NewRevocations(cutoffs)
		m.replica.Configure(next, func(err error) { answer = err })
	})
	m.c.runFor(200 * ms)
	return answer
}

func TestThePrimaryCountsNoReplicaThatAnEarlierChangeRevoked(t *testing.T) {
	for _, order := range [][3]vsr.Slot{{4, 3, 2}, {0, 4, 3}, {4, 3, 0}} {
		c := newClusterWithCertificates(t)
		for i, want := range []error{nil, nil, ErrRevokesQuorum} {
			if err := c.machines[1].revoke(order[i]); !errors.Is(err, want) {
				t.Errorf("revoking %v: slot %d got %v, want %v", order, order[i], err, want)
			}
		}
	}
}

func TestARevokedReplicaHasNoSeatUntilItIsUnrevoked(t *testing.T) {
	c := newClusterWithCertificates(t)
	primary := c.primary()
	err := primary.revoke(3)
	c.runFor(2 * time.Second)
	if seated := primary.replica.state.Roster.Seated(); err != nil || seated != vsr.FirstSlots(5)&^vsr.SetOf(3) {
		t.Fatalf("after the revocation: %v are seated, %v", seated, err)
	}
	next := primary.replica.machineState.Settings.Successor(1)
	next.Revoked = statemachine.Revocations{}
	primary.after(0, func() { primary.replica.Configure(next, func(error) {}) })
	c.runFor(2 * time.Second)
	if !c.machines[3].replica.Ready() {
		t.Error("the unrevoked replica does not serve")
	}
}

// Replica 1 is asked. What it hears of the others plays no part.
func TestThePrimaryRefusesToRevokeAVoterThatItNeeds(t *testing.T) {
	c := newClusterWithCertificates(t)
	c.machines[3].distance, c.machines[4].distance = time.Hour, time.Hour
	c.runFor(2 * time.Second)
	if err := c.machines[1].revoke(2); !errors.Is(err, ErrRevokesQuorum) {
		t.Errorf("revoking a voter that is needed got %v", err)
	}
	if err := c.machines[1].revoke(3); err != nil {
		t.Errorf("revoking a replica that is down got %v", err)
	}
}

func TestThePrimaryRefusesToRevokeAVoterJustAfterTwoOthersHaveFailed(t *testing.T) {
	c := newClusterWithCertificates(t)
	c.machines[3].distance, c.machines[4].distance = time.Hour, time.Hour
	err := c.machines[1].revoke(2)
	c.runFor(2 * time.Second)
	r := c.machines[1].replica
	if revoked := r.machineState.Settings.Revoked.Cutoffs(); err == nil || len(revoked) > 0 || !r.Ready() || !r.state.Roster.Seated().Has(2) {
		t.Errorf("the request got %v; %v are revoked, %v are seated, and the cluster serves: %t", err, revoked, r.state.Roster.Seated(), r.Ready())
	}
}

func TestAChangeOfMembersDoesNotRelyOnRevokedReplicas(t *testing.T) {
	c := newClusterWithCertificates(t)
	primary := c.primary()
	if err := errors.Join(primary.revoke(3), primary.revoke(4)); err != nil {
		t.Fatal(err)
	}
	var answer error
	primary.after(0, func() {
		change := vsr.Change{Epoch: primary.replica.state.Roster.Epoch, Demote: vsr.SetOf(1) | vsr.SetOf(2)}
		primary.replica.ChangeMembership(change, func(err error) { answer = err })
	})
	c.runFor(time.Second)
	if refusal, _ := errors.AsType[vsr.Refusal](answer); refusal.Reason != vsr.NoQuorum {
		t.Errorf("got %v", answer)
	}
}

// A primary of an older build revokes a replica without vacating its seat first. That replica still seems to answer.
func TestAChangeOfMembersDoesNotRelyOnRevokedReplicasThatStillHaveSeats(t *testing.T) {
	c := newClusterWithCertificates(t)
	primary := c.primary()
	var answer error
	primary.after(0, func() {
		next := primary.replica.machineState.Settings.Successor(1)
		cutoffs := next.Revoked.Cutoffs()
		cutoffs["3"], cutoffs["4"] = time.Unix(1, 0), time.Unix(1, 0)
		next.Revoked, _ = statemachine.NewRevocations(cutoffs)
		primary.replica.config.Certificates = nil
		primary.replica.Configure(next, func(error) {
			primary.replica.config.Certificates = oldCertificates{}
			primary.after(0, func() {
				change := vsr.Change{Epoch: primary.replica.state.Roster.Epoch, Demote: vsr.SetOf(1) | vsr.SetOf(2)}
				primary.replica.ChangeMembership(change, func(err error) { answer = err })
			})
		})
	})
	c.runFor(time.Second)
	if refusal, _ := errors.AsType[vsr.Refusal](answer); refusal.Reason != vsr.NoQuorum {
		t.Errorf("got %v", answer)
	}
}

// After a power cut, the best log may end in a revocation that it does not show to have committed.
func TestTheLoggedRevocationsIncludeOneThatIsNotKnownToHaveCommitted(t *testing.T) {
	c := newCluster(t, evenDistances)
	primary := c.primary()
	primary.distance = time.Hour
	_ = primary.revoke(4) // it gets no answer
	list, err := primary.replica.LoggedRevocations()
	if executed := primary.replica.machineState.Settings.Revoked; err != nil || len(list.Cutoffs()) != 1 || len(executed.Cutoffs()) != 0 {
		t.Errorf("got %v, %v; the executed list is %v", list.Cutoffs(), err, executed.Cutoffs())
	}
}

// The entries that wait to be replayed may be only on the disk, and one of them may be a revocation.
func TestASlowReplayHasNoLoggedRevocationsYet(t *testing.T) {
	r := newCluster(t, evenDistances).machines[1].replica
	r.state.Commit.Index = r.applied() + 1
	r.now += 2 * r.tuning.Election // opening the directory, or the first read of the log, took this long
	expect := func(when string, want error) {
		t.Helper()
		if _, err := r.LoggedRevocations(); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", when, err, want)
		}
	}
	expect("while execution cannot start", nil)
	r.state.ReadableThrough = r.state.Commit.Index
	r.executor.Step()
	expect("while the log is being read", ErrNotReady)
}

// An election takes so long here that the primary which handed over could win it.
func TestARepeatedRevocationSucceedsAmongDistantReplicas(t *testing.T) {
	for _, slot := range []vsr.Slot{0, 3} { // the primary, and a follower
		c := newClusterWithCertificates(t)
		for _, m := range c.machines {
			m.distance = 60 * ms
		}
		c.runFor(10 * time.Second)
		gateway := c.machines[1]
		next := gateway.replica.machineState.Settings.Successor(1)
		next.Revoked, _ = statemachine.NewRevocations(map[string]time.Time{strconv.Itoa(int(slot)): time.Unix(1, 0)})
		answer := errors.New("there was no answer")
		var send func()
		send = func() {
			gateway.replica.Configure(next, func(err error) {
				answer = err
				if err != nil {
					gateway.after(250*ms, send) // the client's longest pause
				}
			})
		}
		gateway.after(0, send)
		c.runFor(10 * time.Second)
		if answer != nil {
			t.Errorf("revoking %d still gets %v", slot, answer)
		}
	}
}
