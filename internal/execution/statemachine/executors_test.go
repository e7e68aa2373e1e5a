package statemachine_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/randomlog"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// forEachSeventh runs a test on logs of version 7, of which some begin at an earlier version.
func forEachSeventh(t *testing.T, test func(t *testing.T, seed uint64, log []*vsr.Entry)) {
	t.Parallel()
	for seed := range uint64(12) {
		spec := randomlog.Spec{Seed: seed, First: 7, Last: 7, PerVersion: 300}
		if seed%4 == 3 {
			spec.First, spec.PerVersion = 4, 80
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed, randomlog.Draw(spec))
		})
	}
}

// withoutDoubt gives each operation of version 7 an "after" that proves its id new. The frozen executor has no ids in doubt.
func withoutDoubt(log []*vsr.Entry) (changed []*vsr.Entry) {
	var head vsr.Base
	for _, e := range log {
		body := e.Body
		if e.Kind == vsr.KindOperations && len(body) > 0 && head.Roster.Version >= 7 {
			body = append(ledger.Afters{{Count: math.MaxInt32, Since: math.MaxInt64}}.Encode(), body...)
		}
		next := vsr.Entry{Point: vsr.Point{Index: e.Index, View: e.View}, Parent: head.Hash, Kind: e.Kind, Time: e.Time, Age: e.Age, Roster: e.Roster}
		changed = append(changed, next.Seal(body))
		head.Advance(changed[len(changed)-1])
	}
	return changed
}

// Only the running hash differs. A manifest has the hashes of all segments and tables, and of the accounts in memory.
func TestBothExecutorsGiveTheSameReceiptsAndCheckpoints(t *testing.T) {
	withoutHash := func(m *checkpoint.Manifest) *checkpoint.Manifest {
		if m != nil {
			m.Hash = 0
		}
		return m
	}
	forEachSeventh(t, func(t *testing.T, _ uint64, log []*vsr.Entry) {
		log = withoutDoubt(log)
		want := must(randomlog.Replay(statemachine.WithTheFrozenExecutor(), statemachine.Options{}, log))
		for i, got := range must(randomlog.Replay(statemachine.ThisRelease(), statemachine.Options{}, log)) {
			if !slices.Equal(got.Receipts, want[i].Receipts) {
				t.Fatalf("entry %d has the receipts\n%v, want\n%v", got.Entry.Index, got.Receipts, want[i].Receipts)
			}
			if !reflect.DeepEqual(withoutHash(got.Manifest), withoutHash(want[i].Manifest)) {
				t.Fatalf("entry %d has the checkpoint\n%+v, want\n%+v", got.Entry.Index, got.Manifest, want[i].Manifest)
			}
		}
	})
}

// compareInGroups executes a log in calls of random sizes, after prefetching a random way ahead and then calling tamper.
// Every receipt and state hash must be that of executing entry by entry.
func compareInGroups(t *testing.T, seed uint64, log []*vsr.Entry, probe func(string), tamper func(*statemachine.Machine, *rand.Rand)) {
	want, rng := must(randomlog.Replay(statemachine.ThisRelease(), statemachine.Options{}, log)), rand.New(rand.NewPCG(seed, 7))
	m := must(statemachine.Open(memfs.New(), statemachine.Options{Probe: probe}))
	defer m.Close()
	for len(log) > 0 {
		if m.Storage().Index() != nil {
			m.QueuePrefetch(log[:min(rng.IntN(30), len(log))])
			must(0, m.Prefetch())
			tamper(m, rng)
		}
		done, receipts, err := m.Apply(log[:min(1+rng.IntN(12), len(log))], true)
		for i := range must(done, err) {
			if !slices.Equal(receipts[i], want[i].Receipts) || m.AppliedHashes()[i] != want[i].Hash {
				t.Fatalf("entry %d has the hash %x, want %x, and the receipts\n%v, want\n%v", log[i].Index, m.AppliedHashes()[i], want[i].Hash, receipts[i], want[i].Receipts)
			}
		}
		log, want = log[done:], want[done:]
		for state := m.State(); (done == 0 || rng.IntN(3) > 0) && (state.FlushDue || state.CompactDue); state = m.State() {
			must(0, errors.Join(m.Flush(), m.Compact()))
		}
	}
	must(0, m.State().Corruption)
}

func TestNeitherGroupsNorPrefetchesChangeAResult(t *testing.T) {
	forEachSeventh(t, func(t *testing.T, seed uint64, log []*vsr.Entry) {
		compareInGroups(t, seed, log, nil, func(*statemachine.Machine, *rand.Rand) {})
	})
}

func TestAFlippedBitInAWaitingPlanChangesNoResult(t *testing.T) {
	forEachSeventh(t, func(t *testing.T, seed uint64, log []*vsr.Entry) {
		found := 0
		compareInGroups(t, seed, log, func(name string) {
			if name == "store: a corrupt plan is made again" {
				found++
			}
		}, statemachine.FlipABitOfAPlan)
		if found < 5 {
			t.Errorf("only %d plans were found corrupt", found)
		}
	})
}
