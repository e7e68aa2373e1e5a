package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// newThreeSiteScript has the reference deployment's round trips: 0.1 ms within a site, 2 ms to the
// near site and 12 ms to the far one. Replica 0 leads, and replica 1 is its neighbour.
func newThreeSiteScript(t *testing.T) *script {
	s := &script{t: t}
	s.playLines("cluster 5")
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
func (s *script) medianLatency(at string) time.Duration {
	var latencies []time.Duration
	for range 51 {
		began, r := s.now, s.openAccount(at)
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
	knownbug.Open(t, "promise-neighbours-rebuild-adds-a-round-trip")
	t.Parallel()
	s := newThreeSiteScript(t)
	before := s.medianLatency("0")
	s.intercept(func(p *packet) bool {
		_, copies := p.message.(replica.Rebuild)
		_, streams := p.message.(vsr.Prepare)
		return p.to == 1 && (copies || streams)
	})
	s.playLines("wipe 1", "start 1", "wait 1")
	if during := s.medianLatency("0"); during > before*11/10+time.Millisecond {
		t.Errorf("a write at the primary took %v before the wipe, and takes %v during the rebuild", before, during)
	}
}
