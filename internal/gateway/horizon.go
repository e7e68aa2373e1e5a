package gateway

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A horizon is the bound on deduplication that keeps a late copy of a request from moving money twice.
//
// An id makes a second copy harmless only while that id is retained, and a copy can be arbitrarily
// late. It may sit in the socket of a frozen replica long after its client has had an answer
// elsewhere. So each request names a position, its horizon. The request runs only if, at its
// place in the log, all history from that position on is still retained. No clock decides that.
//
// The recommended horizon is where the duplicate window began a moment ago. History is kept for
// somewhat longer than the window, so a request has time to spare.
//
// A horizon is a past position, and a later horizon protects less. Suppose that a request names
// 1000. If its operation ran at 1200, a late copy either finds that record or is refused as stale,
// so the receipt is final. If the operation ran at 900, that record may expire while 1000 is still
// retained, and a late copy would then run anew. So a sender that has a copy unanswered must
// remember that copy's horizon, and must not trust a receipt from before it.
type horizon struct {
	local       atomic.Uint64   // by this replica's history, as of the last tick or later
	primary     ledger.Position // by the primary's history, which may be well ahead
	recommended atomic.Uint64   // the later of the two
}

// Horizon returns the position that requests should name now. It may be called from any goroutine.
func (g *Gateway) Horizon() ledger.Position { return ledger.Position(g.horizon.recommended.Load()) }

// LocalHorizon returns the horizon by this replica's history alone. The primary puts it in each [Result].
// It may be called from any goroutine.
func (g *Gateway) LocalHorizon() ledger.Position { return ledger.Position(g.horizon.local.Load()) }

// RenewHorizon brings the horizon up to date. It runs at each tick, and should also be called
// before a request is refused as stale, so that the refusal can name a better horizon.
func (g *Gateway) RenewHorizon() {
	h := &g.horizon
	local := g.host.LocalHorizon()
	h.local.Store(uint64(local))
	h.recommended.Store(uint64(max(local, h.primary)))
}

func (g *Gateway) observePrimaryHorizon(p ledger.Position) {
	if g.horizon.primary != p {
		g.horizon.primary = p
		g.RenewHorizon()
	}
}

// newRequest gives the recommended horizon to a write that names none.
//
// The horizon of operations is never raised: they may be a retry, whose ids expire with that horizon.
// Any other request may get a later horizon if its own expires, up to the first position that this
// replica had not executed when the request arrived. A copy may have committed there, through another replica.
func (g *Gateway) newRequest(w PreparedWrite, executed ledger.Position, done func([]ledger.Receipt, error)) request {
	maxHorizon := cmp.Or(w.Horizon, executed+1)
	horizon := cmp.Or(w.Horizon, min(g.Horizon(), maxHorizon))
	if w.Count > 0 {
		maxHorizon = horizon
	}
	return request{
		ops:        w.Ops,
		count:      w.Count,
		tenant:     w.Tenant,
		arrivedAt:  w.ArrivedAt,
		deadline:   w.ArrivedAt + min(cmp.Or(w.Timeout, g.tuning.BatchLifetime), g.tuning.BatchLifetime),
		horizon:    horizon,
		maxHorizon: maxHorizon,
		done:       done,
	}
}

// resubmitStale deals with a batch whose horizon has expired, and which has certainly not run.
// A request with that horizon gets a later one if it may, and is refused otherwise.
func (g *Gateway) resubmitStale(now time.Duration, b *batch) {
	for _, req := range b.requests {
		if req.horizon == b.horizon {
			req.horizon = min(g.Horizon(), req.maxHorizon)
			if req.horizon <= b.horizon {
				g.CountRefused(now, req.count, ErrStale)
				req.done(nil, ErrStale)
				continue
			}
			g.host.Probe("request goes again, with a later horizon")
		}
		g.enqueue(b.kind, req)
	}
}
