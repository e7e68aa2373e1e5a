package rebuild

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

const (
	// leaseTimeouts is how long a lease lasts after its last renewal, in timeouts. That is long
	// enough for the lease's holder to restart.
	leaseTimeouts = 40
	// segmentLeaseTimeouts is for how long a new lease keeps all its checkpoint's segments, in timeouts.
	// A receiver needs four round trips to fetch one: a poll, the manifest, the table and the chunks.
	segmentLeaseTimeouts = 8
)

// A lease is the one checkpoint that a [Donor] keeps for its receivers. It always keeps the checkpoint's state.
// It keeps the segments that receivers say they lack, but only while the disk has room to spare.
//
// The store keeps a lease across a restart. The new process offers that checkpoint to nobody
// until a receiver names it, and gives it up if none does in time, or if the disk is tight.
type lease struct {
	checkpoint storage.Checkpoint // or noCheckpoint
	segments   int                // as last given to the store
	newUntil   time.Duration      // until then every segment is kept, since no receiver knows yet which it lacks
	lacksRoom  bool               // the disk's room has run out, so no segments are kept for the rest of this lease
}

// renewLease handles the checkpoint that a receiver's poll asks the donor to keep.
//
// If that checkpoint has already gone, the donor leases its newest instead. If the same or a
// later checkpoint is already leased, the receiver shares that lease. If an earlier checkpoint is
// leased to another receiver, this receiver gets no lease until the other has finished or is idle.
// It can copy without a lease meanwhile, or from other donors.
func (d *Donor) renewLease(from vsr.Slot, m inventoryRequest) {
	receiver, wanted := &d.receivers[from], m.Lease
	if wanted == noCheckpoint || wanted.Base.Index > d.lease.checkpoint.Base.Index {
		receiver.leaseUntil = 0
		if wanted != noCheckpoint {
			d.evictIdleHolders()
		}
		d.updateLease()
		if wanted == noCheckpoint || d.lease.checkpoint != noCheckpoint || !d.beginLease(wanted) {
			return
		}
		receiver.busyAt = d.now
	}
	receiver.leaseUntil = d.now + leaseTimeouts*d.config.Timeout
	receiver.lackedSegments = 0
	if wanted == d.lease.checkpoint {
		receiver.lackedSegments = m.LackedSegments
	}
}

// evictIdleHolders takes the lease from receivers that have long fetched nothing from this donor.
// A receiver whose disk has hung still polls, and would otherwise renew the lease for ever.
func (d *Donor) evictIdleHolders() {
	for slot := range d.receivers {
		if holder := &d.receivers[slot]; d.now-holder.busyAt > leaseTimeouts*d.config.Timeout {
			holder.leaseUntil = 0
		}
	}
}

// beginLease leases the wanted checkpoint, or failing that a later one. It returns false if there is neither.
func (d *Donor) beginLease(wanted storage.Checkpoint) bool {
	l := lease{checkpoint: wanted, segments: storage.AllSegments, newUntil: d.now + segmentLeaseTimeouts*d.config.Timeout}
	if !d.store.Lend(wanted, l.segments) {
		l.checkpoint = d.local.Store.Checkpoint
		if l.checkpoint.Base.Index <= wanted.Base.Index || !d.store.Lend(l.checkpoint, l.segments) {
			return false
		}
	}
	d.lease = l
	return true
}

// updateLease gives up whatever no receiver needs any more, or the disk has no room for.
func (d *Donor) updateLease() {
	l := &d.lease
	if l.checkpoint == noCheckpoint {
		if d.mayHaveInherited && (d.now-d.startedAt > leaseTimeouts*d.config.Timeout || d.local.DiskTight) {
			d.endLease()
		}
		return
	}
	if !slices.ContainsFunc(d.receivers[:], func(r receiverState) bool { return d.now < r.leaseUntil }) {
		d.endLease()
		return
	}
	segments := 0
	for _, r := range d.receivers {
		if d.now < r.leaseUntil {
			segments = max(segments, r.lackedSegments)
		}
	}
	l.lacksRoom = l.lacksRoom || segments > 0 && d.local.DiskTight
	switch {
	case d.now < l.newUntil && !d.local.DiskShort:
		segments = storage.AllSegments
	case l.lacksRoom:
		segments = 0
	}
	if segments != l.segments {
		l.segments = segments
		d.store.Lend(l.checkpoint, segments)
	}
}

func (d *Donor) endLease() {
	d.store.Lend(noCheckpoint, 0)
	d.lease, d.mayHaveInherited = lease{}, false
}
