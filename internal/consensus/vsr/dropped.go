package vsr

import "github.com/ledgerlog/ledgerlog/internal/consensus/lineage"

// A disk does not show whether its last entries had committed. Within one generation, an entry that is replaced
// never had. But a cold start from old disks may have gone on without acknowledged writes. So a replica that drops
// operations for the sake of another generation first hands them to the host, which keeps them for an operator.

// merge is [logTail.merge] for entries from a peer in a given generation.
func (r *Replica) merge(entries []*Entry, generation lineage.Generation) bool {
	crosses := generation != r.log.generations.Last()
	joined := r.log.merge(entries)
	r.dropped = append(r.dropped, r.mayBeLost(r.log.dropped, crosses)...)
	r.log.dropped = nil
	return joined
}

// DroppedBy returns the entries that the host must keep before it installs a checkpoint, like [Write.Dropped].
func (r *Replica) DroppedBy(base Base) []*Entry {
	if base.Index <= r.log.committed.Index || r.log.has(base.Point) {
		return nil
	}
	tail := r.log.entries[r.log.committed.Index-r.log.start.Index:]
	for len(tail) > 0 && base.Generations.Holds(r.log.standingAt(tail[0].Point)) {
		tail = tail[1:]
	}
	return r.mayBeLost(tail, r.kin.source.Generation != r.log.generations.Last())
}

// mayBeLost returns those of some dropped entries that a client may have been told of. crosses says that another
// generation replaces them.
func (r *Replica) mayBeLost(dropped []*Entry, crosses bool) (writes []*Entry) {
	for _, e := range dropped {
		if crosses && e.Kind.isWrite() {
			writes = append(writes, e)
		}
	}
	return writes
}
