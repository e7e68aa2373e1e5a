package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A RevocationDigest tells peers which list of revocations a replica enforces.
type RevocationDigest struct {
	SettingsVersion uint64
	ListHash        uint64
}

func digestRevocations(s *storage.Settings) RevocationDigest {
	return RevocationDigest{s.Version, s.Revoked.Hash()}
}

// revocationLag bounds how long a replica serves clients with an old list of revocations.
//
// A replica enforces a revocation once it has executed it. But it can forward writes and
// relay their receipts while executing nothing, if its disk is slow or hung. So when a peer
// shows a newer list, the replica has a grace period to catch up, and then stops serving.
type revocationLag struct {
	awaitedVersion uint64        // of the settings
	deadline       time.Duration // by the monotonic clock
}

// hear takes in a peer's digest. A deadline that is already running is not put off.
func (l *revocationLag) hear(peer RevocationDigest, own *storage.Settings, deadline time.Duration) {
	if own.Version < l.awaitedVersion || peer.SettingsVersion <= own.Version {
		return
	}
	if peer.ListHash != own.Revoked.Hash() {
		l.awaitedVersion, l.deadline = peer.SettingsVersion, deadline
	}
}

// overdue reports whether the replica must refuse clients until it has executed more.
func (l *revocationLag) overdue(own *storage.Settings, now time.Duration) bool {
	return own.Version < l.awaitedVersion && now >= l.deadline
}

// knowsRevocations reports whether this replica's list is recent enough to serve clients by.
// Its seat follows in the log every revocation that was committed before it started.
func (r *Replica) knowsRevocations() bool {
	return r.applied() >= r.seatedAt && !r.revocationLag.overdue(&r.executor.stored.Settings, r.now)
}
