package vsr

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// extend returns a copy of a log with one more entry.
func extend(log []*Entry, e Entry, body ...[]byte) []*Entry {
	e.Index = Index(len(log) + 1)
	if len(log) > 0 {
		e.Parent = log[len(log)-1].Hash
	}
	return append(slices.Clip(log), e.Seal(body...))
}

// randomLogs returns the logs of a few successive primaries. Each log keeps the
// committed prefix of the log before it and some of the rest, and adds entries of its own.
func randomLogs(random *rand.Rand) (logs [][]*Entry) {
	var log []*Entry
	committed := 0
	for view := range View(4) {
		log = log[:committed+random.IntN(len(log)-committed+1)]
		for range 1 + random.IntN(8) {
			if random.IntN(3) == 0 {
				committed += random.IntN(len(log) - committed + 1)
			}
			e := Entry{Point: Point{View: view}, Kind: KindOperations, Commit: Index(committed), Time: random.Int64(), Age: time.Duration(random.Int64())}
			if random.IntN(4) == 0 {
				e.Kind = KindSeat
				e.Roster = &Roster{Members: FirstSlots(3)}
				e.Roster.Seats[random.IntN(3)] = Incarnation(random.Uint64())
			}
			log = extend(log, e, make([]byte, random.IntN(50)))
		}
		logs = append(logs, log)
	}
	return logs
}

// randomRun returns at least one consecutive entry of a log.
func randomRun(random *rand.Rand, log []*Entry) []*Entry {
	first := random.IntN(len(log))
	return log[first : first+1+random.IntN(len(log)-first)]
}

func baseOf(log []*Entry) (base Base) {
	for _, e := range log {
		base.Advance(e)
	}
	return base
}

func sharedPrefix(a, b []*Entry) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// The model is a plain slice. It knows the whole log that each run of entries comes from, so it
// needs no hashes: a run joins if the two logs are equal up to the run's start.
func TestMergeAgreesWithAModel(t *testing.T) {
	replaced, refused := 0, 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newLogTail(Base{}, nil)
		var model []*Entry
		for _, source := range randomLogs(random) {
			for range 6 {
				run := randomRun(random, source)
				last := run[len(run)-1]
				shared, durable := sharedPrefix(model, source), w.durable
				joins := shared >= int(run[0].Index)-1
				switch {
				case !joins:
					refused++
				case shared < int(last.Index):
					if shared < len(model) {
						replaced++
					}
					model = source[:last.Index]
					durable = min(durable, Index(shared))
				}

				// merge cannot vouch for an entry that has left memory.
				if got, want := w.merge(run), joins && last.Index >= w.start.Index; got != want {
					t.Fatalf("seed %d: merging %s reports %v, want %v", seed, span(run), got, want)
				}
				if w.durable != durable || w.writing != durable {
					t.Fatalf("seed %d: durable is %d and writing is %d, want %d", seed, w.durable, w.writing, durable)
				}
				if joins {
					w.commit(last.Commit)
				}
				if random.IntN(2) == 0 {
					w.durable, w.writing = w.head().Index, w.head().Index
				}
				w.shrink(random.Int64N(3000), w.head().Index)
				checkWindow(t, seed, &w, model)
			}
		}
	}
	if replaced < 100 || refused < 100 {
		t.Errorf("only %d merges replaced entries and %d were refused: the test has become too easy", replaced, refused)
	}
}

// checkWindow compares all that a window keeps up to date with the same facts computed afresh.
func checkWindow(t *testing.T, seed uint64, w *logTail, model []*Entry) {
	t.Helper()
	require := func(ok bool, what string) {
		t.Helper()
		if !ok {
			t.Fatalf("seed %d: the window is wrong about %s", seed, what)
		}
	}
	whole := baseOf(model)
	require(slices.Equal(w.entries, model[w.start.Index:]), "its entries")
	require(w.start.Index <= min(w.committed.Index, w.durable), "what it may evict")
	require(w.head() == whole.Point && w.headTime() == whole.Time && w.headAge() == whole.Age, "its head")
	require(w.committed == baseOf(model[:w.committed.Index]), "the committed prefix")
	require(w.roster() == whole.Roster, "the latest roster")

	var bytes int64
	for _, e := range model {
		bytes += int64(len(e.Encoded()))
		require(e.Index < w.start.Index || w.bytesThrough(e.Index) == bytes, "the running total of bytes")
	}
	for slot := range Slot(3) {
		listed := false
		for n := int(w.committed.Index); n <= len(model); n++ {
			listed = listed || baseOf(model[:n]).Roster.Seats[slot] != 0
		}
		require(w.listed(slot) == listed, "the listed slots")
	}
}

// Whatever a replica has written, and wherever a crash cuts a write short, Replay rebuilds the
// log as it was after the last entry that reached the disk.
func TestReplayRebuildsWhatWasWritten(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		var d Disk
		var model []*Entry
		var committed Index
		for _, source := range randomLogs(random) {
			shared := sharedPrefix(model, source)
			for _, e := range source[shared : shared+random.IntN(len(source)-shared+1)] {
				if !d.Replay(e) {
					t.Fatalf("seed %d: %v does not join the log", seed, e.Point)
				}
				model = source[:e.Index]
				committed = max(committed, e.Commit)
				if d.Base != baseOf(model[:committed]) || !slices.Equal(d.Tail, model[committed:]) || d.Head() != e.Point {
					t.Fatalf("seed %d: after %v the base is %v and the tail is %s", seed, e.Point, d.Base.Point, span(d.Tail))
				}
			}
		}
	}
}

// Replay takes an entry only if its parent is in the log and it replaces nothing that is committed.
func TestReplayRefusesAnEntryThatDoesNotJoin(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 2))
		logs := randomLogs(random)
		written, source := logs[random.IntN(len(logs))], logs[random.IntN(len(logs))]
		var d Disk
		for _, e := range written {
			d.Replay(e)
		}
		base, tail := d.Base, slices.Clone(d.Tail)

		e := source[random.IntN(len(source))]
		joins := e.Index > base.Index && sharedPrefix(written, source) >= int(e.Index)-1
		if got := d.Replay(e); got != joins {
			t.Fatalf("seed %d: replaying %v reports %v, want %v", seed, e.Point, got, joins)
		}
		if !joins && (d.Base != base || !slices.Equal(d.Tail, tail)) {
			t.Fatalf("seed %d: refusing %v changed the log", seed, e.Point)
		}
	}
}
