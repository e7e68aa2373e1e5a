package statemachine

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// large segments outgrow a writer's buffer, so that bookmarks rely on drafts.
var large = Settings{SegmentBytes: 14 << 10, CheckpointBytes: 48 << 10, ChunkBytes: 128}

// mixedLog has every outcome.
func mixedLog(count int) []*vsr.Entry {
	log, load := &chain{}, &workload{rng: rand.New(rand.NewPCG(3, 3)), accounts: 40}
	entries := []*vsr.Entry{log.next(vsr.KindFounding, large.Encode())}
	for range count {
		ops := make([]ledger.Op, 20)
		for i := range ops {
			ops[i] = load.next()
		}
		entries = append(entries, log.operations(ops...))
	}
	return entries
}

func restart(t *testing.T, fs *memfs.FS, reached map[string]int) *Machine {
	t.Helper()
	options := tiny
	options.Probe = func(name string) { reached[name]++ }
	s := open(t, fs, options)
	check(t, s.SkipToBookmark(func(vsr.Point) bool { return true }))
	return s
}

// runUntilCut executes entries one by one, with a bookmark for every tenth. It returns the
// last one that a durable bookmark or checkpoint is known to cover.
func runUntilCut(t *testing.T, s *Machine, entries []*vsr.Entry) (safe vsr.Index) {
	t.Helper()
	var err error
	for state := s.State(); err == nil; state = s.State() {
		safe = max(safe, state.Checkpoint.Base.Index)
		if b := s.store.LastBookmark(); b != nil {
			safe = b.Manifest.Base.Index
		}
		switch {
		case state.FlushDue || state.CompactDue:
			err = errors.Join(s.Flush(), s.Compact())
		case int(state.Applied.Index) < len(entries):
			if state.Applied.Index%10 == 9 {
				s.Bookmark()
			}
			_, _, err = s.Apply(entries[state.Applied.Index:][:1], false)
		default:
			return safe
		}
	}
	if !errors.Is(err, errPowerCut) {
		t.Fatal(err)
	}
	return safe
}

// checkStoredSegments reads them back. A segment's name comes from the bytes in memory,
// so it says nothing of those that a draft has inherited.
func checkStoredSegments(t *testing.T, s *Machine) {
	t.Helper()
	for _, each := range written(s) {
		_, err := s.store.Blobs().ReadAll(each.Ref)
		check(t, err)
	}
}

// A readWatcher notes which calls were reads.
type readWatcher struct {
	*memfs.FS
	reads map[int]bool
}

type watchedFile struct {
	vfs.File
	fs *readWatcher
}

func (w *readWatcher) Open(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := w.FS.Open(name, mode)
	return watchedFile{file, w}, err
}

func (w *readWatcher) Create(name string, mode vfs.Mode) (vfs.File, error) {
	file, err := w.FS.Create(name, mode)
	return watchedFile{file, w}, err
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.reads[f.fs.Calls()] = true
	return f.File.ReadAt(p, offset)
}

// Among the cuts are those around the renaming of a draft and the writing of a
// checkpoint. Each is followed by a second, while the draft is being taken up again.
func TestNoPowerCutCostsABookmark(t *testing.T) {
	t.Parallel()
	entries, rng, reached := mixedLog(110), rand.New(rand.NewPCG(1, 1)), map[string]int{}
	whole := &readWatcher{FS: memfs.New(), reads: map[int]bool{}}
	undisturbed := open(t, whole, tiny)
	before := whole.Calls()
	runUntilCut(t, undisturbed, entries)
	for calls := range whole.Calls() - before {
		// A cut at the second of two reads leaves the same disk as one at the first.
		if whole.reads[before+calls] && whole.reads[before+calls-1] || testing.Short() && calls%7 != 0 {
			continue
		}
		fs := memfs.New()
		s := restart(t, fs, reached)
		for _, cutAfter := range []int{calls, rng.IntN(12)} {
			fs.FailAfter(cutAfter, errPowerCut)
			safe := runUntilCut(t, s, entries)
			fs = fs.Crash(rng)
			s = restart(t, fs, reached)
			if s.State().Applied.Index < safe {
				t.Fatalf("cut at call %d: resumed at entry %d, though %d was safe", calls, s.State().Applied.Index, safe)
			}
		}
		runUntilCut(t, s, entries)
		if s.State() != undisturbed.State() {
			t.Fatalf("cut at call %d: ended as %+v", calls, s.State())
		}
		checkStoredSegments(t, s)
	}
	for _, name := range []string{"store: a bookmark's open segment had ended", "store: a bookmark's open segment was a draft"} {
		if reached[name] == 0 {
			t.Errorf("no cut reached %q", name)
		}
	}
}

func TestCorruptionUnderABookmarkCostsOnlyTime(t *testing.T) {
	t.Parallel()
	entries, rng, reached := mixedLog(130), rand.New(rand.NewPCG(1, 1)), map[string]int{}
	undisturbed := restart(t, memfs.New(), reached)
	runUntilCut(t, undisturbed, entries)
	for stop := 10; stop < 80; stop++ {
		fs := memfs.New()
		s := restart(t, fs, reached)
		runUntilCut(t, s, entries[:stop])
		fs = fs.Crash(rng)
		afterCheckpoint := ledger.Position(1)
		if newest := s.store.Newest(); newest != nil {
			afterCheckpoint = newest.Contents.End()
		}
		fs.Corrupt(rng, func(name string) bool {
			for _, each := range written(s) {
				if each.First >= afterCheckpoint && name == each.Ref.Path() {
					return true
				}
			}
			return strings.Contains(name, "bookmark") || strings.Contains(name, "segment-")
		})
		s = restart(t, fs, reached)
		runUntilCut(t, s, entries)
		if s.State() != undisturbed.State() {
			t.Fatalf("stopped at entry %d: ended as %+v", stop, s.State())
		}
	}
	if reached["store: damage on the way to a bookmark"] == 0 {
		t.Error("no corruption was met")
	}
}

func TestABookmarkAheadOfTheLogYieldsToTheOneBefore(t *testing.T) {
	fs := memfs.New()
	s := restart(t, fs, map[string]int{})
	last := runUntilCut(t, s, mixedLog(30))
	s = open(t, fs.Clone(), tiny)
	check(t, s.SkipToBookmark(func(p vsr.Point) bool { return p.Index < last }))
	if at := s.State().Applied.Index; at == 0 || at >= last {
		t.Errorf("the log ends before the bookmark at entry %d, and the store resumed at %d", last, at)
	}
}

// Drafts meet kills, power cuts and corruption in any order, and bookmarks that were passed
// over come to count later.
func TestDraftsSurviveAnyRunOfRestarts(t *testing.T) {
	t.Parallel()
	entries, reached := mixedLog(110), map[string]int{}
	undisturbed := restart(t, memfs.New(), reached)
	runUntilCut(t, undisturbed, entries)
	for seed := range uint64(100) {
		fs, rng := memfs.New(), rand.New(rand.NewPCG(seed, 2))
		s := restart(t, fs, reached)
		for range 30 {
			fs.FailAfter(rng.IntN(1<<rng.IntN(8)), errPowerCut)
			runUntilCut(t, s, entries)
			logged := s.State().Applied.Index - min(s.State().Applied.Index, vsr.Index(rng.IntN(2)*rng.IntN(30)))
			fs = fs.Clone()
			if rng.IntN(2) == 0 {
				fs = fs.Crash(rng)
			}
			if rng.IntN(8) == 0 {
				fs.Corrupt(rng, func(name string) bool {
					return strings.Contains(name, "bookmark") || strings.Contains(name, "segment-")
				})
			}
			s = open(t, fs, tiny)
			check(t, s.SkipToBookmark(func(p vsr.Point) bool { return p.Index <= logged }))
		}
		runUntilCut(t, s, entries)
		if s.State() != undisturbed.State() {
			t.Fatalf("seed %d: ended as %+v", seed, s.State())
		}
		checkStoredSegments(t, s)
	}
}

func TestABookmarkOfCorruptSettingsIsPassedOver(t *testing.T) {
	fs, entries, reached := memfs.New(), mixedLog(2), map[string]int{}
	s := open(t, fs, tiny)
	applyAll(t, s, entries[:2]...)
	s.state.settings.CheckpointBytes ^= 1 << 45
	s.publish() // as a wrong computation would, this gives the settings a matching check word
	s.Bookmark()
	applyAll(t, s, entries[2])
	settle(t, s)
	if state := restart(t, fs.Clone(), reached).State(); state.Applied.Index != 0 || reached["store: bookmark passed over"] == 0 {
		t.Errorf("the restart resumed from entry %d, and reached %v", state.Applied.Index, reached)
	}
}

// No entry is executed after the restart, so the running hash, which peers confirm, does not show the error.
func TestAnErrorInTheRestorationOfAccountsGivesNoWrongBalance(t *testing.T) {
	fs, log := memfs.New(), &chain{version: 3}
	s := open(t, fs, tiny)
	applyAll(t, s, payments(log, DefaultSettings(), 1)...)
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	s.Bookmark()
	applyAll(t, s, log.operations(transfer(1000, 0, 1)))
	settle(t, s)
	for _, wrong := range []bool{false, true} {
		s = open(t, fs.Clone(), tiny)
		if wrong {
			s.state.accounts.Execute(new(transfer(1001, 0, 1)), new(ledger.Resolved), ledger.Unbounded())
		}
		check(t, s.SkipToBookmark(func(vsr.Point) bool { return true }))
		if _, _, err := s.Accounts([]ledger.ID{numbered(0)}); (err != nil) != wrong || s.State().Applied.Index != log.head.Index {
			t.Errorf("with an error (%t), a read at entry %d gave %v", wrong, s.State().Applied.Index, err)
		}
	}
}
