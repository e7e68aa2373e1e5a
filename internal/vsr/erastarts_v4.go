package vsr

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// A disk that returns from a lost branch may hold the only copy of some acknowledged writes. fork.go finds that out by
// comparing committed entries. This file covers the two cases in which there is nothing to compare:
//
//   - The disk does not show that its last entries had committed. They are handed to the host before they are dropped.
//   - The cluster has trimmed and expired everything up to the disk's last entry. So each replica remembers
//     where its eras began, and tells any replica that polls it.

// An EraStart says where the committed log entered an era.
type EraStart struct {
	Era Era
	// The index and the view of the last entry before the era.
	AfterIndex Index
	AfterView  View
	// Fingerprint has three bytes of the hash of the era's first entry, since two calls from one image may choose the
	// same era. Its lowest byte is a checksum: see intact. It is zero if an earlier build recorded the start.
	Fingerprint uint32
}

// newEraStart returns the start of the era that an entry begins.
func newEraStart(last, first Point) EraStart {
	s := EraStart{Era: first.View.Era(), AfterIndex: last.Index, AfterView: last.View, Fingerprint: binary.LittleEndian.Uint32(first.Hash[:])}
	s.Fingerprint ^= uint32(s.parity())
	return s
}

// parity returns the exclusive or of all the start's bytes.
func (s EraStart) parity() byte {
	sum := uint64(s.Era) ^ uint64(s.AfterIndex) ^ uint64(s.AfterView) ^ uint64(s.Fingerprint)
	for width := 32; width >= 8; width /= 2 {
		sum ^= sum >> width
	}
	return byte(sum)
}

// intact reports whether the start matches its checksum. A start stays in memory for years, and is stored and passed
// on from there. With a flipped bit it would make this log everyone's rival, so it then counts as missing.
func (s EraStart) intact() bool { return s.Fingerprint == 0 || s.parity() == 0 }

// EraStarts lists the latest starts of eras, newest first, and then zeros. Any of them may be missing.
type EraStarts [8]EraStart

// add inserts a start, and returns the oldest if the list has no room for it.
func (starts *EraStarts) add(start EraStart) (displaced EraStart) {
	_ = slices.DeleteFunc(starts[:], func(known EraStart) bool { return !known.intact() }) // zeroes the rest of the array
	if slices.ContainsFunc(starts[:], func(known EraStart) bool { return known.Era == start.Era }) {
		return EraStart{}
	}
	all := append(slices.Clone(starts[:]), start)
	slices.SortStableFunc(all, func(a, b EraStart) int { return cmp.Compare(b.Era, a.Era) })
	copy(starts[:], all)
	return all[len(starts)]
}

// conflicts reports whether two logs have begun the same era with different entries.
func (s EraStart) conflicts(other EraStart) bool {
	if s.Fingerprint == 0 || other.Fingerprint == 0 {
		s.Fingerprint = other.Fingerprint
	}
	return s.Era == other.Era && s != other
}

// excludes reports whether a committed entry is from before the era, and yet beyond the point at which the era began.
func (s EraStart) excludes(committed Point) bool {
	return committed.View.Era() < s.Era && (committed.Index > s.AfterIndex || committed.View > s.AfterView)
}

// fitsBefore reports whether the era can have begun in a log that is committed through a point. An unused
// element of a list does not fit, even with a flipped bit, which would otherwise exclude every recovering replica.
func (s EraStart) fitsBefore(committed Point) bool {
	return s.intact() && s.AfterView.Era() < s.Era && s.Era <= committed.View.Era() && 0 < s.AfterIndex && s.AfterIndex < committed.Index
}

// recordEraStarts notes each era that begins among the entries which are about to be committed.
func (r *Replica) recordEraStarts(through Index) {
	for i := r.log.committed.Index; i < through && r.usesEras(); i++ {
		if last, first := r.log.pointAt(i), r.log.at(i+1); i > 0 && first.View.Era() > last.View.Era() {
			r.hardState.addEraStarts(newEraStart(last, first.Point))
		}
	}
}

// compareEraStarts takes in a peer's list. It keeps the starts that this log has passed, perhaps by way of a
// checkpoint. Any other start may show that this log's committed entries are on a lost branch.
func (r *Replica) compareEraStarts(report peerReport) {
	own := r.log.committed.Point
	if report.Log != r.logID || report.Commit.View.Era() < r.donorEra() {
		return
	}
	var passed []EraStart
	for _, start := range slices.Concat(report.Eras[:], report.OlderEras.unpack()) {
		if !start.fitsBefore(report.Commit) {
			continue
		}
		if start.excludes(own) {
			r.probe("era began before this log's last commit")
			r.excludedFrom = start.Era
			r.Contradicted(report.from.Slot, fmt.Errorf("%w: a cold start went on from entry %d of view %d, and this disk's log is committed through %v",
				ErrReplaced, start.AfterIndex, start.AfterView, own))
		} else if start.Era <= own.View.Era() {
			passed = append(passed, start)
		}
	}
	r.hardState.addEraStarts(passed...)
}

// unprovenFrom returns the era after that of this log's last commit, if peers have gone on to later eras, and
// none of them remembers where the first of those began. Otherwise it returns zero.
func (r *Replica) unprovenFrom(own eraPath) Era {
	era := own.commit.View.Era()
	later := r.peersWhose(own.trailsByAnEra)
	leavesEra := func(s EraStart) bool { return s.AfterView.Era() <= era && era < s.Era }
	remembers := func(peer peerLineage) bool { return slices.ContainsFunc(peer.starts, leavesEra) }
	if !r.log.founded() || later == 0 || later&r.peersWhose(remembers) != 0 {
		return 0
	}
	r.probe("no peer remembers where this log's era ended")
	return era + 1
}
