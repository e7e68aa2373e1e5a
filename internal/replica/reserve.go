package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// An overloaded cluster goes as fast as its best quorum. The others, two that share a thin
// link perhaps, then fall further behind for as long as it lasts. If one of that quorum
// dies, nothing commits until the next best, the reserve, has caught up.
//
// So under overload, when callers are being refused anyway, the primary keeps the reserve within
// a few seconds of its own work. It never waits for the slowest replica, nor for a reserve
// that has under a third of the quorum's pace: that would cost more than the failure would.
type reserve struct {
	reviewed    time.Duration
	own, theirs ledger.Position // at that review
	spell       int             // reviews in a row that found a queue
	fullPace    float64         // the most operations a second in that time
	theirPace   float64         // smoothed, since one that is behind executes in spurts

	pace   float64 // that it may propose; zero is any
	credit float64 // operations

	quietUntil time.Duration // the operator has been told
}

const (
	reserveLag = 5 // election timeouts
	// A pause leaves a queue too, and shows no pace. So an overload must last for leastSpell reviews.
	// Holding back keeps a queue standing by itself, so soon, and then every so often, the cluster is given its head.
	leastSpell = 2
	freeEvery  = 16
)

// review takes how far the primary and the reserve have executed. The latter is zero if there is none.
func (v *reserve) review(now, lag time.Duration, own, theirs ledger.Position, overloaded bool) {
	perSecond := func(from, to ledger.Position) float64 {
		return float64(to-min(from, to)) / (now - v.reviewed).Seconds()
	}
	v.spell, v.fullPace = v.spell+1, max(v.fullPace, perSecond(v.own, own))
	if !overloaded {
		v.spell, v.fullPace = 0, 0
	}
	latest, behind := perSecond(cmp.Or(v.theirs, theirs), theirs), float64(own-min(theirs, own))
	v.theirPace += (latest - v.theirPace) / 3
	slower, faster := min(latest, v.theirPace), max(latest, v.theirPace)
	// This is the reserve's own pace when it is just that far behind, and more when it is nearer.
	v.pace = max(2*slower-behind/lag.Seconds(), v.theirPace/2)
	lasting := v.spell >= leastSpell && v.spell%freeEvery != 2*leastSpell
	if !lasting || theirs == 0 || faster <= v.fullPace/3 || behind < faster*lag.Seconds()/2 {
		v.pace, v.credit = 0, 0
	}
	v.reviewed, v.own, v.theirs = now, own, theirs
}

// waiting reports whether the primary should propose nothing for now.
func (v *reserve) waiting() bool { return v.pace > 0 && v.credit < 0 }

func (v *reserve) spend(operations int) {
	if v.pace > 0 {
		v.credit -= float64(operations)
	}
}

func (r *Replica) tickReserve() {
	v := &r.reserve
	earned := v.pace * TickInterval.Seconds()
	v.credit = min(v.credit+earned, earned)
	if v.waiting() {
		r.probe("writes wait for the reserve")
	}
	if r.now-v.reviewed >= 2*r.tuning.Election {
		v.review(r.now, reserveLag*r.tuning.Election, r.Position(), r.reservePosition(), r.queueStands())
	}
	if v.pace > 0 && r.now >= v.quietUntil {
		v.quietUntil = r.now + time.Minute
		r.record("overloaded, and going no faster than one replica beyond the quorum can follow", "operations_per_second", int(v.pace))
	}
}

func (r *Replica) reservePosition() ledger.Position {
	var followers []ledger.Position
	for slot := range r.gossip.peers {
		if p := &r.gossip.peers[slot]; r.reachable(p) && p.Role.Votes() {
			followers = append(followers, p.Position)
		}
	}
	needed := r.config.membership().Faults()
	slices.Sort(followers)
	if len(followers) < needed+2 {
		return 0
	}
	return followers[len(followers)-1-needed]
}

// queueStands reports whether this is the primary, and its oldest batch has been kept waiting.
func (r *Replica) queueStands() bool {
	s, a := &r.sequencer, &r.front.admission
	oldest := s.queue
	if len(s.pipeline.entries) > 0 {
		oldest = s.pipeline.entries[0].proposals
	}
	return r.state.Leading && len(oldest) > 0 && a.late(r.now-oldest[0].arrived-a.atBest)
}
