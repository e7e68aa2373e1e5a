package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A horizon keeps a late copy of a request from moving money twice.
//
// An id makes a second copy harmless only while it is retained, and a copy can be
// arbitrarily late: in the socket of a frozen replica, say, long after its client has
// had an answer elsewhere. So each request names a position, and runs only if all of
// history from there on is still retained at that very point in the log. No clock
// decides that. The position is where the duplicate window began a little earlier, as a
// replica reported it. History is kept for somewhat longer, so a request has time to spare.
//
// Any position is safe, if whoever has left a copy behind remembers it: an answer
// about an id from that position on is final, and one about an older id is not.
type horizon struct {
	own         ledger.Position // by this replica's history, as of the last tick or later
	heard       ledger.Position // from the primary, which may have executed much more
	recommended atomic.Uint64

	// The log ages between entries too, while it has a primary.
	headAge   time.Duration // the log's age at its last entry, as of the last tick or later
	idleSince time.Duration // the service time when that changed, or when a primary was last missing
	logAge    atomic.Int64  // in nanoseconds, as of the last tick or later
}

// Horizon returns the position that requests should name now. It may be called from
// any goroutine.
func (r *Replica) Horizon() ledger.Position { return ledger.Position(r.horizon.recommended.Load()) }

// renewHorizon runs at each tick, and before a horizon is refused, so that the refusal
// can name a better one.
func (r *Replica) renewHorizon() {
	h := &r.horizon
	headAge, now := r.protocol.HeadAge(), r.serviceTime.elapsed
	if headAge != h.headAge || !r.state.InTouch {
		h.headAge, h.idleSince = headAge, now
	}
	logAge := headAge + now - h.idleSince
	h.logAge.Store(int64(logAge))
	h.own = r.store.Horizon(logAge)
	h.recommended.Store(uint64(max(h.own, h.heard)))
}

func (r *Replica) hearHorizon(p ledger.Position) {
	if r.horizon.heard != p {
		r.horizon.heard = p
		r.renewHorizon()
	}
}

// newRequest gives a write that has no horizon this replica's. Should that pass, a later
// one will do, but none beyond today's log: a copy may be committed elsewhere meanwhile.
func (r *Replica) newRequest(w Write, done func([]ledger.Receipt, error)) request {
	latest := cmp.Or(w.Horizon, r.Position()+1)
	return request{ops: w.Ops, count: w.Count, horizon: cmp.Or(w.Horizon, min(r.Horizon(), latest)), latest: latest, done: done}
}

// renew deals with a batch whose horizon is doomed, and which has certainly not run.
func (r *Replica) renew(b *batch) {
	for _, req := range b.requests {
		if req.horizon == b.horizon {
			req = *cmp.Or(req.whole, &req)
			req.horizon = min(r.Horizon(), req.latest)
			if req.horizon <= b.horizon {
				r.refuse(req.count, ErrStale, req.done)
				continue
			}
			r.probe("request goes again, whole, with a later horizon")
		}
		r.enqueue(b.kind, req)
	}
}

// willRetain reports whether history from a position on is sure to be retained when
// the primary's next entry runs. That can be known once all that is yet to be
// executed was proposed here.
func (r *Replica) willRetain(p ledger.Position) bool {
	const sealBytes = 16 // any entry may end a segment
	s, applied := &r.sequencer, r.executor.stored.Applied
	if applied.View != r.state.View || s.settings.View == applied.View && s.settings.Index > applied.Index {
		return false
	}
	return r.store.Retains(p, int64(s.pipeline.bytes+sealBytes*len(s.pipeline.entries)), r.protocol.HeadAge())
}
