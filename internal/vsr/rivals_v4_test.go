package vsr

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// startOf returns the start of an era that directly follows another.
func startOf(era, after Era) EraStart {
	return newEraStart(Point{Index: Index(after + 1), View: after.Start()}, Point{View: era.Start()})
}

// A rebuilt replica gets the whole list from each peer. When each start was compared with every other, that
// held up its loop for 45 s. It now takes a small fraction of a second.
func TestTheLongestListsOfErasDoNotHoldUpARebuiltReplica(t *testing.T) {
	const limit = 20 * time.Second
	var starts []EraStart
	for era := range Era(MaxOlderEras) {
		starts = append(starts, startOf(era+1, era))
	}
	commit := Point{Index: 2 * MaxOlderEras, View: Era(MaxOlderEras).Start()}
	report := Report{Commit: commit, Head: commit, History: true, OlderEras: packEras(starts)}
	r := New(Config{Founding: Membership{Members: FirstSlots(5)}, Rand: rand.New(rand.NewPCG(1, 1))}, Disk{Base: Base{Point: commit}}, 0)
	began := time.Now()
	for slot := range r.others {
		r.noteLineage(Sender{Slot: slot}, report)
		r.compareEraStarts(peerReport{Report: report})
	}
	if took := time.Since(began); took > limit {
		t.Errorf("four reports took %v", took)
	}
	if known := r.knownEras().Starts; known != len(starts) || r.branches.shunned != 0 {
		t.Errorf("the replica knows %d starts, and shuns %v", known, r.branches.shunned)
	}
}

// The lists have gaps, repeats and contradictions, as damage or a fork may leave them.
func TestListsOfErasCompareAsTheirStartsDoOneByOne(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	commit := Point{Index: 100, View: Era(20).Start()}
	draw := func() eraPath {
		starts := make([]EraStart, rng.IntN(7))
		for i := range starts {
			era := Era(3 + rng.IntN(10))
			starts[i] = startOf(era, era-1-Era(rng.IntN(7)/5*(1+rng.IntN(2))))
		}
		return eraPathOf(LogID{}, commit, commit, EraStarts{}, starts...)
	}
	for range 10_000 {
		own, other := draw(), draw()
		want := slices.ContainsFunc(other.starts, func(theirs EraStart) bool {
			return own.skips(theirs.Era) || slices.ContainsFunc(own.starts, theirs.conflicts)
		})
		if got := own.lacksEraOf(other); got != want {
			t.Fatalf("%v lacks an era of %v: got %t", own.starts, other.starts, got)
		}
	}
}
