package node

import (
	"log/slog"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// A revoker passes the revocation list from the replicated settings to the credentials, which
// enforce it on the client port and the peer port.
type revoker struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	enforced    statemachine.Revocations
	version     atomic.Uint64 // the version of the settings that enforced came from; 0 if there are none yet
}

// follow enforces the state machine's revocation list, if the list has changed. It runs at the
// end of each turn of the loop, before the node publishes that it is ready. It never returns to
// an older list, even if the state machine goes back to an older state during a repair.
func (r *revoker) follow(store *statemachine.Machine) {
	list, version := store.Revocations()
	if version <= r.version.Load() {
		return
	}
	if list != r.enforced {
		r.enforced = list
		cutoffs := list.Cutoffs()
		r.credentials.Enforce(cutoffs)
		r.logger.Info("refusing revoked certificates", "names", len(cutoffs), "settings_version", version)
	}
	r.version.Store(version)
}

// SettingsUnknown reports whether this replica has not yet learned any settings, and so does not
// know which certificates are revoked.
func (n *Node) SettingsUnknown() bool { return n.revoker.version.Load() == 0 }
