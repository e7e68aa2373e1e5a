package sim

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfault"
)

// awaitRead returns a read once it has ended. The oracle checks any answer.
func (s *script) awaitRead(at string, query replica.Query) *request {
	r := s.read(s.process(at), query)
	if violation := s.catchViolation(func() { s.runUntil(10*election, func() bool { return r.ended }) }); violation != nil {
		s.t.Fatal(violation)
	}
	if !r.ended {
		s.t.Fatal("the read has not ended")
	}
	return r
}

func TestTheSameWrongHashComputedTwiceHidesNoAccount(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 1")
	p := s.process("1")
	p.disk.memoryEverCorrupted, p.w.memoryEverCorrupted = true, true
	p.corruption = memoryCorruption{undetected: true}
	end := memfault.MiscomputeAccountHashes(p.replica.Store())
	s.playLines("write x at 0", "wait 1")
	end()
	query := replica.Query{Accounts: []ledger.ID{s.writes["x"].ID}}
	if found, _, err := p.replica.Store().Accounts(query.Accounts); err != nil || found[0] != nil {
		t.Fatalf("the fault has not hidden the account: %v, %v", found, err)
	}
	s.awaitRead("1", query)
	s.playLines("expect reached diverged replica is repaired", "expect ready 1")
	if r := s.awaitRead("1", query); r.err != nil {
		t.Errorf("after the repair: %v", r.err)
	}
}

func TestAnErasedFilterHidesNoPaymentAndIsMadeAgain(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3 tiny", "write x at 0", "load 20 at 0", "wait 2")
	p := s.process("0")
	p.disk.memoryEverCorrupted, p.w.memoryEverCorrupted = true, true
	hidden := func() bool {
		found, _, err := p.replica.Store().Lookup([]ledger.ID{s.writes["x"].ID})
		return err != nil || found[0] == nil
	}
	memfault.EraseFilters(p.replica.Store())
	if !hidden() {
		t.Fatal("the fault has not hidden the payment")
	}
	requireLookUpFindsX(s)
	s.playLines("wait 2")
	if hidden() {
		t.Error("the index still hides the payment")
	}
}

func TestAbsenceNeedsOnePeerAndNoMore(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 5", "write w at 0", "wait 1")
	unused := replica.Query{Accounts: []ledger.ID{{0xfe}}, Operations: []ledger.ID{{0xff}}}
	for _, silent := range []string{"1,2,3", "2,3,4", "1,3,4"} {
		s.playLines("hold replies AbsenceReply " + silent + " -> 0")
		began := s.now
		if r := s.awaitRead("0", unused); r.err != nil || s.now-began > election {
			t.Errorf("with %s silent, the read took %v: %v", silent, s.now-began, r.err)
		}
		s.playLines("lift replies")
	}
	s.playLines("hold replies AbsenceReply all -> 0")
	if r := s.awaitRead("0", unused); r.err == nil {
		t.Error("no peer has confirmed the answer")
	}
	if r := s.awaitRead("0", replica.Query{Operations: []ledger.ID{s.writes["w"].ID}}); r.err != nil {
		t.Errorf("a look-up that finds its id needs no second search: %v", r.err)
	}
}

// unusedIDs returns the ids of the largest read. They differ for each number.
func unusedIDs(number int) (ids []ledger.ID) {
	for i := range 1024 {
		ids = append(ids, ledger.ID{0xfe, byte(number), byte(i >> 8), byte(i)})
	}
	return ids
}

// countAbsenceRequests counts the copies of each request that are sent from now on, by ticket.
func (s *script) countAbsenceRequests() map[uint64]int {
	copies := map[uint64]int{}
	s.intercept(func(p *packet) bool {
		if m, ok := p.message.(integrity.AbsenceRequest); ok {
			copies[m.Ticket]++
		}
		return false
	})
	return copies
}

func TestUnansweredAbsenceRequestsStayWithinAWindow(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 1")
	copies := s.countAbsenceRequests()
	s.playLines("hold replies AbsenceReply all -> 0")
	var reads []*request
	for i := range 6 {
		reads = append(reads, s.read(s.process("0"), replica.Query{Operations: unusedIDs(i)}))
	}
	for i := range 40 {
		reads = append(reads, s.read(s.process("0"), replica.Query{Accounts: unusedIDs(i)}))
	}
	ended := func() bool { return !slices.ContainsFunc(reads, func(r *request) bool { return !r.ended }) }
	s.runUntil(10*election, ended)
	if !ended() {
		t.Error("a read still waits")
	}
	if len(copies) != 4 {
		t.Errorf("%d requests were sent, and each of the two windows holds two", len(copies))
	}
}

func TestReadsOfUnusedIDsDoNotCongestThinLinks(t *testing.T) {
	t.Parallel()
	readUnusedIDsOverThinLinks(t, 1<<20, "0", "2", "3", "4")
}

func TestReadsOfUnusedIDsDoNotCongestOneSharedLink(t *testing.T) {
	t.Parallel()
	readUnusedIDsOverThinLinks(t, 1<<20, "0,2,3,4")
	readUnusedIDsOverThinLinks(t, 512<<10, "0,2,3,4")
}

// readUnusedIDsOverThinLinks gives replica 1 a thin link to each group of peers.
func readUnusedIDsOverThinLinks(t *testing.T, bytesPerSecond int64, groups ...string) {
	s := &script{t: t}
	s.playLines("cluster 5", "write w at 0", "wait 1")
	for _, peers := range groups {
		s.thinLink(route{from: s.slots("1"), to: s.slots(peers), classes: allClasses}, bytesPerSecond)
	}
	copies := s.countAbsenceRequests()
	var reads []*request
	for i := range 60 {
		reads = append(reads, s.read(s.process("1"), replica.Query{Accounts: unusedIDs(i)}))
		if i >= 3 {
			r := reads[i-3]
			s.runUntil(10*election, func() bool { return r.ended })
			if !r.ended || r.err != nil {
				t.Fatalf("read %d ended %v: %v", i-3, r.ended, r.err)
			}
		}
	}
	sent := 0
	for _, count := range copies {
		sent += count
	}
	t.Logf("%d requests, %d copies", len(copies), sent)
	if sent > 2*len(copies) {
		t.Errorf("%d requests were sent %d times, and none was lost", len(copies), sent)
	}
}

// The look-ups arrive together, so they share jobs.
func TestADamagedBlockFailsOnlyTheLookUpsThatNeedIt(t *testing.T) {
	t.Parallel()
	w := newBusyCluster(t)
	p := w.machines[1].process
	var ids []ledger.ID
	for _, position := range []ledger.Position{150, 1, 151} {
		records, err := p.replica.Store().RecordsThrough(position, position, 0)
		must(err)
		ids = append(ids, records[0].Op.ID)
	}
	for _, block := range blocksOf(p.disk.fs) {
		data, _ := vfs.ReadFile(p.disk.fs, block.file)
		if at := bytes.Index(data, ids[1][:]); at >= 0 && !bytes.Contains(data, ids[0][:]) && path.Dir(block.file) == "blobs" {
			file, err := p.disk.fs.Open(block.file, vfs.Cached)
			must(err)
			_, err = file.WriteAt([]byte("damage"), int64(at))
			must(errors.Join(err, file.Close()))
		}
	}
	p.disk.everDamaged = true
	var reads []*request
	for _, id := range ids {
		reads = append(reads, w.read(p, replica.Query{Operations: []ledger.ID{id}}))
	}
	mustKeepPromises(t, w, func() { w.runFor(election) })
	for i, r := range reads {
		if !r.ended || (r.err != nil) != (i == 1) {
			t.Errorf("look-up %d has ended: %v, with %v", i, r.ended, r.err)
		}
	}
}
