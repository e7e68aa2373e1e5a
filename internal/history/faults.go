package history

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// outages are the times in which the cluster had no right to answer.
type outages struct {
	eras        []era
	cutOff      []period // no quorum of running replicas could talk
	unrecovered []period // nor could one without counting those that were recovering
	roomy       []period // a sound quorum had disks of no limited size
}

func (c *checker) findOutages() outages {
	eras := c.eras()
	return outages{
		eras:        eras,
		roomy:       periods(eras, c.mustHaveRoom),
		cutOff:      periods(eras, func(e *era) bool { return !c.mayCommit(e, c.everyone()) }),
		unrecovered: periods(eras, func(e *era) bool { return !c.mayCommit(e, ^e.recovering|e.twinned) }),
	}
}

// judgeDuringOutage checks that a call which was sent in an outage was not
// answered in it. An old receipt may be repeated at any time.
func (c *checker) judgeDuringOutage(w *worker, call *Call, skew int64) {
	outage, ok := containing(c.outages.unrecovered, call.Sent, skew)
	if !ok {
		return
	}
	answered := call.Status == Answered && (!call.Retry || !call.Duplicate && call.Outcome != IDConflict)
	rule := recoveringNotCounted
	if cutOff, ok := containing(c.outages.cutOff, call.Sent, skew); ok && (!answered || call.Done+skew < cutOff.to) {
		rule, outage = noQuorumNoAnswer, cutOff
	}
	w.checked[rule]++
	if answered && call.Done+skew < outage.to {
		c.fail(rule, "a call about %s was sent at %s and answered at %s, with no quorum since %s", c.name(call.Subject), c.when(call.Sent), c.when(call.Done), c.when(outage.from))
	}
}

// judgeReplicas checks what the replicas said of themselves, and held at the end.
func (c *checker) judgeReplicas() error {
	w := c.workers[0]
	c.judgeExpiries(w)
	c.judgeFinalLogs(w)
	c.judgeSamples(w)
	c.judgeWipes(w)
	c.judgeResumption(w)
	return nil
}

func (c *checker) judgeFinalLogs(w *worker) {
	var answered group
	for _, final := range c.finals {
		w.checked[logsReachTheEnd]++
		answered.set(final.trace.Slot&(maxReplicas-1), true)
		if seen := c.seenBefore(final.trace.Machine)(final.began); final.last < seen {
			c.fail(logsReachTheEnd, "the log of replica %d ends at position %d, though %d had been seen", final.trace.Slot, final.last, seen)
		} else if final.first+final.covered <= final.last {
			c.fail(logsReachTheEnd, "replica %d gave only %d of the positions from %d to %d", final.trace.Slot, final.covered, final.first, final.last)
		}
	}
	end := c.outages.eras[len(c.outages.eras)-1]
	for slot := range c.meta.Replicas {
		if end.down.has(slot) || end.impaired.has(slot) || c.circle(&end, slot).size() < c.quorum() {
			continue
		}
		w.checked[replicasReturn]++
		if !answered.has(slot) {
			c.fail(replicasReturn, "replica %d was running and connected at the end, but gave no final log", slot)
		}
	}
	if len(c.finals) == 0 {
		c.fail(recordIsComplete, "no replica's final log was recorded")
	}
}

func (c *checker) judgeSamples(w *worker) {
	primaries, states := map[uint64]Sample{}, map[uint64]Sample{}
	for _, s := range c.journal.samples {
		if s.Primary {
			w.checked[onlyVotersLead]++
			if !s.Voter {
				c.fail(onlyVotersLead, "replica %d led view %d at %s without a vote", s.Slot, s.View, c.when(s.Sent))
			}
			if other, ok := primaries[s.View]; ok && (other.Slot != s.Slot || other.Incarnation != s.Incarnation) {
				c.fail(onlyVotersLead, "view %d was led by replica %d as %s, and at %s by replica %d as %s", s.View, other.Slot, other.Incarnation, c.when(s.Sent), s.Slot, s.Incarnation)
			}
			primaries[s.View] = s
		}
		if other, ok := states[s.Applied]; ok && s.Applied > 0 && other.Incarnation != s.Incarnation {
			w.checked[statesAgree]++
			if other.Hash != s.Hash {
				c.fail(statesAgree, "after entry %d, replica %d had state %s and replica %d had %s", s.Applied, other.Slot, other.Hash, s.Slot, s.Hash)
			}
		}
		states[s.Applied] = s
	}
}

// judgeWipes checks, without relying on a replica's word that it was
// recovering, that none voted after a wipe before it could have heard from a
// quorum of the others.
func (c *checker) judgeWipes(w *worker) {
	for _, wipe := range c.journal.events {
		if wipe.Kind != Wiped {
			continue
		}
		var elders []string // which may live on as twins
		i := slices.IndexFunc(c.journal.samples, func(s Sample) bool {
			if s.Slot == wipe.Slot && s.Sent <= wipe.Time && !slices.Contains(elders, s.Incarnation) {
				elders = append(elders, s.Incarnation)
			}
			return s.Slot == wipe.Slot && s.Voter && !slices.Contains(elders, s.Incarnation)
		})
		if i < 0 {
			continue
		}
		w.checked[recoveryNeedsQuorum]++
		voted := c.journal.samples[i].Done
		heard := slices.ContainsFunc(c.outages.eras, func(e era) bool {
			return e.to > wipe.Time && e.from < voted && (c.circle(&e, wipe.Slot)&^only(wipe.Slot)).size() >= c.quorum()
		})
		if !heard {
			c.fail(recoveryNeedsQuorum, "replica %d was wiped at %s and voted by %s, though it never had a quorum of others in reach", wipe.Slot, c.when(wipe.Time), c.when(voted))
		}
	}
}

// activity marks the ticks in which writes were sent, and were acknowledged.
type activity struct {
	origin, tick   int64
	sent, answered []atomic.Bool
}

func newActivity(earliest, latest int64) activity {
	span := max(latest-earliest, 0)
	a := activity{origin: earliest, tick: max(int64(time.Millisecond), span>>22)}
	a.sent, a.answered = make([]atomic.Bool, span/a.tick+1), make([]atomic.Bool, span/a.tick+1)
	return a
}

func (a activity) index(time int64) int {
	return int(min(max(time-a.origin, 0)/a.tick, int64(len(a.sent)-1)))
}

func (a activity) add(call *Call) {
	mark := func(tick *atomic.Bool) {
		if !tick.Load() { // spares the cache line
			tick.Store(true)
		}
	}
	mark(&a.sent[a.index(call.Sent)])
	if call.Status == Answered || call.NoSpace { // judgeRefusalForSpace checks the latter
		mark(&a.answered[a.index(call.Done)])
	}
}

func (m Meta) resumeWithin() time.Duration { return cmp.Or(m.ResumeWithin, 10*time.Second) }

// judgeResumption looks for a long run of writes with no acknowledgement among
// them, at a time when the cluster had no excuse.
func (c *checker) judgeResumption(w *worker) {
	a, limit := c.activity, int(int64(c.meta.resumeWithin())/c.activity.tick)
	for _, healthy := range periods(c.outages.eras, c.mustCommit) {
		waitingSince, tested := -1, false
		for i := a.index(healthy.from); i < a.index(healthy.to); i++ {
			switch {
			case a.answered[i].Load():
				waitingSince, tested = -1, true
			case !a.sent[i].Load():
			case waitingSince < 0:
				waitingSince = i
			case i-waitingSince > limit:
				c.fail(writesResume, "no write was acknowledged for over %v from %s, though enough replicas were healthy", c.meta.resumeWithin(), c.when(a.origin+int64(waitingSince)*a.tick))
				waitingSince, tested = -1, true
			}
		}
		if tested {
			w.checked[writesResume]++
		}
	}
}
