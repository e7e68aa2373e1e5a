package vsr

import (
	"github.com/ledgerlog/ledgerlog/internal/lineage"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// Until cluster version 5, a log lists no generations, and a fork is found by eras and proofs. The files named
// for version 4 hold those rules, and this one connects them. From version 5 on they decide nothing. A replica
// only goes on reporting the starts of its eras, for a disk that returns from before the upgrade.

// coldStartBit is set in every generation but the one that the upgrade to version 5 opens.
const coldStartBit lineage.Generation = 1

// opensByUpgrade reports whether an entry is the upgrade to version 5.
func (e *Entry) opensByUpgrade() bool {
	return e.Kind == KindUpgrade && e.Roster.Version == generationsFrom
}

// sameColdStart reports whether two generations have the same voters. The upgrade keeps those of generation zero.
func sameColdStart(a, b lineage.Generation) bool { return a == b || (a|b)&coldStartBit == 0 }

// usesEras reports whether this disk's commits are from before version 5. A blank disk goes by the first peer that it relies on.
func (r *Replica) usesEras() bool {
	return r.log.committed.Roster.Version < generationsFrom && r.kin.taken.Generation == 0
}

// mayHideFork reports whether this log has commits that only eras and hashes can compare with a peer's, because
// generation zero lists none of its cold starts. Such a log takes no standing until it has reached the upgrade.
func (r *Replica) mayHideFork() bool { return r.usesEras() && r.log.committed.Index > 0 }

// haltIfUpgradedElsewhere stops a primary that lacks an upgrade on which some voter relies. That primary is deposed,
// or leads copies from before the upgrade, whose cold start no list shows.
func (r *Replica) haltIfUpgradedElsewhere(from Sender) {
	r.noteHalt(r.lead != nil && r.log.generations == "" && from.Log == r.logID && from.Voter && from.Standing.Generation != 0)
}

// eraMemory is what a replica has heard of its peers' eras.
type eraMemory struct {
	latestEras   map[LogID]Era // the latest era of each log in which a peer has reported a commit
	excludedFrom Era           // see EraState.ExcludedFrom
	branches     branches
	evidence     quorumEvidence
}

// An EraState is what the host needs to know of eras.
type EraState struct {
	// ErasEnded says that the log has reached version 5. The other fields are then zero.
	ErasEnded bool
	// MeetsGenerations says that this log may hide a fork, and is copying from a log of version 5.
	MeetsGenerations bool
	// OutnumbersUpgrade says that a quorum of the members have disks from before version 5, and that no later log is serving.
	// The upgrade may then have been made on copies.
	OutnumbersUpgrade bool
	// Unchecked says that the replica has no vote, and that no primary has been seen to hold all that it has committed.
	// Following the caller of a roll call is enough, since the caller has compared the answers, and a cold start must not wait.
	Unchecked bool
	// DonorEra is the era that a peer's log must have reached, for the host to fetch entries or a checkpoint from that peer.
	DonorEra Era
	// ExcludedFrom, if not zero, is an era that began without some of this log's committed entries.
	ExcludedFrom Era
	// Contradicted says that the primary's committed history lacks some of this replica's.
	Contradicted bool
	// ToCompare, if not zero, is the index of an entry that the host must fetch from the primary, for [Replica.Compare].
	ToCompare Index
	// UnprovenFrom, if not zero, is an era that may have done so, for all that any peer remembers.
	UnprovenFrom Era
	// Shunned has the peers from which the host must fetch no entries and no checkpoint, because the log has rival branches.
	Shunned SlotSet
	// Doubted has those of Shunned that may merely be far ahead on this replica's own branch.
	Doubted SlotSet
	// Disputing has the peers whose branch of the log keeps this replica's from going on, or may do so. It includes Shunned.
	Disputing SlotSet
}

func (r *Replica) eraState() EraState {
	if !r.usesEras() {
		return EraState{ErasEnded: true}
	}
	checked := r.voter || r.lead != nil || r.upstream.matched >= r.log.committed.Index || r.inRollCall() && r.inTouch()
	b := &r.branches
	return EraState{
		OutnumbersUpgrade: r.kin.source.Generation != 0 && r.outnumbersUpgrade(),
		MeetsGenerations:  r.mayHideFork() && r.kin.source.Generation != 0,
		Unchecked:         !checked, DonorEra: r.donorEra(), ExcludedFrom: r.excludedFrom, UnprovenFrom: b.unproven,
		Contradicted: r.upstream.contradiction.cause != nil, ToCompare: r.entryToCompare(),
		Shunned: b.shunned, Doubted: b.doubted, Disputing: b.shunned | b.withstands | b.objectors,
	}
}

func (r *Replica) outnumbersUpgrade() bool {
	serving := r.reported(func(peer *branchReport) bool { return peer.serving && peer.Standing.Generation != 0 })
	earlier := r.reported(func(peer *branchReport) bool { return peer.history && peer.List == "" })
	return r.hardState.EverSeated && serving == 0 && r.Membership().HasQuorum(earlier|SetOf(r.slot))
}

// openEras runs when the process starts.
func (r *Replica) openEras() {
	r.latestEras = map[LogID]Era{}
	// An era whose commit this disk does not show may yet be undone. Its start is recorded again if it commits.
	r.hardState.dropErasAfter(r.log.committed.View.Era())
	r.noteStored(r.Self(), r.report(0))
}

func (r *Replica) tickEras() {
	if r.usesEras() {
		r.tickBranches()
		r.tickSurvey()
	} else if r.latestEras != nil {
		r.eraMemory, r.upstream.contradiction = eraMemory{}, contradiction{}
	}
}

// noteEras takes in a report, whatever poll it answers. It reports whether the sender holds a rival branch.
func (r *Replica) noteEras(from Sender, m Report) (shunned bool) {
	if !r.usesEras() {
		return false
	}
	r.noteLineage(from, m)
	r.noteStored(from, m)
	r.noteSurveyAnswer(from, m)
	return r.branches.shunned.Has(from.Slot)
}

// compareEras takes in an answer to the present poll, both as it counts and as it was sent.
func (r *Replica) compareEras(report peerReport, sent Report) {
	if r.usesEras() {
		r.noteCommitted(report.from.Log, report.Commit.View)
		r.compareEraStarts(report)
		r.compareLength(report.from.Slot, sent)
	}
}

// erasRefuse takes in a Prepare, and reports whether its entries are of another branch.
func (r *Replica) erasRefuse(from Sender, m Prepare) bool {
	if !r.usesEras() {
		return false
	}
	refused := r.departed(r.branches.peers[from.Slot]) || r.refusesReplacement(m.Entries, m.Commit)
	r.compareWithPrimary(from, m)
	return refused
}

// erasRefusePull does the same for a donor's entries. A donor of the other branch may answer before it is shunned.
func (r *Replica) erasRefusePull(entries []*Entry) bool {
	last := entries[len(entries)-1].Point
	return r.usesEras() && (r.shunsDepartedPrimary() && last.View > r.log.head().View || r.refusesReplacement(entries, last.Index))
}

// checkErasOf returns [ErrReplaced] if there is proof that a checkpoint is of another branch.
func (r *Replica) checkErasOf(base Base) error {
	if r.usesEras() && r.departed(peerLineage{eraPath: eraPath{log: base.Roster.Log, commit: base.Point}, members: base.Roster.Members}) {
		return r.errDeparted()
	}
	return r.upstream.contradiction.cause
}

func (r *Replica) erasForbidResume(reports *peerReports) error {
	if doubted := r.branches.doubted; doubted != 0 {
		return cannotResume("replica %d may hold later writes, or another branch of the log; see `ledgerlog status` before you stop it", doubted.Ints()[0])
	}
	if r.seesRivalCluster(reports) || !r.outnumbersRivals(reports) {
		return errTwoBranches
	}
	return nil
}

// precedesEra reports whether a dropped entry is from before a view's era. The roll call that began the era may not have heard of the entry.
func (r *Replica) precedesEra(e *Entry, view View) bool {
	return r.usesEras() && e.Kind == KindOperations && e.View.Era() < view.Era()
}

// BranchTag returns a number that differs between the branches of a fork, as far as the log can tell.
func (b *Base) BranchTag() uint64 {
	if b.Generations == "" {
		return uint64(b.View.Era())
	}
	return uint64(b.Generations.Last())
}

func (m *Report) walkEras(c *wire.Codec) {
	c.Record(29, func() {
		for i := range m.Eras {
			c.Record(1+i, func() {
				wire.Number(c, 1, &m.Eras[i].Era)
				wire.Number(c, 2, &m.Eras[i].AfterIndex)
				m.Eras[i].AfterView.walk(c, 3)
				wire.Number(c, 4, &m.Eras[i].Fingerprint)
			})
		}
	})
	wire.String(c, 30, &m.OlderEras, MaxOlderEras*EraStartBytes)
}
