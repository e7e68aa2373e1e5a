package vsr

import (
	"errors"
	"fmt"
	"slices"
)

// A Version is a cluster version, as in etcd or CockroachDB. It says how entries are executed and
// stored. It is part of the roster, so every entry has the version that is in force at its place
// in the log. Only a [KindUpgrade] entry raises it. Zero is the version of the empty log.
//
// This file keeps one invariant: every incarnation that a roster seats supports that roster's
// version. A change of build makes a new incarnation, so the invariant needs only two checks:
// before the version rises, and before a seat is given. docs/protocol.md has the argument.
type Version uint32

// FirstVersion is the cluster version of the first release.
const FirstVersion Version = 1

// Version8 is the first cluster version after the frozen ones. journal/formats-of-version-8.md lists what it changes.
const Version8 Version = 8

// vacanciesNameDisks is the cluster version from which a vacant seat names its last disk.
const vacanciesNameDisks Version = 2

// Versions is the range of cluster versions at which one build can vote. A build replays the entries of any earlier version.
type Versions struct{ Oldest, Newest Version }

// Supports reports whether the build can run a log of this version.
func (s Versions) Supports(v Version) bool { return v == 0 || s.Oldest <= v && v <= s.Newest }

// ErrUnsupportedVersion reports a cluster or a directory that this build cannot run. The process
// must stop. It has stored nothing of that version, and has lost nothing.
var ErrUnsupportedVersion = errors.New("this build cannot run that cluster version")

// Check returns an [ErrUnsupportedVersion] for an operator, unless the build supports the version.
func (s Versions) Check(v Version) error {
	if s.Supports(v) {
		return nil
	}
	return fmt.Errorf("%w: it supports versions %d to %d, and has met version %d; start a build that supports version %[4]d, and keep this directory",
		ErrUnsupportedVersion, s.Oldest, s.Newest, v)
}

// stopIfUnsupported stops this process if a version is too new for it, and reports whether it has stopped.
func (r *Replica) stopIfUnsupported(v Version) bool {
	err := r.versions.Check(max(v, r.versions.Oldest))
	if err != nil {
		r.probe("build that is too old stops")
		r.err = err
	}
	return err != nil
}

// stopIfAnyUnsupported does the same for entries that are about to join the log. So a process
// never holds, acknowledges or executes an entry of a version that it does not support.
func (r *Replica) stopIfAnyUnsupported(entries []*Entry) bool {
	return slices.ContainsFunc(entries, func(e *Entry) bool { return e.Roster != nil && r.stopIfUnsupported(e.Roster.Version) })
}

// seatable reports whether a roll call may give a build a seat. It goes by the latest version in the
// log, committed or not, since the call's entry will come after that version's entry. A primary needs
// no such test: see [Replica.knowsRoster].
func (r *Replica) seatable(build Versions) bool { return build.Supports(r.log.latestRoster().Version) }

// unseatable returns the slots that have reported from a build which may not be given a seat.
func (r *Replica) unseatable(reports *peerReports) SlotSet {
	return reports.where(func(report peerReport) bool { return report.received() && !r.seatable(report.from.Versions) })
}

// foundingVersion returns the version at which to found a cluster. That is the newest version that
// every replica supports, unless the log already has a version.
func (r *Replica) foundingVersion(answers *peerReports) Version {
	if version := r.log.latestRoster().Version; version != 0 {
		return version
	}
	version := r.versions.Newest
	for slot := range answers.where(peerReport.received).All {
		version = min(version, answers[slot].from.Versions.Newest)
	}
	return version
}

// checkUpgrade returns why this primary must not raise the cluster version now, or the zero Refusal.
func (r *Replica) checkUpgrade(c Change, answering SlotSet) Refusal {
	roster := r.log.roster()
	if c.Version != roster.Version+1 {
		return Refusal{Reason: NotNextVersion}
	}
	// A process may be running an old build without a seat, because it is restarting or rebuilding.
	runsOldBuild := func(slot Slot) bool {
		if slot == r.slot {
			return !r.versions.Supports(c.Version)
		}
		f := &r.lead.followers[slot]
		return f.versions != Versions{} && !r.silent(f) && !f.versions.Supports(c.Version)
	}
	// Only the word of the seated incarnation itself shows what that incarnation supports.
	hasAgreed := func(slot Slot) bool {
		from := r.ackOf(slot).from
		return roster.counts(from.voterID()) && from.Versions.Supports(c.Version)
	}
	if old := roster.Slots().Where(runsOldBuild); old != 0 {
		return Refusal{OldBuild, old}
	}
	if unknown := roster.Seated() &^ roster.Seated().Where(hasAgreed); unknown != 0 {
		return Refusal{UnknownBuild, unknown}
	}
	// No safety rests on this last check. But an absent replica may come back with an old build.
	if absent := roster.Slots() &^ answering; absent != 0 && !c.AllowAbsent {
		return Refusal{NotVoting, absent}
	}
	return Refusal{}
}

// appendUpgrade appends an upgrade that checkUpgrade has allowed.
func (r *Replica) appendUpgrade(to Version) {
	r.probe("cluster version rises")
	roster := r.log.roster()
	roster.Version = to
	r.append(Entry{Kind: KindUpgrade, Roster: &roster})
}
