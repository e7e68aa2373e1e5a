package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// ErrNoLedger is [vsr.ErrNoLedger].
var ErrNoLedger = vsr.ErrNoLedger

// Found founds the cluster, on an empty ledger if no replica holds one, and calls done when that has
// succeeded or failed. A salvaged log keeps its own settings, which include the revocations.
func (r *Replica) Found(settings statemachine.Settings, done func(vsr.LogID, error)) {
	r.found(settings, true, done)
}

// FoundOnHistory is [Replica.Found], except that it fails with [ErrNoLedger] if no replica holds a ledger.
func (r *Replica) FoundOnHistory(settings statemachine.Settings, done func(vsr.LogID, error)) {
	r.found(settings, false, done)
}

func (r *Replica) found(settings statemachine.Settings, mayBegin bool, done func(vsr.LogID, error)) {
	if err := settings.Validate(); err != nil && r.machine.State().Applied.Index == 0 {
		done(vsr.LogID{}, err)
		return
	}
	body := func(committed vsr.Base) ([]byte, bool) {
		if committed.Index == 0 {
			return settings.Encode(), true
		}
		// A replica that has discarded its state no longer knows the salvaged log's settings.
		held := r.machine.State()
		return held.Settings.Encode(), held.Applied.Roster.Log == committed.Roster.Log
	}
	r.readClock()
	r.protocol.Found(body, mayBegin, func(err error) { done(r.protocol.Self().Log, err) })
}
