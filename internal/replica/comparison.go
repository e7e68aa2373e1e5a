package replica

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// keptMarks is how many of its own marks a replica can still compare with a slower peer's.
const keptMarks = 256

// A Mark is a hash of the state at one entry. The zero Mark is none.
type Mark struct {
	Index vsr.Index
	Hash  uint64
}

// Marks are what a replica tells its peers about one series of hashes.
type Marks struct {
	Latest    Mark
	Confirmed Mark // the latest that another replica has computed too
}

// A comparison checks a series of state hashes against the peers', as in modular redundancy.
//
// A mark is confirmed once two replicas have computed it. Two are enough, because replicas fail
// independently and copy only confirmed state, so no two hold the same wrong state. A replica is
// outvoted if its mark differs from a confirmed one. If it only differs from a peer's unconfirmed
// mark, the two are in dispute, and either may be the wrong one.
type comparison struct {
	own       []Mark // the latest, oldest first
	confirmed Mark
	peers     [vsr.MaxSlots]peerMarks
}

// peerMarks are one peer's part in a comparison.
type peerMarks struct {
	// waiting holds marks that this replica has yet to reach. Later ones don't replace
	// them, or a replica that is always a little behind would never compare any.
	waiting Marks
	// These are the entries at which the last marks compared were different, or zero.
	latestDiffers, confirmedDiffers vsr.Index
}

// add takes in this replica's next marks, and ignores any that are not new.
func (c *comparison) add(marks ...Mark) {
	for _, m := range marks {
		if m.Index > c.latest().Index {
			c.own = append(c.own[max(0, len(c.own)-keptMarks+1):], m)
		}
	}
}

// addConfirmed takes in a mark of this replica's that is known to be confirmed.
func (c *comparison) addConfirmed(m Mark) {
	c.add(m)
	if m.Index > c.confirmed.Index {
		c.confirmed = m
	}
}

func (c *comparison) latest() Mark {
	if len(c.own) == 0 {
		return Mark{}
	}
	return c.own[len(c.own)-1]
}

func (c *comparison) marks() Marks { return Marks{Latest: c.latest(), Confirmed: c.confirmed} }

// hear takes in a peer's marks. A peer that sends none has withdrawn its earlier ones.
func (c *comparison) hear(slot vsr.Slot, m Marks) {
	p := &c.peers[slot]
	if m == (Marks{}) {
		*p = peerMarks{}
	}
	p.waiting = Marks{Latest: cmp.Or(p.waiting.Latest, m.Latest), Confirmed: cmp.Or(p.waiting.Confirmed, m.Confirmed)}
}

// compare checks every waiting mark that this replica has reached.
func (c *comparison) compare() {
	for slot := range c.peers {
		p := &c.peers[slot]
		c.check(&p.waiting.Latest, &p.latestDiffers)
		c.check(&p.waiting.Confirmed, &p.confirmedDiffers)
	}
}

func (c *comparison) check(waiting *Mark, differs *vsr.Index) {
	theirs := *waiting
	if theirs.Index == 0 || theirs.Index > c.latest().Index {
		return
	}
	*waiting = Mark{}
	i, found := slices.BinarySearchFunc(c.own, theirs.Index, func(m Mark, index vsr.Index) int { return cmp.Compare(m.Index, index) })
	switch {
	case !found:
	case c.own[i] == theirs:
		*differs = 0
		c.addConfirmed(theirs)
	default:
		*differs = theirs.Index
	}
}

// A standing is what a comparison says of this replica's state. Later ones are worse.
type standing uint8

const (
	unchallenged standing = iota
	// split means that its state is confirmed, and so is a different one. That takes the
	// same error on two replicas, and no replica can tell which side is right.
	split
	disputed
	outvoted
)

func (c *comparison) standing() (worst standing) {
	for _, p := range c.peers {
		switch {
		case p.confirmedDiffers > c.confirmed.Index:
			return outvoted
		case p.latestDiffers > c.confirmed.Index:
			worst = max(worst, disputed)
		case p.confirmedDiffers != 0:
			worst = max(worst, split)
		}
	}
	return worst
}
