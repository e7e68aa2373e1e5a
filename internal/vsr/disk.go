package vsr

// A HardState is what a replica stores beside its log.
type HardState struct {
	// View is the highest view that the replica has entered. It never falls.
	View View
	// History says that this disk has been seated since it was last blank.
	History bool
}

// A Write is a change that the replica needs made durable. Its parts take
// effect in the order of its fields, and a crash may keep any prefix of them.
type Write struct {
	HardState HardState
	// Reset, if set, discards the log, which goes on after this point. A durable
	// checkpoint already covers everything up to it.
	Reset *Point
	// Entries are consecutive. If the log already holds the first one's index, it
	// replaces that entry and all later ones, atomically across a crash.
	Entries []*Entry
}

// A Disk is what a starting process finds. The zero Disk is a blank one.
type Disk struct {
	HardState
	Base Base     // the prefix that the log itself shows to be committed
	Tail []*Entry // the entries after it
}

// Head returns the end of the log.
func (d *Disk) Head() Point { return d.pointAt(len(d.Tail)) }

func (d *Disk) pointAt(length int) Point {
	if length == 0 {
		return d.Base.Point
	}
	return d.Tail[length-1].Point
}

// Replay adds the next entry that was written, as [Write] describes, and keeps
// only the uncommitted tail in memory. It reports false, and changes nothing, if
// the entry does not join the log.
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
