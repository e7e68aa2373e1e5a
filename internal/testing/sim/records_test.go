package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// tailToEnd reads a replica's log as far as the replica allows, and returns the last position read.
func (s *script) tailToEnd(slot string) ledger.Position {
	for from := ledger.Position(1); ; {
		next, _ := s.tail(s.process(slot), from, 1<<20) // an error ends the log early, which the caller sees
		if next == from {
			return from - 1
		}
		from = next
	}
}

func TestAWrongRecordIsNeverServed(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 1")
	p := s.process("1")
	p.flipInMachine("settings.MaxAccounts", 0) // so this replica alone declines to open x
	s.playLines("hold marks Beacon all -> 1", "write x at 0")
	s.runUntil(livenessTimeout, func() bool { return p.replica.Store().Last() == 2 })
	if last := s.tailToEnd("1"); last != 1 {
		t.Errorf("before the comparison, the log ends at %d", last)
	}
	s.playLines("lift marks", "expect probe diverged replica is repaired")
	if last := s.tailToEnd("1"); last != 2 {
		t.Errorf("after the repair, the log ends at %d", last)
	}
}

func TestAReaderReachesTheEndOfAQuietLog(t *testing.T) {
	t.Parallel()
	for name, lines := range map[string][]string{
		"with every replica": {"write x at 0"},
		"with a bare quorum": {"kill 2", "write x at 0"},
		"after a restart":    {"write x at 0", "kill 1", "start 1", "expect ready 1"},
		"after an install":   {"wipe 1", "load 200 at 0", "start 1", "expect ready 1", "expect reached store: installed a checkpoint"},
		"after a rollback":   {"corrupt 1 balance", "expect diverged 1", "expect ready 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{t: t}
			s.playLines("cluster 3 tiny unexpiring", "write w at 0", "load 20 at 0", "wait 1")
			s.playLines(lines...)
			s.runFor(election) // a few beacons
			if last, end := s.tailToEnd("1"), s.oracle.reference.position(); last != end {
				t.Errorf("the log ends at %d of %d", last, end)
			}
		})
	}
}

func TestAConfirmedCheckpointIsReadWithoutAPeer(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3 tiny unexpiring", "load 200 at 0", "wait 1", "hold marks Beacon all -> 1", "kill 1", "start 1", "expect ready 1")
	covered := s.process("1").replica.Store().State().Checkpoint.Last
	if last := s.tailToEnd("1"); covered == 0 || last != covered {
		t.Errorf("the log ends at %d, and the checkpoint at %d", last, covered)
	}
}

// A trickle of writes never leaves a replica idle between two beacons, and takes long to fill 32 entries.
func TestAReaderKeepsUpWithATrickleOfWrites(t *testing.T) {
	t.Parallel()
	const gap, allowedLag = 15 * time.Millisecond, 12 // the lag is in writes: a sample's age, and a few beacons
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 1")
	for range 100 {
		s.write(s.process("0"), s.newAccount())
		s.runFor(gap)
		if last, end := s.tailToEnd("1"), s.oracle.reference.position(); last+allowedLag < end {
			t.Fatalf("the log ends at %d of %d", last, end)
		}
	}
}
