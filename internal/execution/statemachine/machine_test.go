package statemachine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var small = Settings{SegmentBytes: 512, CheckpointBytes: 4096, ChunkBytes: 128}

// payments returns a founding entry, one that opens accounts 0 and 1, and entries
// of ten transfers between them. The operation at position p has the id numbered p-1.
func payments(log *chain, settings Settings, count int) []*vsr.Entry {
	entries := []*vsr.Entry{log.next(vsr.KindFounding, settings.Encode()), log.operations(opening(0), opening(1))}
	for i := range uint64(count) {
		var ops []ledger.Op
		for j := range uint64(10) {
			ops = append(ops, transfer(2+10*i+j, 0, 1))
		}
		entries = append(entries, log.operations(ops...))
	}
	return entries
}

// TestFormatIsStable fails if stored bytes or the state hash change. Replicas of
// two releases would then disagree, so such a change needs a new format version.
func TestFormatIsStable(t *testing.T) {
	requireManifest(t, &chain{}, "7431fe632113c8e736cc43a4b63ae776ba71be1e4c3263cde9e3ad002a9709ea")
	requireManifest(t, &chain{version: 3}, "fd1b335e8021bc3cc883047ba3cec7198a097227f3810e9f6dc8aff2b88f3205")
	requireManifest(t, &chain{version: 4}, "ac3ceaf585ecb9dc7717fc7aa4122b2606be79dc1f2a68a88ead5ef3ebc519f3")
}

func requireManifest(t *testing.T, log *chain, want string) {
	s := open(t, memfs.New(), tiny)
	load := &workload{rng: rand.New(rand.NewPCG(1, 1)), accounts: 100}
	applyAll(t, s, log.next(vsr.KindFounding, small.Encode()))
	for range 500 {
		applyAll(t, s, log.operations(load.next(), load.next(), load.next()))
	}
	if got := s.State().Checkpoint.Manifest.Hash.String(); got != want {
		t.Errorf("the manifest's hash is %s, want %s", got, want)
	}
}

func TestRetentionByBytes(t *testing.T) {
	settings := small
	settings.RetainBytes = 3000
	s, log := open(t, memfs.New(), tiny), &chain{}
	for _, e := range payments(log, settings, 100) {
		applyAll(t, s, e)
		state := s.State()
		if state.Oldest > 1 && state.RetainedBytes < settings.RetainBytes || state.RetainedBytes > settings.RetainBytes+settings.CheckpointBytes {
			t.Fatalf("%d bytes are retained", state.RetainedBytes)
		}
	}
	state := s.State()
	if _, err := s.Records(state.Oldest-1, 100); err == nil || !strings.Contains(err.Error(), fmt.Sprint(state.Oldest)) {
		t.Errorf("reading an expired position gave %v", err)
	}
	// The window for duplicates is exactly the retained history.
	got := applyAll(t, s, log.operations(transfer(uint64(state.Oldest-1), 0, 1), transfer(uint64(state.Oldest-2), 0, 1), opening(0)))
	if !got[0].Duplicate || got[0].Position != state.Oldest || got[1].Duplicate || got[1].Position != state.Position+1 || got[2].Outcome != ledger.AccountExists {
		t.Errorf("with %d to %d retained, got %+v", state.Oldest, state.Position, got)
	}
}

func TestAQuietLogForgetsByAge(t *testing.T) {
	settings := DefaultSettings()
	settings.RetainAge = time.Hour
	s, log := open(t, memfs.New(), tiny), &chain{}
	applyAll(t, s, payments(log, settings, 1)...)
	log.head.Time += int64(24 * time.Hour) // the time of day expires nothing
	log.head.Age += 59 * time.Minute
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	if state := s.State(); state.Oldest != 1 {
		t.Fatalf("history expired early: %+v", state)
	}
	log.head.Age += time.Hour
	applyAll(t, s, log.next(vsr.KindNoop, nil))
	if state := s.State(); state.Oldest != 13 || state.RetainedBytes != 0 || state.Accounts != 2 {
		t.Fatalf("history did not expire: %+v", state)
	}
}

func TestGrowthSaysHowLongNothingWillExpireByAge(t *testing.T) {
	settings := DefaultSettings()
	settings.RetainAge = 10 * time.Hour
	s, log := open(t, memfs.New(), tiny), &chain{}
	applyAll(t, s, payments(log, settings, 1)...)
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	log.head.Age += 3 * time.Hour
	applyAll(t, s, log.next(vsr.KindNoop, nil))
	if got := s.Growth().UntilExpiry.Round(time.Minute); got != 7*time.Hour {
		t.Errorf("got %v", got)
	}
}

// TestPowerCutAtEveryCall includes the cuts between a checkpoint and the deletion
// of what it expires.
func TestPowerCutAtEveryCall(t *testing.T) {
	settings := small
	settings.RetainBytes = 1000
	entries, rng := payments(&chain{}, settings, 30), rand.New(rand.NewPCG(1, 1))
	whole := memfs.New()
	undisturbed := open(t, whole, tiny)
	applyAll(t, undisturbed, entries...)
	for calls := range whole.Calls() {
		fs := memfs.New()
		fs.FailAfter(calls, errPowerCut)
		s, err := Open(fs, tiny)
		durable := vsr.Index(0)
		for ; err == nil && (s.State().Applied != undisturbed.State().Applied || s.State().FlushDue); durable = s.State().Checkpoint.Base.Index {
			_, _, err = s.Apply(entries, false)
			err = errors.Join(err, s.Flush(), s.Compact())
		}
		if err != nil && !errors.Is(err, errPowerCut) {
			t.Fatal(err)
		}
		s = open(t, fs.Crash(rng), tiny)
		if state := s.State(); state.Applied.Index < durable || state.Damaged > 0 {
			t.Fatalf("cut at call %d, with entry %d durable: %+v", calls, durable, state)
		}
		applyAll(t, s, entries...)
		settle(t, s)
		if s.State() != undisturbed.State() {
			t.Fatalf("cut at call %d: ended as %+v", calls, s.State())
		}
	}
}

func TestCorruptionInTheNewestCheckpoint(t *testing.T) {
	fs, entries := memfs.New(), payments(&chain{}, small, 30)
	s := open(t, fs, tiny)
	applyAll(t, s, entries...)
	want, previous, part := s.State(), s.store.Checkpoints()[1].Checkpoint, s.store.Newest().Contents.Table(checkpoint.BalancesTable).Parts[0].Ref
	sound := must(s.store.Blobs().ReadAll(part))
	corruptBlob(t, fs, part)

	fallen := open(t, fs.Clone(), tiny)
	if got := fallen.State().Checkpoint; got != previous {
		t.Errorf("resumed from %+v, want %+v", got, previous)
	}
	applyAll(t, fallen, entries...)
	if fallen.State() != want {
		t.Errorf("executing again gave %+v", fallen.State())
	}

	for !must(s.store.Scrubber().Scrub(100)) {
	}
	if got := s.store.Damaged(); len(got) != 1 || got[0] != part {
		t.Fatalf("the scrubber found %v", got)
	}
	must(s.store.Blobs().Put(sound, int(part.ChunkBytes)))
	if s.State() != want || open(t, fs.Clone(), tiny).State().Checkpoint != want.Checkpoint {
		t.Error("the repair did not take")
	}
}

func TestCorruptionThatAllCheckpointsShareForgetsNothing(t *testing.T) {
	fs, log := memfs.New(), &chain{}
	s, entries := open(t, fs, tiny), payments(log, small, 30)
	applyAll(t, s, entries...)
	want, attributes := s.State(), s.store.Newest().Contents.Table(checkpoint.AttributesTable).Parts[0].Ref
	sound := must(s.store.Blobs().ReadAll(attributes))
	corruptBlob(t, fs, attributes)

	s = open(t, fs.Clone(), tiny)
	if state := s.State(); state.Checkpoint != want.Checkpoint || state.Applied != want.Checkpoint.Base || state.Damaged != 1 {
		t.Fatalf("resumed as %+v", state)
	}
	entries = append(entries, log.operations(transfer(900, 0, 1)))
	_, _, applying := s.Apply(entries, false)
	_, _, reading := s.Accounts([]ledger.ID{numbered(0)})
	if !errors.Is(applying, storage.ErrDamaged) || !errors.Is(reading, storage.ErrDamaged) {
		t.Fatalf("without accounts, Apply gave %v and Accounts %v", applying, reading)
	}
	must(s.store.Blobs().Put(sound, int(attributes.ChunkBytes)))
	if got := applyAll(t, s, entries...); got[0].Outcome != ledger.Applied || got[0].Position != want.Position+1 {
		t.Errorf("after the repair, got %+v", got)
	}
}

func corruptBlob(t *testing.T, fs vfs.FS, ref blob.Ref) {
	file := must(fs.Open(ref.Path(), vfs.Cached))
	must(file.WriteAt([]byte("rot"), 0))
	check(t, file.Close())
}

func TestARetryThatNeedsACorruptSegmentWaitsForRepair(t *testing.T) {
	fs, log := memfs.New(), &chain{}
	s := open(t, fs, tiny)
	applyAll(t, s, payments(log, small, 30)...)
	ref := written(s)[1].Ref // the first holds only the openings
	sound := must(s.store.Blobs().ReadAll(ref))
	corruptBlob(t, fs, ref)

	entries := []*vsr.Entry{log.operations(transfer(900, 0, 1)), log.operations(transfer(901, 0, 1), transfer(2, 0, 1))}
	if done, _, err := s.Apply(entries, false); done != 1 || !errors.Is(err, storage.ErrDamaged) || s.State().Position != 303 || s.State().Damaged != 1 {
		t.Fatalf("did %d entries, %v: %+v", done, err, s.State())
	}
	if _, _, err := s.Lookup([]ledger.ID{numbered(2)}); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("look-up gave %v", err)
	}
	must(s.store.Blobs().Put(sound, int(ref.ChunkBytes)))
	if got := applyAll(t, s, entries[1]); got[0].Position != 304 || got[1].Position != 3 || !got[1].Duplicate {
		t.Errorf("got %+v", got)
	}
}

func TestAPinOutlastsNewerCheckpoints(t *testing.T) {
	s, entries := open(t, memfs.New(), tiny), payments(&chain{}, small, 60)
	applyAll(t, s, entries[:20]...)
	c := s.State().Checkpoint
	if once, twice := s.store.Pin(c), s.store.Pin(c); !once || !twice {
		t.Fatal("the newest checkpoint can't be pinned")
	}
	s.store.Unpin(c)
	applyAll(t, s, entries[20:]...)
	mustLoad(readAccounts(s.store.Blobs(), must(checkpoint.Read(s.store.Blobs(), c.Manifest)), Options{}))
	s.store.Unpin(c)
	settle(t, s)
	if s.store.Blobs().Has(c.Manifest) || s.store.Pin(c) {
		t.Error("the checkpoint outlasted its pins")
	}
}

func TestACopyOutlastsARestart(t *testing.T) {
	donor, fs := open(t, memfs.New(), tiny), memfs.New()
	applyAll(t, donor, payments(&chain{}, small, 30)...)
	s, c := open(t, fs, tiny), donor.State().Checkpoint
	fetch := func(refs ...blob.Ref) {
		for _, ref := range refs {
			must(s.store.Blobs().Put(must(donor.store.Blobs().ReadAll(ref)), int(ref.ChunkBytes)))
		}
	}
	fetch(c.Manifest)
	plan := must(s.BeginInstall(c))
	fetch(plan.Segments...)

	s = open(t, fs.Crash(rand.New(rand.NewPCG(1, 1))), tiny)
	check(t, s.store.Collect())
	for must(s.store.IndexCopied(nil)) > 0 {
	}
	if err := s.Install(c); !errors.Is(err, storage.ErrDamaged) || s.State().Position != 0 {
		t.Fatalf("installing without the accounts gave %v", err)
	}
	fetch(plan.State...)
	check(t, s.Install(c))
	if found, _, err := s.Lookup([]ledger.ID{numbered(5)}); err != nil || found[0].Position != 6 {
		t.Errorf("look-up gave %v, %v", found, err)
	}
}

func TestOwnSegmentsStayUntilReleased(t *testing.T) {
	forgetful := small
	forgetful.RetainBytes = 1
	entries := payments(&chain{}, forgetful, 60)
	donor, s := open(t, memfs.New(), tiny), open(t, memfs.New(), tiny)
	applyAll(t, donor, entries...)
	applyAll(t, s, entries[:20]...)
	c, own := donor.State().Checkpoint, s.store.Newest().Contents.Segments[0].Ref
	must(s.store.Blobs().Put(must(donor.store.Blobs().ReadAll(c.Manifest)), int(c.Manifest.ChunkBytes)))
	plan := must(s.BeginInstall(c))
	settle(t, s)
	if !s.store.Blobs().Has(own) {
		t.Fatal("beginning an install was enough to delete a segment")
	}
	s.store.ReleaseBefore(plan.Oldest)
	settle(t, s)
	if s.store.Blobs().Has(own) || len(s.store.Damaged()) > 0 {
		t.Errorf("the segment is still held, or %v are missed", s.store.Damaged())
	}
}

func TestVerifyTellsReleasedSegmentsFromLostOnes(t *testing.T) {
	forgetful := small
	forgetful.RetainBytes = 1
	entries, fs := payments(&chain{}, forgetful, 60), memfs.New()
	donor, s := open(t, memfs.New(), tiny), open(t, fs, tiny)
	applyAll(t, donor, entries...)
	applyAll(t, s, entries[:20]...)
	lost := fs.Clone()
	check(t, lost.Remove(s.store.Newest().Contents.Segments[0].Ref.Path()))
	if report := must(Verify(lost)); len(report.Problems) != 1 || report.Released != 0 {
		t.Errorf("with no copy under way, got %+v", report)
	}
	c := donor.State().Checkpoint
	must(s.store.Blobs().Put(must(donor.store.Blobs().ReadAll(c.Manifest)), int(c.Manifest.ChunkBytes)))
	s.store.ReleaseBefore(must(s.BeginInstall(c)).Oldest)
	settle(t, s)
	if report := must(Verify(fs.Clone())); len(report.Problems) > 0 || report.Released == 0 {
		t.Errorf("during the copy, got %+v", report)
	}
}

// The index gives up the ids of released segments. It must then refuse to search for them, also
// after the install has been given up, and after a restart.
func TestReleasedIDsAreNeverCalledAbsent(t *testing.T) {
	forgetful := small
	forgetful.RetainBytes = 1
	entries := payments(&chain{}, forgetful, 60)
	fs := memfs.New()
	donor, s := open(t, memfs.New(), tiny), open(t, fs, tiny)
	applyAll(t, donor, entries...)
	applyAll(t, s, entries[:20]...)
	oldest := s.State().Oldest
	released := []ledger.ID{numbered(uint64(oldest) - 1)}
	if found, _, err := s.Lookup(released); err != nil || found[0].Position != oldest {
		t.Fatalf("before the release, a look-up gave %v, %v", found, err)
	}
	c := donor.State().Checkpoint
	must(s.store.Blobs().Put(must(donor.store.Blobs().ReadAll(c.Manifest)), int(c.Manifest.ChunkBytes)))
	s.store.ReleaseBefore(must(s.BeginInstall(c)).Oldest)
	settle(t, s)
	wantRefusal := func(when string) {
		t.Helper()
		if s.store.Index().Covers(uint64(oldest), uint64(oldest)) {
			t.Errorf("%s, the index still holds the id", when)
		}
		if found, _, err := s.Lookup(released); !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("%s, a look-up gave %v, %v", when, found, err)
		}
	}
	wantRefusal("after the release")
	s.store.AbortInstall()
	settle(t, s)
	wantRefusal("after the install was given up")
	s = open(t, fs.Clone(), tiny)
	settle(t, s)
	wantRefusal("after a restart")
}

func TestApplyRefusesWhatItCannotExecute(t *testing.T) {
	log := &chain{}
	s := open(t, memfs.New(), tiny)
	applyAll(t, s, payments(log, small, 1)...)
	before := s.State()
	foreign := chain{head: log.head}
	foreign.head.Hash[0]++
	for want, e := range map[string]*vsr.Entry{
		"does not follow": foreign.next(vsr.KindNoop, nil),
		"malformed":       (&chain{head: log.head}).next(vsr.KindOperations, append(new(opening(5)).Append(nil), 9)),
		"upgrade":         (&chain{head: log.head}).next(vsr.KindSettings, []byte{settingsFormat + 1}),
	} {
		if done, _, err := s.Apply([]*vsr.Entry{e}, true); done != 0 || err == nil || !strings.Contains(err.Error(), want) || s.State() != before {
			t.Errorf("did %d entries, %v; want %q", done, err, want)
		}
	}
}

func TestVerifyFindsCorruptionAndForgery(t *testing.T) {
	fs, log := memfs.New(), &chain{}
	s := open(t, fs, tiny)
	applyAll(t, s, append(payments(log, small, 30), log.next(vsr.KindCheckpoint, nil))...)
	expect := func(fs vfs.FS, want string) {
		t.Helper()
		var text strings.Builder
		check(t, must(Verify(fs)).Print(&text))
		if !strings.Contains(text.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &text)
		}
	}
	expect(memfs.New(), "none")
	expect(fs, "302 records, all executed again")

	corrupt, ref := fs.Clone(), written(s)[1].Ref
	corruptBlob(t, corrupt, ref)
	expect(corrupt, "damaged")
	check(t, corrupt.Remove(ref.Path()))
	expect(corrupt, "missing")

	// Money moves, and every checksum is right, but history does not say why.
	s.state.accounts.Execute(new(transfer(999, 0, 1)), new(ledger.Resolved), ledger.Unbounded())
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	expect(fs, "but history gives")
}

// TestLanesRunSideBySide gives each lane a goroutine, as a server does, while
// retention deletes what readers are reading. It is of most use with -race.
func TestLanesRunSideBySide(t *testing.T) {
	settings := small
	settings.RetainBytes = 4000
	s, entries := open(t, memfs.New(), tiny), payments(&chain{}, settings, 1500)
	var finished atomic.Bool
	var lanes sync.WaitGroup
	for _, step := range []func() error{
		s.Flush, s.Compact, s.Prefetch,
		func() error { _, err := s.store.Scrubber().Scrub(1000); return err },
		func() error { return readBeside(s) },
		func() error { return readBeside(s) },
	} {
		lanes.Go(func() {
			for ; !finished.Load(); runtime.Gosched() {
				if err := step(); err != nil {
					t.Error(err)
					finished.Store(true)
				}
			}
		})
	}
	for ; len(entries) > 0 && !finished.Load(); runtime.Gosched() {
		s.QueuePrefetch(entries[:min(9, len(entries))])
		done, _, err := s.Apply(entries[:min(3, len(entries))], false)
		entries = entries[done:]
		if err != nil {
			t.Error(err)
			break
		}
	}
	finished.Store(true)
	lanes.Wait()
}

func readBeside(s *Machine) error {
	state := s.State()
	if state.Position < 2 {
		return nil
	} else if state.Damaged > 0 || state.Checkpoint.Base.Index > state.Applied.Index {
		return fmt.Errorf("state is %+v", state)
	}
	accounts, at, err := s.Accounts([]ledger.ID{numbered(0), numbered(1)})
	if err != nil {
		return err
	}
	if want := int64(at*(at+1)/2 - 3); accounts[1].Balance != want || accounts[0].Balance != -want {
		return fmt.Errorf("at %d the balances are %d and %d", at, accounts[0].Balance, accounts[1].Balance)
	}
	for _, position := range []ledger.Position{state.Oldest, state.Position} {
		found, _, err := s.Lookup([]ledger.ID{numbered(uint64(position - 1))})
		if err != nil || found[0] == nil && position >= s.State().Oldest || found[0] != nil && found[0].Position != position {
			return fmt.Errorf("look-up of position %d gave %v: %w", position, found, err)
		}
		records, err := s.Records(position, 1000)
		if _, expired := errors.AsType[*storage.ExpiredError](err); !expired && (err != nil || records[0].Op.ID != numbered(uint64(position-1))) {
			return fmt.Errorf("reading from %d gave %v: %w", position, records, err)
		}
	}
	return nil
}

func FuzzDecodeSettings(f *testing.F) {
	f.Add(DefaultSettings().Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := DecodeSettings(b); err == nil && must(DecodeSettings(s.Encode())) != s {
			t.Fatalf("accepted %+v", s)
		}
	})
}

// TestReplayDoesNotAskTheDiskAboutItself restarts a store whose index is ahead of
// its checkpoint. Once, every id that was executed again cost a read.
func TestReplayDoesNotAskTheDiskAboutItself(t *testing.T) {
	settings := small
	settings.CheckpointBytes = 1 << 30
	fs, log := memfs.New(), &chain{}
	options := tiny
	options.Index.MemoryBytes = 1 << 20
	entries := append(payments(log, settings, 150), log.next(vsr.KindCheckpoint, nil))
	for i := range uint64(50) {
		entries = append(entries, log.operations(transfer(5000+2*i, 0, 1), transfer(5001+2*i, 0, 1)))
	}
	s := open(t, fs, options)
	for _, e := range entries {
		applyAll(t, s, e)
	}

	checkpointed := uint64(s.State().Checkpoint.Last)
	if !s.store.Index().Ahead(checkpointed + 48) {
		t.Fatal("the index is not ahead")
	}

	var refills int
	options.Probe = func(name string) { refills += strings.Count(name, "indexed again") }
	s = open(t, fs.Clone(), options)
	if index := s.store.Index(); !index.Covers(1, checkpointed) || index.Ahead(checkpointed) {
		t.Fatal("the restart did not cut the index at the checkpoint")
	}
	readsToOpen := s.store.Index().Stats().Reads
	for _, e := range entries {
		applyAll(t, s, e)
	}
	if reads := s.store.Index().Stats().Reads - readsToOpen; reads > 5 || refills > 0 {
		t.Errorf("executing 100 operations again took %d reads, and %d segments were indexed again", reads, refills)
	}
}

// TestALongHistoryIsSearchedSideBySide is large enough for the restart, the
// searches and the reads to be shared among goroutines, which no tiny store's are.
func TestALongHistoryIsSearchedSideBySide(t *testing.T) {
	t.Parallel()
	settings := DefaultSettings()
	settings.SegmentBytes = 2 * defaults.ParallelReadBytes
	fs, log, options := memfs.New(), &chain{}, Options{MemoryBytes: 1 << 20}
	s := open(t, fs, options)
	applyAll(t, s, payments(log, settings, 0)...)
	ops, next := make([]ledger.Op, 9000), uint64(2)
	for next < uint64(defaults.ParallelSearchPositions)+9000 {
		for i := range ops {
			ops[i] = transfer(next, 0, 1)
			if next%8 == 0 {
				ops[i] = opening(next)
			}
			next++
		}
		applyAll(t, s, log.operations(ops...))
	}
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	s = open(t, fs.Clone(), options)
	if accounts, _, err := s.Accounts([]ledger.ID{numbered(next/8*8 - 8)}); err != nil || accounts[0] == nil {
		t.Fatalf("after a restart, the last account is %v, %v", accounts, err)
	}
	for i := range ops {
		ops[i] = transfer(2+uint64(i)*200, 0, 1) // the last third are new
	}
	for i, got := range applyAll(t, s, log.operations(ops...)) {
		if n := 2 + uint64(i)*200; got.Duplicate != (n < next) || got.Duplicate && got.Position != ledger.Position(n+1) {
			t.Fatalf("operation %d of %d got %+v", n, next, got)
		}
	}
}

// A block of long memos is 1,600 times the size of the shortest operation. Were
// each kept for as long as the search, one small batch of ids that conflict would
// exhaust every replica's memory at once, and again at every restart.
func TestASearchDoesNotKeepTheBlocksThatItRead(t *testing.T) {
	fs, log := memfs.New(), &chain{}
	s := open(t, fs, Options{})
	applyAll(t, s, payments(log, DefaultSettings(), 0)...)
	ops, ids := make([]ledger.Op, 2048), make([][16]byte, 2048)
	for i := range ops {
		ops[i] = transfer(2+uint64(i), 0, 1)
		ops[i].Memo, ids[i] = make([]byte, ledger.MaxMemoBytes), ops[i].ID
	}
	applyAll(t, s, log.operations(ops...), log.next(vsr.KindCheckpoint, nil))
	s = open(t, fs.Clone(), Options{})
	settle(t, s)

	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, held, found := live(), int64(0), 0
	check(t, s.search(new(search), s.snapshot.Load(), 1, sought{keys: ids}, func(int, *firstUse) {
		found++
		if found == 1 {
			held = live() - before
		}
	}))
	if each := held / int64(len(ids)); found != len(ids) || each > 4*ledger.MaxMemoBytes {
		t.Errorf("it found %d of %d ids, and held %d bytes for each", found, len(ids), each)
	}
}

func TestLargeSegmentsAreIndexedSeveralAtATime(t *testing.T) {
	const entries = 10_000
	donor, s := open(t, memfs.New(), Options{}), open(t, memfs.New(), Options{})
	applyAll(t, donor, payments(&chain{}, Settings{SegmentBytes: defaults.ParallelIndexBytes, CheckpointBytes: entries * 4096, ChunkBytes: 1 << 16}, entries+10)...)
	c := donor.State().Checkpoint
	must(s.store.Blobs().Put(must(donor.store.Blobs().ReadAll(c.Manifest)), int(c.Manifest.ChunkBytes)))
	plan := must(s.BeginInstall(c))
	for _, ref := range slices.Concat(plan.Segments, plan.State) {
		must(s.store.Blobs().Put(must(donor.store.Blobs().ReadAll(ref)), int(ref.ChunkBytes)))
	}
	if before, after := must(s.store.IndexCopied(nil)), must(s.store.IndexCopied(nil)); before != len(plan.Segments) || after != before-storage.MaxIndexers {
		t.Errorf("of %d segments, %d were waiting, and then %d", len(plan.Segments), before, after)
	}
	for must(s.store.IndexCopied(nil)) > 0 {
	}
	check(t, s.Install(c))
	for n := uint64(0); n < 9*entries; n += 997 {
		if found, _, err := s.Lookup([]ledger.ID{numbered(n)}); err != nil || found[0] == nil || found[0].Position != ledger.Position(n+1) {
			t.Fatalf("the look-up of %d gave %v, %v", n, found, err)
		}
	}
}
