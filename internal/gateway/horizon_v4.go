package gateway

import (
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A Horizon is a position from before a write was sent. See [horizon].
type Horizon struct {
	// Position may be zero. The gateway then chooses it, which covers delays from this replica on, but not delays on the way here.
	Position ledger.Position
	// Renewable lets the replica move Position past history in which it finds none of the write's ids.
	Renewable bool
}

type horizonHost interface {
	// LocalHorizon returns the horizon that this replica's own history recommends now, and whether
	// the cluster still needs horizons. Once it does not, the horizon never moves again.
	LocalHorizon() (horizon ledger.Position, needed bool)
}

// A horizon keeps a late copy of a request from moving money twice before cluster version 5, where expiry frees ids.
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
	needed      bool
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
	local, needed := g.host.LocalHorizon()
	h.needed = needed
	if !needed {
		h.primary = 0
	}
	h.local.Store(uint64(local))
	h.recommended.Store(uint64(max(local, h.primary)))
}

func (g *Gateway) observePrimaryHorizon(p ledger.Position) {
	if g.horizon.needed && g.horizon.primary != p {
		g.horizon.primary = p
		g.RenewHorizon()
	}
}

// guard gives the recommended horizon to a request that has no bound yet, if the cluster needs horizons.
//
// The horizon of operations is never raised: they may be a retry, whose ids expire with that horizon.
// Any other request may get a later horizon if its own expires, up to the first position that this
// replica had not executed when the request arrived. A copy may have committed there, through another replica.
func (h *horizon) guard(req *request, executed ledger.Position) {
	if !h.needed || req.since != 0 {
		return
	}
	req.since = min(ledger.Position(h.recommended.Load()), executed+1)
	if req.count == 0 {
		req.maxHorizon = executed + 1
	}
}

// renew gives a later horizon to a request that was refused as stale, and reports whether it could.
func (g *Gateway) renew(req *request) bool {
	later := min(g.Horizon(), req.maxHorizon)
	if later <= req.since {
		return false
	}
	g.host.Probe("request goes again, with a later horizon")
	req.since = later
	return true
}
