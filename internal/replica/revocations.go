package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func digestRevocations(s *statemachine.Settings) health.RevocationDigest {
	return health.RevocationDigest{SettingsVersion: s.Version, ListHash: s.Revoked.Hash()}
}

// revocationLag bounds how long a replica serves clients with an old list of revocations.
//
// A replica enforces a revocation once it has executed it. But it can forward writes and
// relay their receipts while executing nothing, if its disk is slow or hung. So when a peer
// shows a newer list, the replica has a grace period to catch up, and then stops serving.
//
// The peer's settings may be corrupt, and show a version that will never exist. So the wait
// also ends once the replica has executed as much of the log as the peer had.
type revocationLag struct {
	awaitedVersion uint64        // of the settings
	awaitedIndex   vsr.Index     // the last entry that the peer had executed
	deadline       time.Duration // by the monotonic clock
}

// observe takes in a peer's digest as of an entry. A deadline that is already running is not put off.
func (l *revocationLag) observe(peer health.RevocationDigest, asOf vsr.Index, own *statemachine.State, deadline time.Duration) {
	if l.waiting(own) || peer.SettingsVersion <= own.Settings.Version {
		return
	}
	if peer.ListHash != own.Settings.Revoked.Hash() {
		l.awaitedVersion, l.awaitedIndex, l.deadline = peer.SettingsVersion, asOf, deadline
	}
}

func (l *revocationLag) waiting(own *statemachine.State) bool {
	return own.Settings.Version < l.awaitedVersion && own.Applied.Index < l.awaitedIndex
}

// overdue reports whether the replica must refuse clients until it has executed more.
func (l *revocationLag) overdue(own *statemachine.State, now time.Duration) bool {
	return l.waiting(own) && now >= l.deadline
}

// knowsRevocations reports whether this replica's list is recent enough to serve clients by.
// The replica must have executed as far as its own seat. In the log, that seat comes after every
// revocation that was committed before the process started.
func (r *Replica) knowsRevocations() bool {
	return r.applied() >= r.seatedAt && !r.revocationLag.overdue(&r.machineState, r.now)
}

// A servingList is the list of revocations that a peer reported while it was fit to serve clients.
type servingList struct {
	hash    uint64
	expires time.Duration // by the monotonic clock
}

// CurrentRevocations returns this replica's list of revocations, or [ErrNotReady] if the list may be out of date.
//
// A replica that is not serving may have its list from an old disk, or from a checkpoint that is
// older than the latest revocation. So its list counts only while a serving peer reports the same one.
func (r *Replica) CurrentRevocations() (statemachine.Revocations, error) {
	list := r.machine.Revocations().List
	confirmed := r.now < r.servingList.expires && r.servingList.hash == list.Hash()
	if !confirmed && !r.fitToServe() {
		return statemachine.Revocations{}, ErrNotReady
	}
	return list, nil
}
