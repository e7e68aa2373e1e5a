package health

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// keptSamples is how many of its own samples a replica keeps, to compare with a slower peer's.
// For checkpoints, that is over a day at the reference load.
const keptSamples = 4096

// A HashSample is a hash of the state after one entry. The zero value means no sample.
type HashSample struct {
	Index    vsr.Index
	Hash     uint64
	Position ledger.Position // the last operation that the hash covers
	// Branch is the log's last generation at the entry. The states of different branches may rightly differ.
	Branch uint64
}

// HashSamples are what a replica tells its peers about one series of hashes.
type HashSamples struct {
	Latest    HashSample
	Confirmed HashSample // the latest that another replica has computed too
}

// A Comparison checks a series of state hashes against the peers', as in modular redundancy.
// The zero value is ready to use.
//
// A sample is confirmed once two replicas have computed it. Two are enough, because replicas fail
// independently and copy only confirmed state, so no two hold the same wrong state. A replica is
// outvoted if its sample differs from a confirmed sample. If it differs only from a peer's
// unconfirmed sample, the two replicas are in dispute, and either may be wrong.
type Comparison struct {
	own       []HashSample // this replica's latest, oldest first
	confirmed HashSample   // this replica's latest that is confirmed
	peers     [vsr.MaxSlots]peerSamples
}

// peerSamples are one peer's part in a comparison.
type peerSamples struct {
	// waiting holds samples that this replica has yet to reach. Later samples don't replace
	// them, or a replica that is always a little behind would never compare any.
	waiting HashSamples
	// These are the entries at which the last samples compared were different, or zero.
	latestDiffers, confirmedDiffers vsr.Index
}

// Add takes in this replica's next samples, and ignores any that are not new.
func (c *Comparison) Add(samples ...HashSample) {
	for _, s := range samples {
		if s.Index > c.Latest().Index {
			c.own = append(c.own[max(0, len(c.own)-keptSamples+1):], s)
		}
	}
}

// AddConfirmed takes in a sample of this replica's that is known to be confirmed.
func (c *Comparison) AddConfirmed(s HashSample) {
	c.Add(s)
	if s.Index > c.confirmed.Index {
		c.confirmed = s
	}
}

// Latest returns this replica's latest sample.
func (c *Comparison) Latest() HashSample {
	if len(c.own) == 0 {
		return HashSample{}
	}
	return c.own[len(c.own)-1]
}

// Confirmed returns this replica's latest sample that a peer has computed too.
func (c *Comparison) Confirmed() HashSample { return c.confirmed }

// Samples returns what to send to peers.
func (c *Comparison) Samples() HashSamples {
	return HashSamples{Latest: c.Latest(), Confirmed: c.confirmed}
}

// Receive takes in a peer's samples. A peer that sends none has withdrawn its earlier samples.
func (c *Comparison) Receive(from vsr.Slot, s HashSamples) {
	p := &c.peers[from]
	if s == (HashSamples{}) {
		*p = peerSamples{}
	}
	p.waiting = HashSamples{Latest: cmp.Or(p.waiting.Latest, s.Latest), Confirmed: cmp.Or(p.waiting.Confirmed, s.Confirmed)}
}

// Compare checks every waiting sample that this replica has reached.
func (c *Comparison) Compare() {
	for slot := range c.peers {
		p := &c.peers[slot]
		c.check(&p.waiting.Latest, &p.latestDiffers)
		c.check(&p.waiting.Confirmed, &p.confirmedDiffers)
	}
}

func (c *Comparison) check(waiting *HashSample, differs *vsr.Index) {
	theirs := *waiting
	if theirs.Index == 0 || theirs.Index > c.Latest().Index {
		return
	}
	*waiting = HashSample{}
	switch own := c.at(theirs.Index); {
	case own == HashSample{} || own.Branch != theirs.Branch:
	case own == theirs:
		*differs = 0
		c.AddConfirmed(theirs)
	default:
		*differs = theirs.Index
	}
}

// at returns this replica's sample after an entry, or the zero sample if it keeps none.
func (c *Comparison) at(index vsr.Index) HashSample {
	i, found := slices.BinarySearchFunc(c.own, index, func(s HashSample, index vsr.Index) int { return cmp.Compare(s.Index, index) })
	if !found {
		return HashSample{}
	}
	return c.own[i]
}

// Answer returns this replica's sample at a lagging peer's latest, if the peer still needs that confirmed. Otherwise it returns
// the zero sample. [Comparison.Samples] would confirm nothing for that peer until it had made up all its lag.
func (c *Comparison) Answer(peer HashSamples) HashSample {
	if peer.Latest == peer.Confirmed || peer.Latest.Index >= c.confirmed.Index {
		return HashSample{}
	}
	return c.at(peer.Latest.Index)
}

// ReceiveAnswer takes in a peer's [Comparison.Answer].
func (c *Comparison) ReceiveAnswer(s HashSample) {
	if c.at(s.Index) == s {
		c.AddConfirmed(s)
	}
}

// An Agreement is what a comparison says of this replica's state. Greater values are worse.
type Agreement uint8

const (
	// Unchallenged means that no peer is known to differ.
	Unchallenged Agreement = iota
	// Split means that this state is confirmed, and so is a different state. That takes the
	// same error on two replicas, and no replica can tell which side is right.
	Split
	// Disputed means that a peer differs, and neither state is confirmed.
	Disputed
	// Outvoted means that a different state is confirmed, and this state is not.
	Outvoted
)

// Agreement returns the worst result of the comparisons with all peers.
func (c *Comparison) Agreement() (worst Agreement) {
	for _, p := range c.peers {
		switch {
		case p.confirmedDiffers > c.confirmed.Index:
			return Outvoted
		case p.latestDiffers > c.confirmed.Index:
			worst = max(worst, Disputed)
		case p.confirmedDiffers != 0:
			worst = max(worst, Split)
		}
	}
	return worst
}
