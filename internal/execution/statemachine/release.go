package statemachine

import (
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/legacy"
)

// Rules are what differs between cluster versions. Every entry is executed by the rules of the
// version at its place in the log, whichever build executes it. So all replicas hold the same
// bytes, also while they run different builds. docs/architecture.md says how to add a version.
type Rules struct {
	// A version after the frozen ones has the last frozen version's rules here.
	legacy.Rules

	// Decline, if set, may decline an operation, other than a transfer, that the ledger would apply. It returns the outcome.
	Decline func(*ledger.Op) ledger.Outcome
	// Appendix, if set, gives the bytes that end a checkpoint's manifest.
	Appendix func(vsr.Base) []byte
	// CheckpointKind is the kind of entry that asks for a checkpoint.
	CheckpointKind vsr.Kind
	// RefusesIDsInDoubt says that an id which the log may have forgotten does not run, that an entry may
	// begin with [ledger.Afters], and that the state has [thinnedDates].
	RefusesIDsInDoubt bool
	// StretchesThinning says that a thinning gets more time where the next regular checkpoint leaves room. See [thinningStretch].
	StretchesThinning bool
	// RepeatsReferences says that the record which ends a hold has the hold's reference.
	RepeatsReferences bool
	// MarksLastingCuts says that only an admin's cut evicts an admin's cut.
	MarksLastingCuts bool
	// DoubtsUnnotedDates says that a UUIDv7 proves itself new only if it is punctual, unless [thinnedDates] are complete.
	DoubtsUnnotedDates bool
	// SplitsPartyDates says that a party's thinned dates from a fast clock are kept apart from those of raw hashes. See [coverKind].
	SplitsPartyDates bool
	// Holds has the rules of holds that differ between versions 7 and 8.
	Holds ledger.HoldRules
	// OrdersGuardedDeclines is [ledger.Context.OrdersGuardedDeclines].
	OrdersGuardedDeclines bool
	// TermsOmitFronts says that the [Timeline] does not repeat the table of fronts, which decides no outcome.
	TermsOmitFronts bool

	// executor executes the version's entries, which begin with the upgrade to it.
	executor *executorKind
	// finish is the version's schedule, which ends each of those entries.
	finish func(s *replicatedState, e *groupEntry, checkpointed bool) (hash uint64)
}

// OldestLiveVersion is the oldest cluster version at which this build runs a cluster. It only replays the entries
// of earlier versions. Keep it at the newest version of the last release, so that a rolling upgrade works.
const OldestLiveVersion vsr.Version = 7

// A Release has the rules of every cluster version whose entries one build can execute.
type Release struct {
	Rules []Rules // of [vsr.FirstVersion], and of each later version
}

// ThisRelease returns the release that this program is.
func ThisRelease() *Release {
	var versions []Rules
	for _, rules := range legacy.Versions() {
		versions = append(versions, Rules{Rules: rules, CheckpointKind: vsr.KindCheckpoint, finish: (*replicatedState).finishFrozen, executor: frozen})
	}
	seventh := versions[len(versions)-1]
	seventh.RefusesIDsInDoubt, seventh.StretchesThinning, seventh.executor = true, true, planned
	seventh.RepeatsReferences = true
	seventh.MarksLastingCuts = true
	seventh.finish = (*replicatedState).finish
	eighth := seventh
	eighth.DoubtsUnnotedDates, eighth.SplitsPartyDates = true, true
	eighth.Holds = ledger.AllHoldRules()
	eighth.OrdersGuardedDeclines = true
	eighth.TermsOmitFronts = true
	return &Release{Rules: append(versions, seventh, eighth)}
}

// WithoutMinGrace returns the release with no lower limit on the grace. It is for the simulator,
// whose timeouts are scaled down, and whose whole duplicate window may be shorter than that limit.
func (r *Release) WithoutMinGrace() *Release {
	scaled := &Release{Rules: slices.Clone(r.Rules)}
	for i := range scaled.Rules {
		scaled.Rules[i].MinGrace, scaled.Rules[i].MinThinningAge = 0, 0
	}
	return scaled
}

// Versions returns the cluster versions at which the release runs a cluster.
func (r *Release) Versions() vsr.Versions {
	return vsr.Versions{Oldest: OldestLiveVersion, Newest: r.Stored().Newest}
}

// Stored returns the cluster versions whose entries and checkpoints the release reads.
func (r *Release) Stored() vsr.Versions {
	return vsr.Versions{Oldest: vsr.FirstVersion, Newest: vsr.Version(len(r.Rules))}
}

// At returns the rules of a stored version. The empty log goes by the oldest rules.
func (r *Release) At(version vsr.Version) *Rules { return &r.Rules[max(version, vsr.FirstVersion)-1] }

func versionAfter(e *vsr.Entry, before vsr.Version) vsr.Version {
	if e.Kind.SetsRoster() {
		return e.Roster.Version
	}
	return before
}

// firstExecutor returns the executor of the first entry, and how many entries in a row are that executor's, given the version before them.
// An upgrade is the new version's entry, since its checkpoint has the new form. The newest executor refuses a version that is too new.
func (r *Release) firstExecutor(entries []*vsr.Entry, version vsr.Version) (kind *executorKind, count int) {
	for i, e := range entries {
		version = versionAfter(e, version)
		own := r.At(min(version, r.Stored().Newest)).executor
		if i > 0 && own != kind {
			return kind, i
		}
		kind = own
	}
	return kind, len(entries)
}

// checkEntry returns the version after an entry, given the version before it. It returns an error
// if the release does not support that version, or the version has no entries of that kind.
func (r *Release) checkEntry(e *vsr.Entry, version vsr.Version) (vsr.Version, error) {
	version = versionAfter(e, version)
	if err := r.Stored().Check(version); err != nil {
		return version, err
	}
	common := e.Kind == vsr.KindOperations || e.Kind == vsr.KindSettings || e.Kind.BelongsToProtocol()
	versioned := e.Kind == r.At(version).CheckpointKind || e.Kind == vsr.KindArchive && r.At(version).Archives
	if !common && !versioned {
		return version, fmt.Errorf("cluster version %d has no %v entries", version, e.Kind)
	}
	return version, nil
}

// rules returns the rules that are in force after the last entry executed.
func (s *replicatedState) rules() *Rules { return s.release.At(s.applied.Roster.Version) }
