package checker

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// longStall adds ten seconds in which every write is refused, while all replicas vote.
func longStall(s *fixture) (from, to int64) {
	from, to = s.postpone(10 * time.Second)
	for now := from + callGap; now < to-callGap; now += callGap {
		s.calls = append(s.calls, recording.Call{Subject: uint64(len(s.calls)), Sent: now, Done: now + callGap, Status: recording.Refused})
	}
	s.meta.ResumeWithin = time.Minute
	return from, to
}

// stallWhileSlowed is a long stall, in which some replicas have slow links.
func stallWhileSlowed(s *fixture, slots ...int) {
	from, to := longStall(s)
	s.meta.QuorumCarriesLoad = true
	s.during(from, to, recording.Slowed, recording.Quickened, slots...)
	for slot := range 5 {
		sample(s, slot, "second", true, at(0), to)
	}
}

// stallWithStatus is a long stall, in which replica 1 says "available" for some time.
func stallWithStatus(s *fixture, availableFor time.Duration, failsWrites bool) {
	from, to := longStall(s)
	for now := from; now < to; now += 10 * callGap {
		status := recording.Sample{Sent: now, Done: now + 1, Slot: 1, Incarnation: "second", Voter: true, Available: now-from < int64(availableFor)}
		if failsWrites {
			status.FailedWrites = (now - from) / callGap
		}
		s.samples = append(s.samples, status)
	}
}

// failsAtFirst is a long time without a receipt, in which replica 1 says "available". It fails writes only at first.
func failsAtFirst(s *fixture, failsFor time.Duration) {
	stallWithStatus(s, time.Minute, true)
	for i := range s.samples {
		s.samples[i].FailedWrites = min(s.samples[i].FailedWrites, int64(failsFor)/callGap)
	}
}

// endsWithRefusals is failsAtFirst, but the clients stop sending too.
func endsWithRefusals(s *fixture, failsFor time.Duration) {
	before := len(s.calls)
	failsAtFirst(s, failsFor)
	s.calls = s.calls[:before+int(int64(failsFor)/callGap)]
}

func TestAcceptsStallsThatBreakNoPromise(t *testing.T) {
	for name, add := range map[string]func(*fixture){
		"most links are slow":            func(s *fixture) { stallWhileSlowed(s, 0, 1, 2) },
		"status notices in time":         func(s *fixture) { stallWithStatus(s, 4*time.Second, true) },
		"an overload ends with refusals": func(s *fixture) { endsWithRefusals(s, 50*time.Millisecond) },
		"no write reaches the replica":   func(s *fixture) { stallWithStatus(s, time.Minute, false) },
	} {
		s := newFixture(fixtureCalls)
		add(s)
		if report := s.check(t); len(report.Violations) > 0 {
			t.Errorf("%s:\n%s", name, printed(report))
		}
	}
}
