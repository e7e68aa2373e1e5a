package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
)

// newThreeSiteScript has the reference deployment's round trips: 0.1 ms within a site, 2 ms to the
// near site and 12 ms to the far one. Replica 0 leads, and replica 1 is its neighbour.
func newThreeSiteScript(t *testing.T) *script { return foundInThreeSites(t, withNamedSites) }

const withNamedSites = "cluster 5 sites=east,east,west,west,south"

func foundInThreeSites(t *testing.T, founding string) *script {
	s := &script{t: t}
	s.playLines(founding)
	s.net.latency = 50 * time.Microsecond
	const far = 2
	sites := []int{0, 0, 1, 1, far}
	for from, a := range sites {
		for to, b := range sites {
			switch {
			case a == b:
			case a == far || b == far:
				s.net.links[from][to].delay = 6*time.Millisecond - s.net.latency
			default:
				s.net.links[from][to].delay = time.Millisecond - s.net.latency
			}
		}
	}
	s.playLines("wait 10", "expect leader 0")
	return s
}

// medianLatency makes one write after another at a replica.
func (s *script) medianLatency(at string) time.Duration { return s.medianOf(s.openAccount, at) }

func (s *script) medianOf(write func(at string) *request, at string) time.Duration {
	var latencies []time.Duration
	for range 51 {
		began, r := s.now, write(at)
		for !r.ended {
			s.runFor(10 * time.Microsecond)
		}
		if r.err != nil {
			s.t.Fatal(r.err)
		}
		latencies = append(latencies, s.now-began)
		s.runFor(tick)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// No byte is copied meanwhile, so this is the least that the rebuild costs. The limit is the lab's target.
func TestARebuildOfThePrimarysNeighbourBarelySlowsWrites(t *testing.T) {
	t.Parallel()
	for _, founding := range []string{"cluster 5", withNamedSites} {
		s := foundInThreeSites(t, founding)
		before := s.medianLatency("0")
		s.intercept(func(p *packet) bool {
			_, copies := p.message.(replica.Rebuild)
			_, streams := p.message.(vsr.Prepare)
			return p.to == 1 && (copies || streams)
		})
		s.playLines("wipe 1", "start 1", "wait 1")
		if during := s.medianLatency("0"); during > before*11/10+time.Millisecond {
			t.Errorf("%s: a write at the primary took %v before the wipe, and takes %v during the rebuild", founding, before, during)
		}
	}
}

// The far site's receipt is confirmed from the near site, which is half a round trip to that site later.
func TestEverySiteIsAnsweredInOneRoundTrip(t *testing.T) {
	t.Parallel()
	s := newThreeSiteScript(t)
	for at, links := range []time.Duration{2, 2, 2, 2, 13} {
		links *= time.Millisecond
		took := s.medianLatency(strconv.Itoa(at))
		t.Logf("a write at replica %d takes %v", at, took)
		if took > links+time.Millisecond {
			t.Errorf("its links need only %v", links)
		}
	}
}

func TestNoReceiptOrRequestForAHashCrossesASoundCluster(t *testing.T) {
	t.Parallel()
	s := newThreeSiteScript(t)
	s.intercept(func(p *packet) bool {
		result, _ := p.message.(gateway.Result)
		if _, asks := p.message.(integrity.HashRequest); asks || len(result.Receipts) > 0 {
			t.Errorf("%v sent replica %d a %T", p.from, p.to, p.message)
		}
		return false
	})
	for at := range 5 {
		s.medianLatency(strconv.Itoa(at))
	}
}

// The oracle fails this test if a read misses the write.
func TestAReadSeesAWriteThatOnlyFollowersKnowToBeCommitted(t *testing.T) {
	t.Parallel()
	s := newThreeSiteScript(t)
	s.playLines("hold acks PrepareOK 1,2 -> 0", "hold entries Entries 0 -> 3,4")
	s.playLines("write w at 2")
	if !s.process("2").state.Commit.Beats(s.process("0").state.Commit) || !s.process("0").state.Leading {
		t.Fatal("the follower is not ahead of its primary")
	}
	for p := range s.running {
		s.read(p, replica.Query{Operations: []ledger.ID{s.writes["w"].ID}})
	}
	s.playLines("wait 1", "lift acks entries", "heal")
}

// Replica 2 is told that its batch is in an entry which only the old primary ever holds. The new
// primary puts another write at that index. The oracle checks any receipt.
func TestAReplacedEntryAnswersNobody(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 5", "hold entries Entries 0 -> all", "send lost at 0", "settle")
	r := s.openAccount("2")
	s.playLines("settle", "hold again Forward 2 -> all")
	placed := s.process("0").state.Head.Index
	s.playLines("hold rivals Poll 2,3,4 -> all", "kill 0", "await leader 1", "write other at 1", "expect executed 2", "settle")
	if replaced := s.process("2").state.Commit.Index == placed; !replaced || r.ended {
		t.Errorf("the other write has replaced the entry: %t; the first has ended: %t, with %+v and the error %v", replaced, r.ended, r.receipts, r.err)
	}
}

// Another site's witness is a neighbour of the gateway or of the primary. The primary's own site has to ask the next site.
func TestAPostCostsAnotherSiteNoRoundTrip(t *testing.T) {
	t.Parallel()
	s := newThreeSiteScript(t)
	post := func(at string) *request {
		op, err := ledger.NewResolve(s.newID(), ledger.ResolveTerms{Hold: s.newID(), Action: ledger.Post})
		if err != nil {
			t.Fatal(err)
		}
		return s.write(s.process(at), s.clients.operation(op))
	}
	for at, roundTrip := range []time.Duration{2 * ms, 2 * ms, 0, 0, 0} {
		slot := strconv.Itoa(at)
		if extra := s.medianOf(post, slot) - s.medianLatency(slot); extra > roundTrip+ms/4 {
			t.Errorf("at replica %d a post takes %v longer than another write", at, extra)
		}
	}
}

// Such a follower gets no message for each commit. When the reports stop, one write waits for the primary's tick.
func TestAFollowerThatCountsQuorumsIsToldOfCommitsOnlyAtTicks(t *testing.T) {
	t.Parallel()
	s := newThreeSiteScript(t)
	write := func() time.Duration {
		began, r := s.now, s.openAccount("2")
		for !r.ended {
			s.runFor(10 * time.Microsecond)
		}
		took := s.now - began
		s.runFor(2 * ms)
		return took
	}
	write()
	told, losesReports, began := 0, false, s.now
	s.intercept(func(p *packet) bool {
		if m, ok := p.message.(vsr.Prepare); ok && p.to == 2 && len(m.Entries) == 0 {
			told++
		}
		return losesReports && p.to == 2 && kindOf(p.message) == "Stored"
	})
	for range 100 {
		write()
	}
	if ticks := int((s.now - began) / tick); told > ticks+1 {
		t.Errorf("in %d ticks the follower got %d messages without entries", ticks, told)
	}
	losesReports = true
	for i, limit := range []time.Duration{5*ms + tick, 5*ms + tick, 5 * ms, 5 * ms, 5 * ms} {
		if took := write(); took > limit {
			t.Errorf("write %d without reports takes %v", i, took)
		}
	}
}
