package vsr

import "github.com/ledgerlog/ledgerlog/internal/consensus/lineage"

// A HardState is what a replica stores beside its log.
type HardState struct {
	// View is the highest view that the replica has entered. It never falls.
	View View
	// EverSeated says that this disk has been seated since it was last blank.
	EverSeated bool
	// Copied says that the disk's files are copies of another disk's, and that it has not been seated since.
	Copied bool
	// OriginalSeated says that a disk which is Copied would otherwise have history.
	OriginalSeated bool
	// Vouched says that a [Watermark] was being kept up to date for this disk.
	Vouched bool
	// DataLog is the log that the disk's files belong to, or zero if that is not yet known. 862f73da stores it as zero.
	DataLog LogID
	// Watermarked says that the replica's watermark has durably named DataLog. 862f73da stores it as false.
	Watermarked bool
	// Disk is the id under which the disk was first seated, or last vouched for.
	Disk DiskID
	// LastingID says that the disk's seats have the origin of Disk. An earlier build gave seats ids that it never stored.
	LastingID bool
	// NewDiskAt is the last committed entry, if any is known, that gave this slot to another disk than before.
	NewDiskAt Point
	// Standing is the latest commit on which the disk's entries and checkpoints rely. Its index may be out of date.
	Standing lineage.Standing
	// Hole is set while a damaged log may be mended. a5bef346 stores it as zero.
	Hole Hole
}

// HadHistory reports whether the disk has history, or is a copy of a disk that had. Only EverSeated counts in a roll call.
func (s HardState) HadHistory() bool { return s.EverSeated || s.OriginalSeated }

// A Write is a change that the host must make durable. Its parts take effect in the
// order of its fields, and a crash may keep any prefix of them.
type Write struct {
	// Dropped has entries that this write replaces, and that may be acknowledged writes which a cold start has lost.
	// The host keeps them for an operator.
	Dropped   []*Entry
	HardState HardState
	// Rewrite asks for the hard state to be stored even if it has not changed, to test the disk.
	Rewrite bool
	// Reset, if set, discards the whole log. The next entry follows this point. A durable
	// checkpoint already covers everything through the point.
	Reset *Point
	// Entries are consecutive. If the log already holds an entry at the first index,
	// the first of Entries replaces that entry and all later entries. A crash must
	// never leave the old entries dropped and the first new entry missing.
	Entries []*Entry
}

// A Disk is the durable state that a starting process finds. The zero Disk is blank.
type Disk struct {
	HardState
	Base Base     // the prefix that a checkpoint or a later entry's Commit shows to be committed
	Tail []*Entry // the entries after Base, which may or may not be committed

	// Unconfirmed is the log that the disk's data belongs to, if the host awaits [Replica.LogConfirmed].
	Unconfirmed LogID

	// WentBack says that the host has just taken the disk's history, because the disk's own files show that it has held more.
	WentBack bool

	// Watermark is what the other device holds. It is nil if the watermark is missing or damaged.
	Watermark *Watermark
}

// Head returns the end of the log.
func (d *Disk) Head() Point { return d.pointAt(len(d.Tail)) }

func (d *Disk) pointAt(length int) Point {
	if length == 0 {
		return d.Base.Point
	}
	return d.Tail[length-1].Point
}

// Replay adds the next entry that was written, as [Write] describes. Entries that the
// new entry shows to be committed move from Tail into Base, so memory stays bounded.
// Replay reports false, and changes nothing, if the entry does not join the log.
func (d *Disk) Replay(e *Entry) bool {
	if e.Index <= d.Base.Index || e.Index > d.Head().Index+1 {
		return false
	}
	keep := int(e.Index - d.Base.Index - 1)
	if !e.Follows(d.pointAt(keep)) {
		return false
	}
	d.Tail = append(d.Tail[:keep], e)
	for d.Base.Index < e.Commit {
		d.Base.Advance(d.Tail[0])
		d.Tail[0], d.Tail = nil, d.Tail[1:]
	}
	return true
}
