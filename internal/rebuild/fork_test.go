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
		r := Receiver{
			local: Local{Log: log, Commit: 20, CommitTime: 100},
			peers: &peerSet{all: []*peer{{inventory: inventory{ColdStart: c.theirs}}}},
		}
		if err := r.checkColdStarts(); (err != nil) != c.fork {
			t.Errorf("%s: the error is %v", name, err)
		}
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
