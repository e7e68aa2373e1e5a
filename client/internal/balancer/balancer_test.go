package balancer

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// These tests run a Balancer alone, on a simulated clock. Package client tests it together with
// real connections.

const ms = time.Millisecond

// A fixture is a Balancer of the replicas a, b and c, in that order, and the Balancer's Sender.
// The dialer never runs: a test opens links by hand.
type fixture struct{ *Balancer }

// withFixture runs a test, which holds the lock except while it sleeps.
func withFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, clock := &fixture{}, timing.NewClock()
		ctx, cancel := context.WithCancel(t.Context())
		f.Balancer = New(ctx, Config{
			Addresses: []string{"a", "b", "c"}, InOrder: true, LogID: []byte{1},
			Sender: f, Lock: new(sync.Mutex), Clock: clock, Timer: timing.NewTimer(clock, f.tick),
		})
		f.mu.Lock()
		defer f.mu.Unlock()
		defer f.Close()
		defer cancel()
		test(t, f)
	})
}

func (f *fixture) tick() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.DiscountPause(f.clock.Now())
	f.timer.Fired()
	f.Update(f.clock.Now())
}

func (f *fixture) sleep(d time.Duration) {
	f.mu.Unlock()
	defer f.mu.Lock()
	time.Sleep(d)
}

// open offers the Balancer a link to a replica, as the dialer would.
func (f *fixture) open(index int) *Link {
	socket, _ := net.Pipe()
	l := newLink(&connection{socket: &guardedSocket{Conn: socket}, roundTrip: ms}, f.replicas[index])
	f.mu.Unlock()
	defer f.mu.Lock()
	f.adoptSpare(l)
	return l
}

func (f *fixture) targets() string { return addresses(f.dialTargets(f.clock.Now())) }

func addresses(replicas []*replica) string {
	var all strings.Builder
	for _, r := range replicas {
		all.WriteString(r.address)
	}
	return all.String()
}

func (f *fixture) LinkOpened(*Link)        {}
func (f *fixture) LinkDropped(l *Link)     { l.Close() }
func (f *fixture) RetryNow()               {}
func (f *fixture) QueueEmpty() bool        { return true }
func (f *fixture) FailQueued(error) func() { return func() {} }

func (f *fixture) WakeWriter(*Link) {}

func (f *fixture) Hedge(_, _ *Link, _ timing.Instant) timing.Instant { return timing.Never }

func TestAPlannedSwitchLetsTheOldLinkFinish(t *testing.T) {
	withFixture(t, func(t *testing.T, f *fixture) {
		worse := f.open(2)
		if f.targets() != "ab" {
			t.Fatalf("it would dial %q", f.targets())
		}
		f.RequestSent(worse, pb.Verb_VERB_SUBMIT, 1, f.clock.Now())
		best := f.open(0)
		if f.Active() != best || f.Spare() != worse || worse.Dropped() {
			t.Fatal("the old link did not become the spare")
		}
		worse.RequestEnded(pb.Verb_VERB_SUBMIT, 1, f.clock.Now())
		f.Update(f.clock.Now())
		if !worse.Dropped() || !f.Idle() || f.targets() != "" {
			t.Error("a quiet client on the best replica has or wants a spare")
		}
	})
}

func TestEjectedReplicasAreDialledLast(t *testing.T) {
	withFixture(t, func(t *testing.T, f *fixture) {
		breakLink := func(l *Link) {
			f.LinkBroke(l, errors.New("reset"), f.clock.Now())
			f.Update(f.clock.Now())
			f.sleep(ms)
		}
		breakLink(f.open(1))
		breakLink(f.open(0))
		if f.targets() != "cba" {
			t.Errorf("it would dial %q", f.targets())
		}
		f.sleep(firstEjection)
		if f.targets() != "abc" {
			t.Errorf("after the ejections, it would dial %q", f.targets())
		}
	})
}

func TestEjectionsGrowLongerUntilTheyAreForgotten(t *testing.T) {
	var r replica
	now := timing.Instant(time.Hour)
	for i, limit := range []time.Duration{2, 4, 8, 16, 30, 30, 2} {
		if i == 6 {
			now = now.Add(forgetEjectionsAfter + ms)
		}
		r.eject(now)
		if d := r.ejectedUntil.Since(now); d < limit*time.Second/2 || d > limit*time.Second {
			t.Errorf("ejection %d lasts %v", i, d)
		}
		now = r.ejectedUntil
	}
}

func TestReplicasRankBySiteAndDegradedOnesLast(t *testing.T) {
	replicas := []*replica{
		{address: "u", roundTrip: unmeasured},
		{address: "f", roundTrip: 12 * ms},
		{address: "d", roundTrip: ms / 10, degraded: true},
		{address: "a", roundTrip: ms / 2},
		{address: "m", roundTrip: 2 * ms},
		{address: "b", roundTrip: ms / 5},
	}
	if got := addresses(rankReplicas(replicas)); got != "abmfud" {
		t.Errorf("got %q", got)
	}
}

func TestAnErrorIsPermanentOnlyIfEveryReplicaRejectsTheClient(t *testing.T) {
	withFixture(t, func(t *testing.T, f *fixture) {
		for i, err := range []error{ErrDenied, ErrWrongLog, errors.New("connection refused")} {
			f.replicas[i].lastError = err
		}
		if err := f.PermanentError(); err != nil {
			t.Errorf("got %v, though one replica may come back", err)
		}
		f.replicas[2].lastError = ErrDenied
		if err := f.PermanentError(); !errors.Is(err, ErrDenied) {
			t.Errorf("got %v", err)
		}
	})
}

func TestTheReturnAfterTheShortestEjectionBeginsANewRunOfSwitches(t *testing.T) {
	var s switchBackoff
	now := timing.Instant(time.Hour)
	for range 3 {
		s.record(now)
	}
	now = now.Add(firstEjection / 2)
	s.record(now)
	if s.notBefore > now {
		t.Errorf("the next switch must wait for %v", s.notBefore.Since(now))
	}
}

func TestABusyClientAllowsASilentFrontNoTimeForTheClustersQueue(t *testing.T) {
	for toFront, want := range map[bool]linkState{false: healthy, true: unresponsive} {
		withFixture(t, func(t *testing.T, f *fixture) {
			l := f.open(0)
			l.conn.socket.toFront = toFront
			for i := range 2 * busyResponses {
				latency, now := min(time.Duration(1+100*i)*ms, 400*ms), f.clock.Now()
				f.RequestSent(l, pb.Verb_VERB_SUBMIT, 1, now)
				f.ObserveLatency(l, pb.Verb_VERB_SUBMIT, now.Add(-latency), now)
				l.RequestEnded(pb.Verb_VERB_SUBMIT, 1, now)
			}
			f.RequestSent(l, pb.Verb_VERB_SUBMIT, 1, f.clock.Now())
			f.sleep(pingAfter + baseTimeout + 20*ms)
			if f.state != want || l.challenged == 0 {
				t.Errorf("with toFront %t, the link's state is %d, and it was pinged at %d", toFront, f.state, l.challenged)
			}
		})
	}
}
