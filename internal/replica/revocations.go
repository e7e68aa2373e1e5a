package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

func digestRevocations(s *statemachine.Settings) health.RevocationDigest {
	return health.RevocationDigest{SettingsVersion: s.Version, ListHash: s.Revoked.Hash()}
}

// RevocationHashOf returns the hash of the list that a peer's latest beacon showed, or zero if there was no beacon.
func (r *Replica) RevocationHashOf(slot vsr.Slot) uint64 {
	return r.health.Peer(slot).Revocations.ListHash
}

// A revocationGuard keeps a replica from serving by an old list of revocations, and keeps revoked replicas from being seated.
type revocationGuard struct {
	*shared
	health *health.Monitor

	seatedAt    vsr.Index // the commit index when this incarnation began to vote
	lag         revocationLag
	servingList servingList
	bans        banList
}

// onBeacon takes in the list that a peer enforces.
func (g *revocationGuard) onBeacon(m *health.Beacon, sameLog bool) {
	if sameLog {
		g.lag.observe(m.Revocations, m.Applied, &g.machineState, g.now+g.config.StallAfter)
	}
	if m.Eligible && (sameLog || g.state.Log == (vsr.LogID{})) {
		g.servingList = servingList{m.Revocations.ListHash, g.now + g.tuning.Election}
	}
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

// upToDate reports whether this replica's list is recent enough to serve clients by.
// The replica must have executed as far as its own seat. In the log, that seat comes after every
// revocation that was committed before the process started.
func (g *revocationGuard) upToDate() bool {
	return g.applied() >= g.seatedAt && !g.lag.overdue(&g.machineState, g.now)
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
	serving := r.revocations.servingList
	confirmed := r.now < serving.expires && serving.hash == list.Hash()
	if !confirmed && !r.fitToServe() {
		return statemachine.Revocations{}, ErrNotReady
	}
	return list, nil
}

// LoggedRevocations returns the newest list in this replica's log, committed or not. It is for a
// cluster that has no primary, where the best log holds every revocation but may not show that the
// latest has committed. It returns [ErrNotReady] while the replica is replaying its log, or is
// reading the part of the log that it cannot execute.
func (r *Replica) LoggedRevocations() (statemachine.Revocations, error) {
	if r.executor.Replaying() {
		return statemachine.Revocations{}, ErrNotReady
	}
	settings, known := r.executor.SettingsAtHead()
	if !known {
		return statemachine.Revocations{}, ErrNotReady
	}
	return settings.Revoked, nil
}

// loggedSettings returns the executed settings, with the changes in the entries that are in memory.
func (s *shared) loggedSettings() statemachine.Settings {
	return s.machineState.Settings.After(s.protocol.EntriesOfKind(vsr.KindSettings, s.applied()))
}

// Certificates tells a replica how a list of revocations bears on the replicas' certificates.
type Certificates interface {
	// Spared returns the replicas that are known to use a certificate which a list does not revoke.
	Spared(list statemachine.Revocations) vsr.SlotSet
	// Named returns the replicas for which one list has a later cutoff than another.
	Named(before, after statemachine.Revocations) vsr.SlotSet
	// PresentedBy returns the certificate with which a replica is connected, or nil unless there is exactly one.
	PresentedBy(slot vsr.Slot) []byte
	// Revokes reports whether a list revokes a certificate that PresentedBy has returned. It is true for nil.
	Revokes(list statemachine.Revocations, certificate []byte) bool
}

// revokedSlots returns the replicas that are not known to be spared by the newest list in the log.
func (s *shared) revokedSlots() vsr.SlotSet {
	if s.config.Certificates == nil {
		return 0
	}
	return vsr.FirstSlots(vsr.MaxSlots) &^ s.config.Certificates.Spared(s.loggedSettings().Revoked)
}

// A banList has the replicas whose certificates were revoked while this process voted, until each connects with a valid one.
// The primary gives them no seats, because a cold start would await them, and refuse their answers.
//
// The power may fail at any moment, so the primary vacates a seat before it proposes the revocation.
// Every disk that holds the revocation then shows that the vacancy has committed.
type banList struct {
	list  statemachine.Revocations // the latest that was executed
	slots vsr.SlotSet
	// ahead has the replicas whose revocation waits to be proposed. They stay banned until
	// aheadUntil, so that a request which waited too long finds their seats still vacant when it is repeated.
	// A primary that finds itself there hands over, and avoids being elected again.
	ahead      vsr.SlotSet
	aheadUntil time.Duration
}

// banAhead is for how many election timeouts a ban awaits its revocation. It outlasts an election and a client's retry.
const banAhead = 5

func (g *revocationGuard) tickBans() {
	certificates, list, bans := g.config.Certificates, g.machineState.Settings.Revoked, &g.bans
	if certificates == nil {
		return
	}
	// A replica that is catching up executes old revocations, of slots that may only be out of its reach.
	if list != bans.list && g.state.Voter && g.applied() > g.seatedAt {
		named := certificates.Named(bans.list, list)
		bans.slots |= named
		bans.ahead &^= named
	}
	bans.list = list
	bans.slots &= g.state.Membership.Slots()
	if bans.slots != 0 {
		bans.slots &= g.mayBeRevoked()
	}
	if bans.ahead != 0 && g.now >= bans.aheadUntil && g.loggedSettings().Revoked == list {
		bans.ahead = 0
	}
	g.protocol.SetBanned(bans.slots | bans.ahead)
}

// unseatRevoked bans the replicas that a change of settings would cut off, and reports whether they are known to have no seats.
func (g *revocationGuard) unseatRevoked(body []byte) bool {
	named, spared := g.effectOnReplicas(body)
	cutOff := named &^ spared
	if cutOff == 0 {
		return true
	}
	g.bans.ahead |= cutOff
	g.bans.aheadUntil = g.now + banAhead*g.health.ElectionTimeout(g.now, &g.state)
	if cutOff.Has(g.config.Slot) {
		g.protocol.HandOver(g.health.BestSuccessor(g.now), "its certificate is being revoked")
		return false
	}
	g.tickBans()
	state := g.protocol.State()
	return state.Roster.Seated()&cutOff == 0 && len(g.protocol.EntriesOfKind(vsr.KindSeat, state.Commit.Index)) == 0
}

// mayBeRevoked returns the replicas that the list in force names, and that are not known to use a certificate which it spares.
func (s *shared) mayBeRevoked() vsr.SlotSet {
	if s.config.Certificates == nil {
		return 0
	}
	list := s.machineState.Settings.Revoked
	return s.config.Certificates.Named(statemachine.Revocations{}, list) &^ s.config.Certificates.Spared(list)
}

// revokesQuorum reports whether a change of settings revokes a member that this primary cannot do without.
// It relies only on the members that have answered since a given time.
//
// A member that an earlier change revoked may have answered a moment ago. So the members that
// remain are judged by their certificates, against the whole new list.
func (g *revocationGuard) revokesQuorum(body []byte, since time.Duration) bool {
	named, spared := g.effectOnReplicas(body)
	named &= g.state.Membership.Counted()
	return named != 0 && !g.protocol.QuorumAmong(spared&^named, since)
}

// effectOnReplicas returns the replicas that a change of settings newly names, and those that its whole list is known to spare.
func (g *revocationGuard) effectOnReplicas(body []byte) (named, spared vsr.SlotSet) {
	next, err := statemachine.DecodeSettings(body)
	current := g.loggedSettings()
	if g.config.Certificates == nil || err != nil || next.Version != current.Version+1 {
		return 0, 0 // a change that does not build on the latest settings has no effect
	}
	return g.config.Certificates.Named(current.Revoked, next.Revoked), g.config.Certificates.Spared(next.Revoked)
}
