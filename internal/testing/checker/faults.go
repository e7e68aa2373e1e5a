package checker

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// outages are the periods, derived from the journal, that limit what the cluster may or must do.
type outages struct {
	epochs      []epoch
	cutOff      []period // no quorum of running replicas could communicate
	unrecovered []period // no quorum could communicate without counting a recovering replica
	enoughSpace []period // a healthy quorum had disks of unlimited size
}

func (c *checker) findOutages() outages {
	eras := c.epochs()
	return outages{
		epochs:      eras,
		enoughSpace: periods(eras, c.mustHaveRoom),
		cutOff:      periods(eras, func(e *epoch) bool { return !c.mayCommit(e, c.everyone()) }),
		unrecovered: periods(eras, func(e *epoch) bool { return !c.mayCommit(e, ^e.recovering|e.twinned) }),
	}
}

// checkDuringOutage checks that a call which was sent during an outage was not answered during the
// same outage. Repeating an old receipt for a retry is allowed at any time.
func (c *checker) checkDuringOutage(w *worker, call *recording.Call, skew int64) {
	outage, ok := containing(c.outages.unrecovered, call.Sent, skew)
	if !ok {
		return
	}
	answered := call.Status == recording.Answered && (!call.Retry || !call.Duplicate && call.Outcome != recording.IDConflict)
	rule := recoveringNotCounted
	if cutOff, ok := containing(c.outages.cutOff, call.Sent, skew); ok && (!answered || call.Done+skew < cutOff.to) {
		rule, outage = noQuorumNoAnswer, cutOff
	}
	w.checked[rule]++
	if answered && call.Done+skew < outage.to && !c.quorumRanInTurn(call.Sent-skew, call.Done+skew) {
		c.fail(rule, "a call about %s was sent at %s and answered at %s, with no quorum since %s", c.name(call.Subject), c.formatTime(call.Sent), c.formatTime(call.Done), c.formatTime(outage.from))
	}
}

// checkReplicas checks the replicas' status samples and final logs.
func (c *checker) checkReplicas() error {
	w := c.workers[0]
	c.checkExpiries(w)
	c.checkFinalLogs(w)
	c.checkSamples(w)
	c.checkWipes(w)
	c.checkProgress(w)
	c.checkAvailability(w)
	c.checkResumption(w)
	c.checkSpares(w)
	return nil
}

func (c *checker) checkFinalLogs(w *worker) {
	var answered slotSet
	for _, final := range c.finals {
		w.checked[logsReachTheEnd]++
		answered.set(final.trace.Slot&(recording.MaxReplicas-1), true)
		if seen := c.seenBefore(final.trace.Machine)(final.began); final.last < seen {
			c.fail(logsReachTheEnd, "the log of replica %d ends at position %d, though %d had been seen", final.trace.Slot, final.last, seen)
		} else if final.first+final.covered <= final.last {
			c.fail(logsReachTheEnd, "replica %d gave only %d of the positions from %d to %d", final.trace.Slot, final.covered, final.first, final.last)
		}
	}
	end := c.outages.epochs[len(c.outages.epochs)-1]
	for slot := range c.meta.Replicas {
		if end.down.has(slot) || end.impaired.has(slot) || !c.mustBeQuorum(&end, c.connected(&end, slot)) {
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

func (c *checker) checkSamples(w *worker) {
	primaries, states := map[uint64]recording.Sample{}, map[uint64]recording.Sample{}
	for _, s := range c.journal.Samples {
		if s.Primary {
			w.checked[onlyVotersLead]++
			if !s.Voter {
				c.fail(onlyVotersLead, "replica %d led view %d at %s without a vote", s.Slot, s.View, c.formatTime(s.Sent))
			}
			if other, ok := primaries[s.View]; ok && (other.Slot != s.Slot || other.Incarnation != s.Incarnation) {
				c.fail(onlyVotersLead, "view %d was led by replica %d as %s, and at %s by replica %d as %s", s.View, other.Slot, other.Incarnation, c.formatTime(s.Sent), s.Slot, s.Incarnation)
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

// checkWipes checks that no replica voted after a wipe before it could have heard from a quorum of the
// others. The check does not rely on the replica's own report that it was recovering.
func (c *checker) checkWipes(w *worker) {
	for _, wipe := range c.journal.Events {
		if wipe.Kind != recording.Wiped {
			continue
		}
		var earlier []string // processes from before the wipe, which may live on as twins, and take new incarnations
		i := slices.IndexFunc(c.journal.Samples, func(s recording.Sample) bool {
			process := cmp.Or(s.Process, s.Incarnation)
			if s.Slot == wipe.Slot && s.Sent <= wipe.Time && !slices.Contains(earlier, process) {
				earlier = append(earlier, process)
			}
			return s.Slot == wipe.Slot && s.Voter && !slices.Contains(earlier, process)
		})
		if i < 0 {
			continue
		}
		w.checked[recoveryNeedsQuorum]++
		voted := c.journal.Samples[i].Done
		heard := slices.ContainsFunc(c.outages.epochs, func(e epoch) bool {
			return e.to > wipe.Time && e.from < voted && c.mayBeQuorum(&e, c.connected(&e, wipe.Slot)&^only(wipe.Slot))
		})
		if !heard {
			c.fail(recoveryNeedsQuorum, "replica %d was wiped at %s and voted by %s, though it never had a quorum of others in reach", wipe.Slot, c.formatTime(wipe.Time), c.formatTime(voted))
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

func (a activity) add(call *recording.Call) {
	mark := func(tick *atomic.Bool) {
		if !tick.Load() { // avoids writing to a shared cache line
			tick.Store(true)
		}
	}
	mark(&a.sent[a.index(call.Sent)])
	if call.Status == recording.Answered || call.NoSpace { // checkRefusalForSpace checks that a refusal was justified
		mark(&a.answered[a.index(call.Done)])
	}
}

func (c *checker) resumeWithin() time.Duration { return cmp.Or(c.meta.ResumeWithin, 10*time.Second) }

// checkResumption checks liveness. It looks for a long period in which writes were sent and none was
// acknowledged, although enough replicas were healthy.
func (c *checker) checkResumption(w *worker) {
	a, limit := c.activity, int(int64(c.resumeWithin())/c.activity.tick)
	for _, healthy := range periods(c.outages.epochs, c.mustCommit) {
		waitingSince, tested := -1, false
		for i := a.index(healthy.from); i < a.index(healthy.to); i++ {
			switch {
			case a.answered[i].Load():
				waitingSince, tested = -1, true
			case !a.sent[i].Load():
			case waitingSince < 0:
				waitingSince = i
			case i-waitingSince > limit:
				c.fail(writesResume, "no write was acknowledged for over %v from %s, though enough replicas were healthy", c.resumeWithin(), c.formatTime(a.origin+int64(waitingSince)*a.tick))
				waitingSince, tested = -1, true
			}
		}
		if tested {
			w.checked[writesResume]++
		}
	}
}
