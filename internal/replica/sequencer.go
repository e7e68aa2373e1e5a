package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	entryBytes    = 256 << 10 // an entry is full at about this size
	pipelineBytes = 8 << 20   // proposed and not yet executed
	queueBytes    = 64 << 20  // waiting to be proposed
	backlogBytes  = 32 << 20  // of the log not yet on this replica's own disk

	// These are how many election timeouts a batch may wait to be proposed, and an
	// entry to be executed before that counts as slow.
	queueLifetime = 3
	slowExecution = 2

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
	proposed []proposedEntry // in log order
	inFlight int
	earned   int // what may be in flight beyond one entry; see paceByExecution
	lastCut  time.Duration
	settings vsr.Point // the last entry of that kind proposed
	sessions []Attempt // the latest from each process heard lately
}

type proposal struct {
	origin  vsr.Slot
	arrived time.Duration
	Forward
}

type proposedEntry struct {
	point     vsr.Point
	bytes     int
	proposals []proposal
	committed time.Duration // when; zero until then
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
	// What this replica proposed in an earlier view, beyond today's log, has been
	// replaced. It will never be executed, and must not keep the pipeline full.
	for n := len(s.proposed); n > 0 && s.proposed[n-1].point.Index > r.state.Head.Index; n-- {
		s.proposed, s.inFlight = s.proposed[:n-1], s.inFlight-s.proposed[n-1].bytes
	}
	r.paceByExecution()
	due := spaced(r.now-s.lastCut, int(r.state.Head.Index-r.state.Commit.Index), entrySpacing)
	for len(s.queue) > 0 && (due || s.queued >= entryBytes) &&
		r.protocol.Accepting() && s.inFlight < min(entryBytes+s.earned, r.courtesy.pipeline()) && r.state.UnwrittenBytes < backlogBytes {
		if !r.cut() {
			return
		}
	}
}

// paceByExecution keeps the log from running far ahead of execution. What is committed
// must be executed before anything later, wanted or not, and a full pipeline is a
// tenth of a second's work or a minute's, depending on the index and the disk. So room
// is earned by executing promptly, as TCP's window is, and lost when an entry has waited
// too long. Batches that then outstay their callers' patience are refused.
func (r *Replica) paceByExecution() {
	s := &r.sequencer
	uncommitted := sort.Search(len(s.proposed), func(i int) bool { return s.proposed[i].point.Index > r.state.Commit.Index })
	for i := uncommitted - 1; i >= 0 && s.proposed[i].committed == 0; i-- {
		s.proposed[i].committed = r.now
	}
	if uncommitted > 0 && r.now-s.proposed[0].committed > slowExecution*r.tuning.Election {
		s.earned = 0
	}
	for len(s.queue) > 0 && r.now-s.queue[0].arrived > queueLifetime*r.tuning.Election {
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
	kind, size := s.queue[0].Kind, 0
	for _, p := range s.queue {
		if len(proposals) > 0 && (kind != vsr.KindOperations || size+len(p.Body) > entryBytes) || p.Kind != kind {
			break
		}
		if !r.willRetain(p.Horizon) {
			if !r.store.Doomed(p.Horizon) {
				break // execution will tell
			}
			s.queued, stale = s.queued-len(p.Body), append(stale, p)
			continue
		}
		parts, size = append(parts, p.Body), size+len(p.Body)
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
	s.proposed, s.inFlight = append(s.proposed, proposedEntry{point: entry.Point, bytes: size, proposals: proposals}), s.inFlight+size
	if s.lastCut = r.now; kind == vsr.KindSettings {
		s.settings = entry.Point
	}
	return true
}

// executed answers the proposals in an entry. One that another primary's entry
// has replaced gets no answer: its origin has sent it to that primary.
func (r *Replica) executed(point vsr.Point, receipts []ledger.Receipt) {
	s := &r.sequencer
	for len(s.proposed) > 0 && s.proposed[0].point.Index <= point.Index {
		e := s.proposed[0]
		s.proposed[0] = proposedEntry{}
		s.proposed, s.inFlight = s.proposed[1:], s.inFlight-e.bytes
		if e.point != point {
			continue
		}
		if e.committed == 0 || r.now-e.committed <= slowExecution*r.tuning.Election {
			s.earned = min(s.earned+e.bytes, pipelineBytes)
		}
		for _, p := range e.proposals {
			r.answer(p, Committed, receipts[:p.Count:p.Count])
			receipts = receipts[p.Count:]
		}
	}
}
