package replica

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A peerTable is this replica's service discovery: it says which other replicas to talk to, and
// where they are. It holds only hints. Whose word counts is decided by the roster alone.
//
// It has three sources: the cluster file, the roster, and the directory in the settings. A replica
// that is behind may need to reach replicas that joined while it was away, before it can catch up.
// So peers put their directory in their beacons to it.
type peerTable struct {
	fileSlots vsr.SlotSet // the slots that the cluster file lists
	fileSites vsr.Sites

	heard   statemachine.Directory // the latest from a peer's beacon
	heardAt vsr.Index              // the last entry that the peer had executed

	directory statemachine.Directory // the later of heard and this replica's own
	slots     vsr.SlotSet            // the other replicas to talk to
	sites     vsr.Sites              // this replica's included
}

// update works out the table anew, and returns the slots that the hints alone name.
func (t *peerTable) update(self vsr.Slot, membership vsr.Membership) (hinted vsr.SlotSet) {
	hinted, t.sites = t.fileSlots, t.fileSites
	for slot, location := range t.directory.Locations() {
		switch {
		case location.Removed:
			hinted &^= vsr.SetOf(vsr.Slot(slot))
		case location != statemachine.Location{}:
			hinted |= vsr.SetOf(vsr.Slot(slot))
			t.sites[slot] = location.Site
		}
	}
	t.slots = (membership.Slots() | hinted) &^ vsr.SetOf(self)
	return hinted
}

// onBeacon takes in a peer's directory, if the beacon has one.
func (t *peerTable) onBeacon(m *health.Beacon) {
	if m.Directory == "" || m.Applied <= t.heardAt {
		return
	}
	if directory, err := statemachine.DecodeDirectory(m.Directory); err == nil {
		t.heard, t.heardAt = directory, m.Applied
	}
}

// directoryFor returns the [health.Beacon.Directory] to send to a peer.
func (r *Replica) directoryFor(slot vsr.Slot) string {
	peer, settings := r.health.Peer(slot), &r.machineState.Settings
	if peer.Revocations.SettingsVersion == settings.Version {
		return ""
	}
	return settings.Directory.Encoded()
}

// founding returns the membership that the cluster file lists.
func (c *Config) founding() vsr.Membership {
	listed := vsr.FirstSlots(len(c.Sites)) &^ c.Unlisted
	return vsr.Membership{Members: listed &^ c.Standbys, Standbys: listed & c.Standbys}
}

func (c *Config) checkSlots() error {
	m := c.founding()
	if n := m.Members.Len(); n != 3 && n != 5 && n != 7 || len(c.Sites) > vsr.MaxSlots || !m.Slots().Has(c.Slot) {
		return fmt.Errorf("slot %d, with members %v and standbys %v: a cluster has 3, 5 or 7 members, in slots below %d",
			c.Slot, m.Members, m.Standbys, vsr.MaxSlots)
	}
	return nil
}

// SetClusterFile tells the replica which slots the cluster file lists now, and their sites by slot.
func (r *Replica) SetClusterFile(slots vsr.SlotSet, sites []string) {
	r.peers.fileSlots, r.peers.fileSites = slots, vsr.Sites{}
	copy(r.peers.fileSites[:], sites)
	r.followMembership()
}

// tickPeers follows a change of the directory.
func (r *Replica) tickPeers() {
	directory := r.machineState.Settings.Directory
	if r.peers.heardAt > r.applied() {
		directory = r.peers.heard
	}
	if directory != r.peers.directory {
		r.peers.directory = directory
		r.followMembership()
	}
}

// followMembership tells every part of the replica who its peers are, and which of them count.
func (r *Replica) followMembership() {
	membership, self := r.state.Membership, r.config.Slot
	hinted := r.peers.update(self, membership)

	r.protocol.SetHints(hinted, r.peers.sites)
	r.clock.SetMembership(membership)
	r.health.SetMembership(membership, r.peers.sites[:])
	r.agent.SetPeers(r.peers.slots, r.peers.sites[:])
	earlier := membership.Members & vsr.FirstSlots(int(self))
	r.ioBudget.SetPlace(earlier.Len(), membership.Members.Len())
}

// Peers returns the other replicas that this replica talks to, and the latest directory that it knows.
func (r *Replica) Peers() (vsr.SlotSet, statemachine.Directory) {
	return r.peers.slots, r.peers.directory
}

// standby reports whether this replica is no member, as far as its log shows.
func (s *shared) standby() bool { return !s.state.Membership.Members.Has(s.config.Slot) }

// A Layout is the cluster's membership, with the settings that say where its replicas are.
type Layout struct {
	Roster   vsr.Roster // the latest that is committed
	Settings statemachine.Settings
	Sites    vsr.Sites // from the settings, or else from this replica's cluster file
}

// ReadLayout calls done with a layout that includes every change committed before the call.
func (r *Replica) ReadLayout(done func(Layout, error)) {
	r.Read(Query{}, func(_ Answer, err error) {
		state := r.machine.State()
		table := peerTable{fileSites: r.peers.fileSites, directory: state.Settings.Directory}
		table.update(r.config.Slot, vsr.Membership{})
		done(Layout{Roster: state.Applied.Roster, Settings: state.Settings, Sites: table.sites}, err)
	})
}

// ChangeMembership is [vsr.Replica.ChangeMembership], on a replica that is ready.
func (r *Replica) ChangeMembership(change vsr.Change, done func(error)) {
	if !r.Ready() {
		done(ErrNotReady)
		return
	}
	r.readClock()
	r.protocol.ChangeMembership(change, done)
}
