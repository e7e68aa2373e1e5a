package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfault"
)

// newClusterWithOldWrite returns a cluster in which the id of the write x is only in the index's files.
func newClusterWithOldWrite(t *testing.T, replicas string) *script {
	s := &script{t: t}
	s.playLines("cluster "+replicas+" tiny unexpiring", "write x at 0", "load 20 at 0", "wait 2")
	return s
}

func TestAFalsePositiveNeedsNoReadOfTheDisk(t *testing.T) {
	t.Parallel()
	for _, replicas := range []string{"3", "5"} {
		s := newClusterWithOldWrite(t, replicas)
		p := s.process("1")
		memfault.FillFilters(p.replica.Store())
		p.hang(work.Deferred)
		s.playLines("write y at 0", "load 5 at 2", "wait 1", "expect reached two members rule out a filter's false positive", "expect executed 1")
	}
}

// Replica 0 misses the retry, and so forwards it, runs it, and tells its peers that the id is new.
func TestOneMembersWordRulesNoRetryOut(t *testing.T) {
	t.Parallel()
	s := newClusterWithOldWrite(t, "3")
	faulty, reading := s.process("0"), s.process("1")
	faulty.disk.memoryEverCorrupted, faulty.w.memoryEverCorrupted = true, true
	faulty.corruption = memoryCorruption{undetected: true, wrong: true, inIndex: true}
	memfault.EraseFilters(faulty.replica.Store())
	before := reading.replica.Position()
	free := reading.hang(work.Deferred)
	r := s.write(faulty, s.writes["x"])
	s.runFor(5 * tick)
	if faulty.replica.Position() != before+1 || reading.replica.Position() != before || r.ended && r.err == nil {
		t.Fatalf("after position %d, the faulty replica is at %d, its peer at %d, and the client has %+v", before, faulty.replica.Position(), reading.replica.Position(), r.receipts)
	}
	free()
	s.playLines("write y at 1", "expect executed 1")
}
