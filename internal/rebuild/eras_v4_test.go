package rebuild

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestARebuildEndsAlthoughOnlyUncheckedDonorsCanHelp(t *testing.T) {
	w := newWorld(t, 1, usual, 50)
	for _, donor := range w.nodes {
		donor.unchecked = true
	}
	n := w.nodes[3]
	n.hasPrimary = true
	n.wipe()
	w.runFor(4 * time.Second)
	n.receivedAtMost(0)
	n.rejoin(7 * time.Second)
}

func TestOnlyAnIntactColdStartOfTheSameLogShowsAFork(t *testing.T) {
	log := vsr.LogID{1}
	flipped := newColdStart(log, 10, 90)
	flipped.Time ^= 1 << 20
	for name, c := range map[string]struct {
		theirs coldStart
		fork   bool
	}{
		"none":                     {coldStart{}, false},
		"before the last commit":   {newColdStart(log, 19, 99), false},
		"the last commit itself":   {newColdStart(log, 20, 100), false},
		"after the last commit":    {newColdStart(log, 21, 101), false},
		"in place of that commit":  {newColdStart(log, 20, 101), true},
		"in place of earlier ones": {newColdStart(log, 10, 101), true},
		"of another log":           {newColdStart(vsr.LogID{2}, 10, 101), false},
		"with a flipped bit":       {flipped, false},
	} {
		if _, err := receiverToldOf(log, 5, c.theirs, c.theirs, c.theirs).checkColdStarts(); (err != nil) != c.fork {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

// receiverToldOf returns a Receiver that has committed entry 20 at time 100. Each of its donors names one cold start.
func receiverToldOf(log vsr.LogID, members int, theirs ...coldStart) *Receiver {
	r := &Receiver{local: Local{Log: log, Commit: 20, Eras: Eras{CommitTime: 100}}, peers: &peerSet{}}
	r.copy.target.Base.Index = 30
	for slot, c := range theirs {
		m := inventory{Checkpoint: r.copy.target, Membership: vsr.Membership{Members: vsr.FirstSlots(members)}, ColdStart: c}
		r.peers.all = append(r.peers.all, &peer{slot: vsr.Slot(slot), inventory: m})
	}
	return r
}

func TestOnlyAColdStartThatMoreThanFPeersRememberShowsAFork(t *testing.T) {
	log := vsr.LogID{1}
	a, b := newColdStart(log, 10, 101), newColdStart(log, 10, 102)
	for name, c := range map[string]struct {
		members int
		theirs  []coldStart
		fork    bool
	}{
		"the only member":   {1, []coldStart{a}, false},
		"one of three":      {3, []coldStart{a, {}}, false},
		"two of three":      {3, []coldStart{a, a}, true},
		"two of five":       {5, []coldStart{a, a, {}, {}}, false},
		"different records": {5, []coldStart{a, a, b, b}, false},
		"three of five":     {5, []coldStart{b, a, a, a}, true},
	} {
		if claimed, err := receiverToldOf(log, c.members, c.theirs...).checkColdStarts(); !claimed || (err != nil) != c.fork {
			t.Errorf("%s: claimed is %v, and the error is %v", name, claimed, err)
		}
	}
}

// Otherwise the replica would go on to install the checkpoint of the last peer.
func TestAnExcludedPeerStillConfirmsAColdStart(t *testing.T) {
	log := vsr.LogID{1}
	c := newColdStart(log, 10, 101)
	r := receiverToldOf(log, 5, c, c, c)
	for _, p := range r.peers.all[:2] {
		r.peers.exclude(0, p)
	}
	if _, err := r.checkColdStarts(); err == nil {
		t.Error("the last donor's checkpoint is accepted")
	}
}

func TestATornListOfColdStartsKeepsItsWholeRecords(t *testing.T) {
	list := ColdStarts{newColdStart(vsr.LogID{1}, 10, 100), newColdStart(vsr.LogID{1}, 20, 200)}
	stored := list.Encode()
	for size := range len(stored) + 1 {
		if got, want := DecodeColdStarts(stored[:size]), list[:2*size/len(stored)]; !slices.Equal(got, want) {
			t.Errorf("%d bytes hold %v, want %v", size, got, want)
		}
	}
}
