package node

import (
	"log/slog"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// A revoker passes the log's list of revocations to the credentials that guard both ports.
type revoker struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	enforced    statemachine.Revocations
	version     atomic.Uint64 // of the settings that hold the enforced list; 0 until there are any
}

// follow puts the store's list into force, if it has changed. It runs after each turn of
// the loop, before the node says that it is ready. It never goes back to an older list, even
// if the store does while it is repaired.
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

// SettingsUnknown reports that this replica has yet to learn of any settings or revocations.
func (n *Node) SettingsUnknown() bool { return n.revoker.version.Load() == 0 }
