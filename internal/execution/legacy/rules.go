// Package legacy has what only cluster versions 1 to 6 need. Those versions are frozen: a stored log may have
// entries of any of them, and every build must make the same receipts, state hashes and checkpoints of those entries.
// TestFrozenVersionsReplayBitForBit, in package statemachine, checks that. Only that package imports this one.
//
// Start with [Rules] and [Stages]. expiry_v4.go and upgrade_v4.go serve the versions up to 4, in which an id expired with its record.
package legacy

import "time"

// MaxIDLead is how far a client's clock is assumed to run ahead of the log's time, at most.
const MaxIDLead = 5 * time.Second

// Rules are what differs among the frozen versions. The zero value is the first version.
type Rules struct {
	// HashesAccounts says that the running hash takes in the hash of all accounts after each entry,
	// and that a manifest's appendix begins with that hash.
	HashesAccounts bool
	// HashesRecords says that the running hash takes in the bytes of every record, and the whole of every receipt.
	HashesRecords bool
	// MinGrace is the least time for which history is retained beyond the duplicate window's limit on age.
	MinGrace time.Duration
	// HoldsExpiry says that a change which lengthens retention sets an [ExpiryHold].
	HoldsExpiry bool
	// KeepsIDs says that expiry frees no id.
	KeepsIDs bool
	// Payments says that the log may have transactions, holds, amendments and cuts, and may name writers.
	Payments bool
	// Archives says that the log may have entries of [vsr.KindArchive].
	Archives bool
	// Deltas says that a checkpoint may store the balances incrementally.
	Deltas bool
	// MinThinningAge is the least age at which an expired segment is thinned. So no second closes sooner than [MaxIDLead] after it began.
	MinThinningAge time.Duration
	// RetainsYoungHistory says that no segment expires before it is MinThinningAge old, whatever the limits.
	RetainsYoungHistory bool
	// DatesThinning says that the state has the time of the last record that was thinned, and the seconds of the kept receipts.
	DatesThinning bool
	// RefusesClosedOpenings says that no account may be opened with an id of a closed second, which may be a payment's.
	RefusesClosedOpenings bool
	// CountsLegs says that the legs of holds count toward the next checkpoint and the pause between cuts, and that an entry makes no more cuts than are kept.
	CountsLegs bool
	// BoundsNets sets the field of that name in ledger.Context.
	BoundsNets bool
	// ExpiresResolvedHolds says that an overdue hold expires out of turn if a resolve names it.
	ExpiresResolvedHolds bool
	// AgesCuts says that the log's age ends the pause between cuts, if the log's time does not.
	AgesCuts bool
	// KeepsTimeline says that a manifest's appendix has the timeline of the settings, after the hash of the accounts.
	KeepsTimeline bool
	// KeepsPredecessors says that the settings list every earlier log, and not only the nearest.
	KeepsPredecessors bool
	// RemembersArchives says that the settings remember earlier archives, and that archived history expires only once a note in the log releases it.
	RemembersArchives bool
}

// Versions returns the rules of each frozen version, from the first on.
func Versions() []Rules {
	// Version 2 changes only the protocol: a vacant seat names its last disk.
	var first Rules
	third := first
	third.HashesAccounts = true
	third.MinGrace = time.Second // more than a round trip by satellite
	fourth := third
	fourth.HoldsExpiry = true
	fifth := third
	fifth.HashesRecords = true
	fifth.KeepsIDs = true
	fifth.Payments = true
	fifth.Archives = true
	fifth.Deltas = true
	fifth.MinThinningAge = 2 * MaxIDLead
	sixth := fifth
	sixth.RetainsYoungHistory = true
	sixth.DatesThinning = true
	sixth.RefusesClosedOpenings = true
	sixth.CountsLegs = true
	sixth.BoundsNets = true
	sixth.ExpiresResolvedHolds = true
	sixth.AgesCuts = true
	sixth.RemembersArchives = true
	sixth.KeepsTimeline, sixth.KeepsPredecessors = true, true
	return []Rules{first, first, third, fourth, fifth, sixth}
}
