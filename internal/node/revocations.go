package node

import (
	"log/slog"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A revoker passes the log's list of revocations to the credentials that guard both ports.
type revoker struct {
	credentials *pki.Credentials
	logger      *slog.Logger
	enforced    storage.Revocations
	informed    atomic.Bool // a list from the log is in force, even if it is empty
}

// follow puts the store's list into force, if it has changed. It runs after each turn of
// the loop, before the node says that it is ready.
func (r *revoker) follow(store *storage.Store) {
	list, version := store.Revocations()
	if list != r.enforced {
		r.enforced = list
		cutoffs := list.Cutoffs()
		r.credentials.Enforce(cutoffs)
		r.logger.Info("refusing revoked certificates", "names", len(cutoffs), "settings_version", version)
	}
	if version > 0 && !r.informed.Load() {
		r.informed.Store(true)
	}
}

// SettingsUnknown reports that this replica has yet to learn of any settings or revocations.
func (n *Node) SettingsUnknown() bool { return !n.revoker.informed.Load() }
