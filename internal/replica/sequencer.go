package replica

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	entryBytes   = 256 << 10 // an entry is full at about this size
	queueBytes   = 64 << 20  // waiting to be proposed
	backlogBytes = 32 << 20  // of the log not yet on this replica's own disk

	// queueLifetime is how many election timeouts a batch may wait to be proposed.
	queueLifetime = 3

	entrySpacing   = 150 * time.Microsecond
	forwardSpacing = 80 * time.Microsecond
)

// spaced reports whether it is time for another batch: the more are under way, the
// longer the gap. So a lone request waits for nothing, and no timer is needed, as
// whatever is under way will come back. Under load the gap settles at the geometric
// mean of the step and the round trip, which keeps it a small part of the latency
// on any network, while the cost of a batch is paid far less often.
func spaced(gap time.Duration, underWay int, step time.Duration) bool {
	const maxSteps = 32
	return gap >= time.Duration(min(underWay, maxSteps))*step
}

// sequencer turns forwarded batches into entries on the primary, and answers
// them once they are executed.
type sequencer struct {
	queue    []proposal
	queued   int
	pipeline pipeline
	lastCut  time.Duration
	settings vsr.Point // the last entry of that kind proposed
	sessions []Attempt // the latest from each process heard lately
}

type proposal struct {
	origin  vsr.Slot
	arrived time.Duration
	Forward
}

func (r *Replica) onForward(origin vsr.Slot, m Forward) {
	s := &r.sequencer
	if m.To != r.protocol.Self().Incarnation || !s.firstSight(m.Attempt) {
		return
	}
	switch p := (proposal{origin, r.now, m}); {
	case m.View != r.state.View:
		// Its origin has sent it again since, and that attempt may have committed long ago.
		r.answer(p, NotPrimary, nil)
	case s.queued > queueBytes:
		r.answer(p, Overloaded, nil)
	default:
		s.queue, s.queued = append(s.queue, p), s.queued+len(m.Body)
	}
}

// firstSight drops an attempt that the network has repeated. Otherwise one copy
// could be refused, "certainly not committed", and the other commit.
func (s *sequencer) firstSight(a Attempt) bool {
	const maxSessions = 1024
	for i, last := range slices.Backward(s.sessions) {
		if last.Session == a.Session {
			s.sessions[i].Serial = max(last.Serial, a.Serial)
			return a.Serial > last.Serial
		}
	}
	s.sessions = append(s.sessions[max(0, len(s.sessions)-maxSessions):], a)
	return true
}

func (r *Replica) answer(p proposal, verdict Verdict, receipts []ledger.Receipt) {
	m := Result{Attempt: p.Attempt, Verdict: verdict, Horizon: r.horizon.own, Receipts: receipts}
	switch {
	case p.origin == r.config.Slot:
		r.onResult(m)
	case r.protocol.Congested(p.origin):
		// The quorum can outrun a follower's link or disk. Its clients need not wait for it.
		r.probe("result overtakes a congested stream")
		r.env.SendUrgent(p.origin, m.append(header(resultChannel, r.state.Sender)))
	default:
		r.env.Send(p.origin, m.append(header(resultChannel, r.state.Sender)))
	}
}

// sequence proposes what is queued, or turns it away if this is not the primary.
func (r *Replica) sequence() {
	s := &r.sequencer
	if !r.state.Leading {
		for _, p := range s.queue {
			r.answer(p, NotPrimary, nil)
		}
		s.queue, s.queued = nil, 0
		return
	}
	r.refuseOverdue()
	if r.divergence.repairing() {
		return
	}
	s.pipeline.truncate(r.state.Head.Index)
	if r.courtesy.resting() {
		s.pipeline.narrow() // so that work and rest alternate quickly
		return
	}
	due := spaced(r.now-s.lastCut, int(r.state.Head.Index-r.state.Commit.Index), entrySpacing)
	for len(s.queue) > 0 && (due || s.queued >= entryBytes) &&
		r.protocol.Accepting() && !r.reserve.waiting() && s.pipeline.room() > 0 && r.state.UnwrittenBytes < backlogBytes {
		if !r.admitBySpace() || !r.cut() {
			return
		}
	}
}

// refuseOverdue turns away the batches that have outstayed their callers' patience.
func (r *Replica) refuseOverdue() {
	for s := &r.sequencer; len(s.queue) > 0 && r.now-s.queue[0].arrived > queueLifetime*r.tuning.Election; {
		p := s.queue[0]
		s.queue[0] = proposal{}
		s.queue, s.queued = s.queue[1:], s.queued-len(p.Body)
		r.probe("batch that waited too long is refused")
		r.answer(p, Overloaded, nil)
	}
}

// cut proposes one entry, or returns false if the queue must wait for execution.
func (r *Replica) cut() bool {
	s := &r.sequencer
	var proposals, stale []proposal
	var parts [][]byte
	kind, size, most := s.queue[0].Kind, 0, min(entryBytes, s.pipeline.room())
	for _, p := range s.queue {
		if len(proposals) > 0 && (kind != vsr.KindOperations || size+len(p.Body) > most) || p.Kind != kind {
			break
		}
		if !r.willRetain(p.Horizon) {
			if !r.store.WillExpire(p.Horizon) {
				break // execution will tell
			}
			s.queued, stale = s.queued-len(p.Body), append(stale, p)
			continue
		}
		parts, size = append(parts, p.Body), size+len(p.Body)
		r.reserve.spend(p.Count)
		p.Body = nil
		proposals = append(proposals, p)
	}
	s.queue, s.queued = slices.Delete(s.queue, 0, len(proposals)+len(stale)), s.queued-size
	for _, p := range stale {
		r.probe("batch from beyond the horizon is refused")
		r.renewHorizon()
		r.answer(p, Stale, nil)
	}
	if len(proposals) == 0 {
		return len(stale) > 0
	}
	entry := r.protocol.Propose(kind, parts...)
	s.pipeline.push(proposedEntry{entry.Point, size, proposals})
	s.lastCut = r.now
	if kind == vsr.KindSettings {
		s.settings = entry.Point
	}
	return true
}

// executed answers the proposals in an entry. One that another primary's entry
// has replaced gets no answer: its origin has sent it to that primary.
func (r *Replica) executed(point vsr.Point, receipts []ledger.Receipt) {
	for {
		e, ok := r.sequencer.pipeline.pop(point.Index)
		if !ok {
			return
		} else if e.point != point {
			continue
		}
		for _, p := range e.proposals {
			r.answer(p, Committed, receipts[:p.Count:p.Count])
			receipts = receipts[p.Count:]
		}
	}
}
