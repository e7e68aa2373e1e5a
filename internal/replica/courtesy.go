package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Under overload the primary proposes as much as it can execute. A replica that has
// been away can execute no more than that, and so would stay behind for as long as the
// overload lasted. The primary therefore rests while such a replica catches up.
//
// It is the primary's own execution that is rationed, not the rate, so a cluster that
// has time to spare is never slowed, whatever is wrong with the straggler.
const (
	// courtesyPeriod is the span over which paces are compared.
	courtesyPeriod = 2 * time.Second
	// restCredit is how much execution may go without its rest: a checkpoint's, say.
	restCredit = 500 * time.Millisecond
	// Execution earns as much rest as it takes time. That is not enough where processors
	// are so short that beacons vary by starvedUnrest, and a straggler's thread gets no
	// more of them for having more to do. There it earns up to maxRest times as much,
	// for as long as that leaves clients a third of what they had.
	starvedUnrest = 5 * time.Millisecond
	maxRest       = 16
	// maxCrawls is how long a straggler may crawl before it is taken to be beyond help.
	maxCrawls = 2
	// A machine that is just slow must not hold the others back for ever. Stragglers
	// get courtesyBudget at most, and it is restored in courtesyRefill times as long.
	courtesyBudget = 3 * time.Minute
	courtesyRefill = 10
)

type courtesy struct {
	reviewed   time.Duration
	position   ledger.Position // this replica's, at that review
	fullPace   ledger.Position // its pace until it began to help
	stragglers [vsr.MaxSlots]straggler
	rest       int           // for each unit of execution; zero unless somebody is being helped
	spent      time.Duration // of the budget

	ticked time.Duration
	owed   time.Duration // rest; up to restCredit of it can wait
}

type straggler struct {
	position ledger.Position
	returned bool // it has been away, and not level since
	helped   bool
	crawls   int // reviews in a row at which it had under a third of the pace
}

// A sighting is how far a peer has executed. It is zero if the peer is out of reach.
type sighting struct {
	position ledger.Position
	votes    bool
	eligible bool // by its own account, which may be out of date
}

func (r *Replica) tickCourtesy() {
	c := &r.courtesy
	c.tick(r.now, r.applied() < r.state.Commit.Index)
	var peers [vsr.MaxSlots]sighting
	for slot := range peers {
		if p := &r.gossip.peers[slot]; r.reachable(p) {
			peers[slot] = sighting{p.Position, p.Role.Votes(), p.Eligible}
		}
	}
	if c.watch(peers); r.now-c.reviewed < courtesyPeriod {
		return
	}
	if !r.state.Leading || !r.state.Voter { // a roll call's caller has yet to serve anyone
		clear(peers[:])
	}
	was := c.rest
	switch c.review(r.now, r.Position(), peers, r.unrest() > starvedUnrest); {
	case c.rest > 0 && was == 0:
		r.probe("primary leaves a straggler time to catch up")
		r.record("leaving a replica time to catch up: writes may be slower or refused until it has")
	case c.rest == 0 && was > 0:
		r.record("no longer leaving a replica time to catch up")
	}
}

// watch notes who is behind for having been away. A voter that falls behind only
// because it is slower gets no help: the quorum must not go at its pace.
func (c *courtesy) watch(peers [vsr.MaxSlots]sighting) {
	for slot, p := range peers {
		s := &c.stragglers[slot]
		s.returned = !p.votes || s.returned && (!p.eligible || p.position < c.position)
	}
}

// review decides whether anyone needs help, and could use it.
func (c *courtesy) review(now time.Duration, position ledger.Position, peers [vsr.MaxSlots]sighting, starved bool) {
	pace := position - min(c.position, position)
	c.reviewed, c.position = now, position
	// A straggler is helped to twice the primary's pace. But in a cluster that is
	// keeping up with its clients, any fair gain is left alone.
	fair := pace + pace/4
	if starved {
		fair = 2 * pace
	}
	helping, enough := false, true
	for slot, p := range peers {
		s := &c.stragglers[slot]
		theirs, lag := p.position-min(s.position, p.position), position-min(p.position, position)
		if s.crawls++; s.position != 0 && theirs > pace/3 {
			s.crawls = 0
		}
		switch {
		case !s.returned || s.crawls > maxCrawls || c.spent >= courtesyBudget:
			s.helped = false
		case s.crawls == 0 && lag > pace && theirs < fair && c.spent < courtesyBudget*9/10:
			s.helped = true
		}
		s.position, helping, enough = p.position, helping || s.helped, enough && (!s.helped || theirs > 2*pace || lag < pace/4)
	}
	switch {
	case !helping:
		c.rest = 0
	case c.rest == 0:
		c.rest, c.fullPace = 1, pace
	case starved && !enough && pace > c.fullPace/3:
		c.rest = min(c.rest+c.rest/2+1, maxRest)
	default:
		c.rest = max(c.rest-1, 1)
	}
}

// tick keeps account of the rest that execution has earned.
func (c *courtesy) tick(now time.Duration, executing bool) {
	elapsed := now - c.ticked
	switch c.ticked = now; {
	case c.rest == 0:
		c.owed, c.spent = 0, max(c.spent-elapsed/courtesyRefill, 0)
	case executing:
		c.owed, c.spent = min(c.owed+elapsed*time.Duration(c.rest), 2*restCredit), c.spent+elapsed
	default:
		c.owed, c.spent = max(c.owed-elapsed, 0), c.spent+elapsed
	}
}

// pipeline returns how many bytes may be proposed and not yet executed. Near the limit
// that is few, so that work and rest alternate quickly.
func (c *courtesy) pipeline() int {
	switch {
	case c.owed > restCredit:
		return 0
	case c.owed > restCredit/2:
		return 2 * entryBytes
	}
	return pipelineBytes
}
