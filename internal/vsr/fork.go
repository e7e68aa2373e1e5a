package vsr

import (
	"errors"
	"fmt"
)

// A committed entry is never replaced while the fault budget holds. But a short call can go on from an old
// image, and so lose committed entries. The log has then forked, and a replica that returns with those entries
// can never join the cluster's log. This file only detects that. The replica stops, and its host sets the disk's
// data aside, so to the protocol the outcome is a wipe of a disk that the cluster had already gone on without.

// ErrReplaced reports that this disk holds committed entries which the cluster's log lacks.
var ErrReplaced = errors.New("the cluster has lost writes that this disk holds as committed")

// contradicts reports whether the committed prefix and a point can't be parts of one log. It can compare
// hashes only in memory. Elsewhere it relies on the fact that views never fall along a log.
func (w *logTail) contradicts(p Point) bool {
	if p.Index > w.committed.Index {
		return false
	}
	if p.Index < w.start.Index {
		return p.View > w.start.View
	}
	return !w.has(p)
}

// stopIfPrimaryForked stops this replica if the primary has committed an entry that contradicts this
// replica's committed entries. An uncommitted entry proves nothing, since its roll call may yet fail.
func (r *Replica) stopIfPrimaryForked(m Prepare) (stopped bool) {
	committed := m.Previous
	for _, e := range m.Entries {
		if e.Index <= min(m.Commit, r.log.committed.Index) {
			committed = e.Point
		}
	}
	if committed.Index > m.Commit || !r.log.contradicts(committed) {
		return false
	}
	r.stopAsReplaced(committed)
	return true
}

// refuseForkedEntries reports whether some of a peer's committed entries are from another branch of the log.
// Either replica may be the one that the cluster has left behind. This replica gives way only if it has no
// vote, and the peer's branch has reached a later view.
func (r *Replica) refuseForkedEntries(entries []*Entry) (refused bool) {
	own, last := r.log.committed.Point, entries[len(entries)-1].Point
	for _, e := range entries {
		if r.log.contradicts(e.Point) || e.Index == own.Index+1 && e.Parent != own.Hash {
			if !r.voter && last.View > own.View {
				r.stopAsReplaced(e.Point)
			}
			return true
		}
	}
	return false
}

func (r *Replica) stopAsReplaced(theirs Point) {
	r.probe("replica finds its committed entries replaced")
	r.err = fmt.Errorf("%w: the cluster's entry %v contradicts this disk's log, which is committed through %v", ErrReplaced, theirs, r.log.committed.Point)
}
