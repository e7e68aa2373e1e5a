package rebuild

import (
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// An Agent is a replica's entry point to this package. It routes ticks and messages to the
// replica's [Donor] and [Receiver], and passes to each the little that it needs to know about
// the other. Its methods must be called on the replica's loop, and never block.
type Agent struct {
	donor    *Donor
	receiver *Receiver
}

// New returns an idle Agent.
func New(config Config, host Host, store Store, log Log) *Agent {
	config = config.withDefaults()
	return &Agent{donor: newDonor(config, host, store, log), receiver: newReceiver(config, host, store)}
}

// Tick must be called every 10 ms.
func (a *Agent) Tick(now time.Duration, local Local) {
	a.update(now, local)
	a.donor.tick(a.CopyingAtSpeed())
	a.receiver.tick(a.donor.commitsSlow())
}

// A LaterVersionError says that a donor has offered a checkpoint of a version above [Local.Version].
type LaterVersionError struct{ Version vsr.Version }

func (e LaterVersionError) Error() string {
	return fmt.Sprintf("a donor offers a checkpoint of cluster version %d", e.Version)
}

// Receive handles a message from a peer's Agent, and may keep the payload. An error means only
// that the message has been ignored: it was invalid, or the error is a [LaterVersionError].
func (a *Agent) Receive(now time.Duration, local Local, sender vsr.Sender, payload []byte) error {
	from := sender.Slot
	m, err := decode(payload)
	if err != nil {
		return fmt.Errorf("rebuild message from slot %d: %w", from, err)
	}
	if offer, ok := m.(inventory); ok {
		if version := max(offer.Checkpoint.Base.Roster.Version, offer.Leased.Base.Roster.Version); version > local.Version {
			return LaterVersionError{version}
		}
	}
	p := a.receiver.peers.find(from)
	if p == nil {
		return nil // the sender has joined the cluster, and this replica has yet to hear of that
	}
	a.update(now, local)
	switch m := m.(type) {
	case inventoryRequest:
		a.donor.onPoll(from, m, a.Copying())
	case pieceRequest:
		a.donor.onPieceRequest(from, m)
	case logRequest:
		a.donor.onLogRequest(from, m)
	case listRequest:
		a.donor.onListRequest(from, m)
	default:
		a.receiver.onReply(p, sender, m)
	}
	return nil
}

// update gives both sides the time and the replica's condition, whichever side the event is for.
func (a *Agent) update(now time.Duration, local Local) {
	a.donor.update(now, local)
	a.receiver.update(now, local)
}

// SetPeers says which other slots make up the cluster now. sites must cover every slot.
func (a *Agent) SetPeers(slots vsr.SlotSet, sites []string) {
	a.receiver.peers.setSlots(a.receiver.config.Self, slots, sites)
}

// SetMaxRate changes Config.MaxRate, also for a copy that is under way.
func (a *Agent) SetMaxRate(bytesPerSecond int64) {
	bytesPerSecond = max(bytesPerSecond, 0)
	a.donor.config.MaxRate = bytesPerSecond
	a.receiver.scheduler.Limits.MaxRate = bytesPerSecond
}

// Copying reports whether this replica is copying a checkpoint or its segments.
func (a *Agent) Copying() bool { return a.receiver.copy.active() }

// AwaitsReplay reports whether the copy cannot end while [Local.RolledBack] is set.
func (a *Agent) AwaitsReplay() bool { return a.receiver.awaitsReplay() }

// CopyingAtSpeed reports whether this replica, or a peer, is copying at well above its minimum rate.
func (a *Agent) CopyingAtSpeed() bool { return a.donor.peerAtSpeed() || a.receiver.atSpeed() }

// KeepLogAfter returns the last entry that may be trimmed from the log without harm to a peer's copy.
func (a *Agent) KeepLogAfter() vsr.Index { return a.donor.keepLogAfter() }

// StoredBytes returns a low estimate of how much of the data ever requested will take no more
// disk space, because it is already on the disk or its request has timed out. The host reads
// it just before measuring the disk's free space, and passes it to [Agent.Allow] afterwards.
func (a *Agent) StoredBytes() int64 { return a.receiver.storedBytes() }

// Allow grants credit for disk space. Requests stop once their total exceeds storedBytes, an
// earlier result of [Agent.StoredBytes], by the room that the disk had at that time.
func (a *Agent) Allow(storedBytes, roomBytes int64) { a.receiver.credit.grant(storedBytes + roomBytes) }

// AllowEntries grants credit for pulled entries, in place of any earlier grant. Those beyond either limit stay staged.
func (a *Agent) AllowEntries(entries, bytes int64) {
	a.receiver.pull.creditEntries, a.receiver.pull.creditBytes = entries, bytes
}

// Progress describes the current rebuild, or gives the totals of the last.
func (a *Agent) Progress() status.Rebuild {
	report := a.receiver.report()
	report.BytesServed = a.donor.servedBytes
	report.CommitsSlow, report.TolerableLatency = a.donor.commitsSlow(), a.donor.latencyGuard.Limit()
	return report
}

// Close closes the Agent's files. No job may be running, or run later.
func (a *Agent) Close() { a.receiver.close() }
