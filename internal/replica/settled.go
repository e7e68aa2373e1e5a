package replica

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// An entry is settled once every member has stored and executed it. From then on, any member that has not forgotten
// gets past that entry from its own disk, so those members can commit a checkpoint without asking anybody for it.
// That is why a replica may vote before it has verified its settled entries, if a bookmark spares it their execution.

// A settler follows the settled entries by the members' beacons, and has the bookmarks record the latest.
type settler struct {
	*shared
	health    *health.Monitor
	candidate vsr.Base // a committed entry that is not known to be settled; zero at first
}

func (s *settler) tick() {
	if !s.everyMemberHas(s.candidate.Index) {
		return
	}
	if next := s.protocol.CommittedBase(); next.Point != s.candidate.Point {
		s.machine.SetSettled(s.candidate)
		s.candidate = next
	}
}

func (s *settler) everyMemberHas(index vsr.Index) bool {
	for slot := range s.state.Membership.Counted().All {
		peer := s.health.Peer(slot)
		if slot != s.config.Slot && min(peer.Replication.Done, peer.Applied) < index {
			return false
		}
	}
	return min(s.state.ReadableThrough, s.applied()) >= index
}

// settledAfter returns a settled entry after a checkpoint's, or zero. That is the earliest that a bookmark
// records, since the start may have to pass over the later bookmark.
func (d *dataDir) settledAfter(checkpointed vsr.Index) (settled vsr.Base, err error) {
	newestFirst, err := checkpoint.Bookmarks(d.config.FS, nil)
	for _, b := range newestFirst {
		if b.Settled.Index > checkpointed {
			settled = b.Settled
		}
	}
	return settled, err
}
