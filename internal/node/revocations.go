package node

import (
	"log/slog"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A revoker passes the revocation list from the replicated settings to the credentials, which
// enforce it on the client port and the peer port.
type revoker struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	enforced    statemachine.Revocations
	index       vsr.Index     // the latest entry after which enforced is known to have been in force
	version     atomic.Uint64 // the version of the settings that enforced came from; 0 if there are none yet
}

// follow enforces the state machine's revocation list, if the list has changed. It runs at the
// end of each turn of the loop, before the node publishes that it is ready. It never returns to
// an older list, even if the state machine goes back to an older state during a repair.
func (r *revoker) follow(store *statemachine.Machine) {
	known := store.Revocations()
	if known.Index < r.index {
		return
	}
	r.index = known.Index
	if known.List != r.enforced {
		r.enforced = known.List
		cutoffs := known.List.Cutoffs()
		r.credentials.Enforce(cutoffs)
		r.logger.Info("refusing revoked certificates", "names", len(cutoffs), "settings_version", known.SettingsVersion)
	}
	r.version.Store(known.SettingsVersion)
}

// SettingsUnknown reports whether this replica has not yet learned any settings, and so does not
// know which certificates are revoked.
func (n *Node) SettingsUnknown() bool { return n.revoker.version.Load() == 0 }
