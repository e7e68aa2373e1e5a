package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Before cluster version 5, expiry frees ids, and each write names a horizon: see package gateway.
// From that version on, a horizon matters only to a write that was sent before the upgrade, and whose
// id may have expired by then.

// A Horizon is a position from before a write was sent.
type Horizon = gateway.Horizon

// Horizons tells the client port which horizons to use. Its methods may be called from any goroutine.
type Horizons struct{ r *Replica }

// Horizons returns the replica's horizons.
func (r *Replica) Horizons() Horizons { return Horizons{r} }

// Recommended returns the position that requests should name now.
func (h Horizons) Recommended() ledger.Position {
	final, _ := h.Final()
	return cmp.Or(final, h.r.gateway.Horizon())
}

// Local returns [Horizons.Recommended] by this replica's history alone.
func (h Horizons) Local() ledger.Position {
	final, _ := h.Final()
	return cmp.Or(final, h.r.gateway.LocalHorizon())
}

// Expired reports whether a write that names a horizon is sure to be refused as stale.
func (h Horizons) Expired(horizon ledger.Position) bool {
	if upgrade, keepsIDs := h.r.machine.Upgrade(); keepsIDs {
		return horizon <= upgrade.LostThrough
	}
	return h.r.machine.DueToExpire(horizon)
}

// Final returns a horizon that will never expire, and for how long it has been the right one, at least.
// The horizon is zero before cluster version 5.
func (h Horizons) Final() (ledger.Position, time.Duration) {
	upgrade, keepsIDs := h.r.machine.Upgrade()
	if !keepsIDs {
		return 0, 0
	}
	return upgrade.LostThrough + 1, max(h.r.logAge.load(), h.r.machine.AppliedAge()) - upgrade.Age
}

// obeyHorizon lowers a write's Since to its horizon, if the horizon still matters. Otherwise it clears the horizon.
func (r *Replica) obeyHorizon(w *Write) {
	horizon := w.Horizon.Position
	upgrade, keepsIDs := r.machine.Upgrade()
	if horizon == 0 || keepsIDs && horizon > upgrade.LostThrough {
		w.Horizon = Horizon{}
		return
	}
	if w.Horizon.Renewable && !keepsIDs && (w.Since == 0 || horizon < w.Since) {
		horizon = r.machine.RenewHorizon(horizon, w.Ops)
	}
	w.SetSince(min(cmp.Or(w.Since, horizon), horizon))
}

// spareRetries wraps the done of a write whose horizon matters. From version 5 on, a retry of a remembered operation
// must not be called stale, and its horizon may be early only because the replica was blank or lagging when the
// client connected. So the ids of a stale write are looked up. Nothing runs, whatever the look-up finds.
func (r *Replica) spareRetries(w gateway.PreparedWrite, done func([]ledger.Receipt, error)) func([]ledger.Receipt, error) {
	return func(receipts []ledger.Receipt, refusal error) {
		if !errors.Is(refusal, ErrStale) || !r.config.Release.At(r.state.Roster.Version).KeepsIDs {
			done(receipts, refusal)
			return
		}
		r.lookUpRetries(w, func(_ []ledger.Op, receipts []ledger.Receipt, err error) {
			someKnown := slices.ContainsFunc(receipts, func(receipt ledger.Receipt) bool { return receipt != ledger.Receipt{} })
			switch {
			case err != nil:
				done(nil, ErrNotReady)
			case !slices.Contains(receipts, ledger.Receipt{}):
				done(receipts, nil)
			case someKnown && w.Horizon.Renewable:
				done(nil, ErrNotReady) // the client port gives the next attempt the final horizon
			default:
				done(nil, refusal)
			}
		})
	}
}

// LocalHorizon goes by the settings that this replica has executed. It stops at the age at which a later entry
// may have lengthened retention, because history is held only for the horizons up to that age.
func (h gatewayHost) LocalHorizon() (horizon ledger.Position, needed bool) {
	r := h.r
	if upgrade, keepsIDs := r.machine.Upgrade(); keepsIDs {
		return upgrade.LostThrough + 1, false
	}
	headAge, applied := r.protocol.HeadAge(), r.applied()
	age := r.updateLogAge()
	if r.protocol.LacksCommitted() {
		age = max(headAge, min(age, r.horizonAge))
	}
	if head := r.state.Head.Index; head > applied {
		if inMemory, _ := r.protocol.After(applied); inMemory < int64(head-applied) {
			age = 0 // any entry that is only on disk may be such a change
		} else if changes := r.protocol.EntriesOfKind(vsr.KindSettings, applied); len(changes) > 0 {
			age = min(age, changes[0].Age)
		}
	}
	r.horizonAge = age
	return r.machine.Horizon(age), true
}
