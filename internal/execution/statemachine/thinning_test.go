package statemachine

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// An expiringLog is a machine whose history expires after a minute, with checkpoints only on request.
type expiringLog struct {
	*Machine
	t       testing.TB
	fs      *memfs.FS
	log     *chain
	rng     *rand.Rand
	entries []*vsr.Entry
}

func newExpiringLog(t testing.TB, options Options) *expiringLog {
	l := &expiringLog{t: t, fs: memfs.New(), log: newDatedChain(5), rng: rand.New(rand.NewPCG(1, 1))}
	l.Machine = open(t, l.fs, options)
	settings := Settings{SegmentBytes: 4 << 10, CheckpointBytes: 1 << 30, ChunkBytes: 256, RetainAge: time.Minute}
	l.apply(l.log.next(vsr.KindFounding, settings.Encode()))
	l.apply(l.log.operations(opening(0), opening(1)))
	return l
}

func (l *expiringLog) apply(e *vsr.Entry) []ledger.Receipt {
	l.entries = append(l.entries, e)
	return applyAll(l.t, l.Machine, e)
}

// pay executes new transfers, whose ids are UUIDv7 or else random.
func (l *expiringLog) pay(count int, dated bool) (ops []ledger.Op) {
	for range count {
		op := transfer(1, 0, 1)
		op.ID = randomID(l.rng)
		if dated {
			op.ID = datedID(l.rng, l.log.head.Time)
		}
		ops = append(ops, op)
	}
	for batch := range slices.Chunk(ops, 50) {
		l.apply(l.log.operations(batch...))
	}
	return ops
}

func (l *expiringLog) checkpointAfter(wait time.Duration) {
	l.log.wait(wait)
	l.apply(l.log.next(vsr.KindCheckpoint, nil))
}

// thinAll expires all history, and then ends the thinning.
func (l *expiringLog) thinAll() {
	l.checkpointAfter(2 * time.Minute)
	l.checkpointAfter(time.Second)
}

func (l *expiringLog) thinned() []checkpoint.Segment { return l.store.Newest().Contents.Thinned() }

func (l *expiringLog) requireDuplicates(ops []ledger.Op) {
	l.t.Helper()
	for i, receipt := range l.apply(l.log.operations(ops...)) {
		if !receipt.Duplicate {
			l.t.Fatalf("a retry of %v got %+v", ops[i].ID, receipt)
		}
	}
}

func TestExecutionGoesOnBesideAThinningUntilTheLogHasAllowedTimeForIt(t *testing.T) {
	l := newExpiringLog(t, Options{})
	paid := l.pay(20_000, false)
	l.checkpointAfter(0)
	withoutCompact := func(e *vsr.Entry) (executed bool) {
		done, _, err := l.Apply([]*vsr.Entry{e}, false)
		check(t, err)
		for l.State().FlushDue {
			check(t, l.Flush())
		}
		return done == 1
	}
	l.log.wait(2 * time.Minute)
	for i := range 6 {
		if !withoutCompact(l.log.next(vsr.KindCheckpoint, nil)) || !withoutCompact(l.log.operations(paid[i])) {
			t.Fatal("execution waits, although no time has passed since the history expired")
		}
	}
	if state := l.State(); state.Oldest != 20_003 || state.Position != 20_002 {
		t.Fatalf("the positions from %d to %d are retained", state.Oldest, state.Position)
	}
	l.log.wait(time.Second)
	due := l.log.next(vsr.KindCheckpoint, nil)
	if withoutCompact(due) {
		t.Fatal("a checkpoint has ended a thinning that was never done")
	}
	l.apply(due)
	if kept := l.State().Kept; kept.Count != 20_002 || kept.Bytes > 25*kept.Count {
		t.Errorf("kept receipts are %+v", kept)
	}
	l.requireDuplicates(paid)
}

func TestCheckpointsLeaveFewFilesOfReceiptsAndRewriteOnlyTheSmallOnes(t *testing.T) {
	l := newExpiringLog(t, tiny)
	seen, writtenBytes := map[blob.Ref]bool{}, int64(0)
	for range 300 {
		l.pay(20, false)
		l.checkpointAfter(30 * time.Second)
		for _, each := range l.thinned() {
			if !seen[each.Ref] {
				seen[each.Ref], writtenBytes = true, writtenBytes+each.Size
			}
		}
	}
	if kept := l.State().Kept; len(l.thinned()) > 16 || writtenBytes > 8*kept.Bytes || kept.Count < 5000 {
		t.Errorf("%+v are in %d files, and %d bytes were written", kept, len(l.thinned()), writtenBytes)
	}
}

func TestUUIDv7TransfersLeaveNothingOnTheDisk(t *testing.T) {
	l := newExpiringLog(t, tiny)
	var sizes []int64
	for range 3 {
		for range 100 {
			l.pay(200, true)
			l.checkpointAfter(time.Second)
		}
		sizes = append(sizes, l.fs.Bytes())
	}
	if kept := l.State().Kept; kept.Count != 2 || sizes[2] > sizes[1]*21/20 {
		t.Errorf("%+v are kept, and the disk has grown as %v", kept, sizes)
	}
}

// A disk that is low has room for one checkpoint interval, and frees nothing until a thinning has ended.
func TestAThinningNeedsNoMoreRoomThanACheckpointInterval(t *testing.T) {
	const interval = 32 << 10
	l := newExpiringLog(t, Options{})
	next := l.State().Settings.Successor(1)
	next.CheckpointBytes = interval
	l.apply(l.log.next(vsr.KindSettings, next.Encode()))
	l.pay(10_000, false) // each record is as small as its receipt
	l.checkpointAfter(0)
	l.log.wait(2 * time.Minute)
	_, _, err := l.Apply([]*vsr.Entry{l.log.next(vsr.KindCheckpoint, nil)}, false)
	check(t, err)
	history := &l.snapshot.Load().history
	if bytes := history.ThinningBytes(); bytes < interval/2 || bytes > interval {
		t.Errorf("the thinning may write %d bytes", bytes)
	}
	settle(t, l.Machine)
	if !l.Reclaimable().Backlog {
		t.Errorf("no further checkpoint is wanted: %+v", l.Reclaimable())
	}
}

func TestHistoryOwesReceiptsForAFastClocksIDsAndUntilSomeAreDropped(t *testing.T) {
	l := newExpiringLog(t, tiny)
	next := l.State().Settings.Successor(1)
	next.RetainIDs = MinRetainIDs
	l.apply(l.log.next(vsr.KindSettings, next.Encode()))
	payAhead := func() {
		ops := slices.Repeat([]ledger.Op{transfer(1, 0, 1)}, 1000)
		for i := range ops {
			ops[i].ID = datedID(l.rng, l.log.head.Time+int64(time.Hour))
		}
		l.apply(l.log.operations(ops...))
	}
	payAhead()
	l.thinAll()
	payAhead()
	if owed := l.Footprint().FutureKeptBytes / KeptReceiptBytes; owed < 990 || owed > 1000 {
		t.Errorf("history owes %d receipts", owed)
	}
}

func TestAPinnedCheckpointKeepsReceiptsThatLaterOnesHaveMerged(t *testing.T) {
	l := newExpiringLog(t, tiny)
	l.thinAll()
	pinned, first := l.State().Checkpoint, l.thinned()[0].Ref
	l.store.Pin(pinned)
	for range 3 {
		l.pay(1, false)
		l.thinAll()
	}
	held := l.store.Blobs().Has(first)
	l.store.Unpin(pinned)
	settle(t, l.Machine)
	if !held || l.store.Blobs().Has(first) {
		t.Errorf("the file was held while it was pinned: %t, and afterwards: %t", held, l.store.Blobs().Has(first))
	}
}

func TestCorruptKeptReceiptsAreFoundAndNeverTakenForAbsent(t *testing.T) {
	l := newExpiringLog(t, tiny)
	paid := l.pay(20, false)
	l.thinAll()
	ref := l.thinned()[0].Ref
	intact, file := must(l.store.Blobs().ReadAll(ref)), must(vfs.ReadFile(l.fs, ref.Path()))
	file[100]++
	check(t, vfs.WriteFileAtomic(l.fs, ref.Path(), file))
	if report := must(Verify(l.fs)); len(report.Problems) != 1 || report.Kept.Count != 22 {
		t.Errorf("verify reports %+v, and the problems %q", report.Kept, report.Problems)
	}

	scrubbed := open(t, l.fs.Clone(), tiny)
	for !must(scrubbed.store.Scrubber().Scrub(4096)) {
		continue
	}
	l.Machine = open(t, l.fs.Clone(), tiny)
	settle(t, l.Machine)
	retry := l.log.operations(paid[0])
	_, _, lookupErr := l.Lookup([]ledger.ID{paid[0].ID})
	if done, _, err := l.Apply([]*vsr.Entry{retry}, true); done != 0 || !errors.Is(err, storage.ErrDamaged) || !errors.Is(lookupErr, storage.ErrDamaged) {
		t.Fatalf("a retry gave %d, %v, and a look-up %v", done, err, lookupErr)
	}
	if want := []blob.Ref{ref}; !slices.Equal(l.store.Damaged(), want) || !slices.Equal(scrubbed.store.Damaged(), want) {
		t.Fatalf("the retry has found %v, and the scrubber %v", l.store.Damaged(), scrubbed.store.Damaged())
	}
	must(l.store.Blobs().Put(intact, int(ref.ChunkBytes)))
	if receipt := l.apply(retry)[0]; !receipt.Duplicate {
		t.Errorf("after the repair, the retry got %+v", receipt)
	}
}

// The index has dropped the ids that the newest checkpoint thinned. The checkpoint before has not closed their seconds.
func TestFallingBackOnAnEarlierCheckpointRunsNoThinnedIDAgain(t *testing.T) {
	l := newExpiringLog(t, tiny)
	paid := l.pay(400, true)
	l.checkpointAfter(2 * time.Minute)
	retry := l.log.operations(paid[200])
	l.apply(retry)
	l.checkpointAfter(time.Second)
	if ids := l.IndexStats().IDs; ids > 10 {
		t.Fatalf("the index still has %d ids", ids)
	}
	check(t, l.fs.Remove(l.State().Checkpoint.Manifest.Path()))
	check(t, vfs.WriteFileAtomic(l.fs, must(checkpoint.Markers(l.fs))[0].Path(), nil))
	s := open(t, l.fs.Clone(), tiny)
	settle(t, s)
	if done, out, err := s.Apply([]*vsr.Entry{retry}, true); done != 0 || !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("the retry gave %v and %v", out, err)
	}
}

// install copies and installs a peer's checkpoint, and returns how many files of receipts it then had to index.
func (l *expiringLog) install(peer *expiringLog, release bool) (indexed int) {
	options := tiny
	options.Probe = func(name string) {
		if name == "store: kept receipts indexed" {
			indexed++
		}
	}
	l.fs = l.fs.Clone()
	l.Machine = open(l.t, l.fs, options)
	settle(l.t, l.Machine)
	f := &fork{t: l.t.(*testing.T), own: l.Machine}
	check(l.t, f.copyFrom(peer.Machine))
	if release {
		l.store.ReleaseBefore(peer.State().Oldest)
		settle(l.t, l.Machine)
	}
	check(l.t, l.Install(peer.State().Checkpoint))
	settle(l.t, l.Machine)
	l.log = new(*peer.log)
	return indexed
}

// A copy releases what the peer has thinned or merged since, and then the log overtakes that copy.
func TestExpiredSegmentsThatAnAbandonedCopyReleasedAreMissedAndRunNoIDAgain(t *testing.T) {
	for _, thinned := range []bool{false, true} {
		own, peer := newExpiringLog(t, tiny), newExpiringLog(t, tiny)
		var paid []ledger.Op
		for _, l := range []*expiringLog{own, peer} {
			paid = l.pay(300, false)
			l.checkpointAfter(2 * time.Minute)
			if thinned {
				l.thinAll()
			}
		}
		for range 3 {
			peer.pay(400, false)
			peer.thinAll()
		}
		expired := own.store.Newest().Contents.Expired[0]
		check(t, (&fork{t: t, own: own.Machine}).copyFrom(peer.Machine))
		own.store.ReleaseBefore(peer.State().Oldest)
		settle(t, own.Machine)
		own.store.AbortInstall()
		settle(t, own.Machine)
		if expired.Thinned() != thinned || own.store.Blobs().Has(expired.Ref) {
			t.Fatalf("thinned %v: %+v was not released in that form", thinned, expired)
		}
		retry := own.log.operations(paid[0])
		for when, m := range map[string]*Machine{"at once": own.Machine, "after a restart": open(t, own.fs.Clone(), tiny)} {
			settle(t, m)
			if !slices.Contains(m.store.Damaged(), expired.Ref) {
				t.Errorf("thinned %v, %s: only %v await repair", thinned, when, m.store.Damaged())
			}
			if done, out, err := m.Apply([]*vsr.Entry{retry}, true); done != 0 || !errors.Is(err, storage.ErrDamaged) {
				t.Errorf("thinned %v, %s: the retry gave %v and %v", thinned, when, out, err)
			}
		}
		own.install(peer, false)
		own.requireDuplicates(paid)
	}
}

// Once both histories are thinned, no hash shows that they differ.
func TestNoIDOfAnotherHistoryHidesAKeptReceipt(t *testing.T) {
	for name, test := range map[string]struct{ copied, release bool }{
		"executed": {}, "executed and released": {release: true}, "copied earlier": {copied: true},
	} {
		t.Run(name, func(t *testing.T) {
			own, other, peer := newExpiringLog(t, tiny), newExpiringLog(t, tiny), newExpiringLog(t, tiny)
			if !test.copied {
				other = own
			}
			other.rng = rand.New(rand.NewPCG(2, 2))
			other.pay(300, false)
			other.thinAll()
			if test.copied {
				own.install(other, false)
			}
			paid := peer.pay(300, false)
			peer.thinAll()
			peer.checkpointAfter(0)
			own.install(peer, test.release)
			own.requireDuplicates(paid)
		})
	}
}

func TestAnInstallKeepsTheIndexOfAHistoryThatItContinues(t *testing.T) {
	own, peer := newExpiringLog(t, tiny), newExpiringLog(t, tiny)
	var paid []ledger.Op
	for _, l := range []*expiringLog{own, peer} {
		paid = l.pay(300, false)
		l.checkpointAfter(50 * time.Second)
		l.pay(300, false)
		l.checkpointAfter(0)
	}
	peer.checkpointAfter(30 * time.Second)
	peer.checkpointAfter(time.Second)
	if indexed := own.install(peer, true); indexed > 0 || own.State().Kept.Count != 302 {
		t.Errorf("%d files were indexed again, for %+v", indexed, own.State().Kept)
	}
	own.requireDuplicates(paid)
}

func TestRetainIDsFreesAnIDOnlyOnceItIsReportedAsForgotten(t *testing.T) {
	l := newExpiringLog(t, tiny)
	next := l.State().Settings.Successor(1)
	next.RetainIDs = MinRetainIDs
	l.apply(l.log.next(vsr.KindSettings, next.Encode()))
	old := l.pay(10, false)
	l.thinAll()
	l.checkpointAfter(MinRetainIDs / 2)
	young := l.pay(10, false)
	l.thinAll()
	l.checkpointAfter(MinRetainIDs/2 - time.Hour)
	l.requireDuplicates(old)
	if now, soon := l.ForgottenThrough(0), l.ForgottenThrough(l.log.head.Age+time.Hour); now != 0 || soon != 12 {
		t.Errorf("ids are forgotten through %d now, and through %d in an hour", now, soon)
	}
	l.checkpointAfter(time.Hour)
	l.requireDuplicates(young)
	if receipt := l.apply(l.log.operations(old[0]))[0]; receipt.Duplicate || l.ForgottenThrough(0) != 12 || l.State().Kept.Count != 10 {
		t.Errorf("a retry got %+v, with %+v and ids forgotten through %d", receipt, l.State().Kept, l.ForgottenThrough(0))
	}
}

func TestRaisingTheAgeAfterAnOutageKeepsTheLimitOnSize(t *testing.T) {
	const size = 8 << 10
	l := newExpiringLog(t, tiny)
	setLimits(t, l.Machine, l.log, limits{bytes: size, age: time.Minute})
	l.pay(600, false)
	l.checkpointAfter(0)
	l.log.head.Time += int64(55 * time.Second)
	setLimits(t, l.Machine, l.log, limits{bytes: size, age: time.Hour})
	for range 10 {
		l.pay(100, false)
		l.checkpointAfter(time.Second)
		if retained := l.State().RetainedBytes; retained > size+size/8+5<<10 {
			t.Fatalf("%d bytes are retained", retained)
		}
	}
}

func TestAFlippedBitInTheClosedSecondsCallsNoIDAbsent(t *testing.T) {
	l := newExpiringLog(t, tiny)
	paid := l.pay(20, true)
	l.thinAll()
	l.state.spent.closed.pages[0].number ^= 1
	if found, _, err := l.Lookup([]ledger.ID{paid[0].ID}); !errors.Is(err, storage.ErrDamaged) || l.State().Corruption == nil {
		t.Errorf("a look-up gave %v and %v", found, err)
	}
}

func TestAKeptReceiptThatTheIndexHidesIsFoundAfterAPeersHint(t *testing.T) {
	l := newExpiringLog(t, tiny)
	paid := l.pay(20, false)
	l.thinAll()
	check(t, l.store.Index().Truncate(0))
	check(t, l.store.Index().ScanKept(0, idindex.ThinnedSegment{First: 1, End: uint64(l.Last()) + 1}, func(func(*[16]byte, uint64)) error { return nil }))
	if record, err := l.MissedRecord(ledger.ScopedID{ID: paid[0].ID}, 3); record != nil || !errors.Is(err, storage.ErrBusy) {
		t.Fatalf("the hint gave %v and %v", record, err)
	}
	settle(t, l.Machine)
	l.requireDuplicates(paid)
}

// Each lane has a goroutine here, as in a server.
func TestThinningBesideEveryOtherLane(t *testing.T) {
	for seed := range uint64(4) {
		truth := makeSpentTruth(t, rand.New(rand.NewPCG(seed, 0)), map[string]int{})
		s, stop := open(t, memfs.New(), tiny), make(chan struct{})
		var lanes sync.WaitGroup
		for _, step := range []func() error{s.Flush, s.Compact, func() error {
			_, _, _ = s.Footprint(), s.Reclaimable(), s.Growth()
			_, _, err := s.Lookup([]ledger.ID{truth.sent[rand.IntN(len(truth.sent))].ID})
			return err
		}} {
			lanes.Go(func() {
				for ; !closed(stop); runtime.Gosched() {
					if err := step(); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		for rest := truth.entries; len(rest) > 0 && !t.Failed(); runtime.Gosched() {
			done, _, err := s.Apply(rest, false)
			if err != nil {
				t.Error(err)
			}
			rest = rest[done:]
		}
		close(stop)
		lanes.Wait()
		settle(t, s)
		if got, want := s.State(), truth.states[len(truth.entries)]; got != want {
			t.Fatalf("seed %d: ended as\n%+v, want\n%+v", seed, got, want)
		}
	}
}

// BenchmarkThinning reports the background time for each record of an expired segment, among a million accounts.
func BenchmarkThinning(b *testing.B) {
	const accounts, records = 1_000_000, 2_000_000
	for _, ids := range []string{"dated", "random"} {
		b.Run(ids, func(b *testing.B) {
			l := &expiringLog{t: b, log: newDatedChain(5), rng: rand.New(rand.NewPCG(1, 1)), Machine: open(b, must(vfs.OS(b.TempDir())), Options{MemoryBytes: 1})}
			settings := DefaultSettings()
			settings.RetainAge = time.Hour
			l.apply(l.log.next(vsr.KindFounding, settings.Encode()))
			ops, memo := make([]ledger.Op, 250), make([]byte, 32)
			fill := func(count int, op func(n uint64) ledger.Op) {
				for n := 0; n < count; n += len(ops) {
					for i := range ops {
						ops[i] = op(uint64(n + i))
					}
					l.log.wait(time.Second * time.Duration(len(ops)) / 120_000)
					applyAll(b, l.Machine, l.log.operations(ops...))
				}
			}
			fill(accounts, opening)
			l.checkpointAfter(2 * time.Hour)
			l.checkpointAfter(time.Minute)
			var spent, longest time.Duration
			for b.Loop() {
				fill(records, func(uint64) ledger.Op {
					op := transfer(l.rng.Uint64N(10_000), l.rng.Uint64N(accounts), l.rng.Uint64N(accounts))
					op.ID, op.Memo = randomID(l.rng), memo
					if ids == "dated" {
						op.ID = datedID(l.rng, l.log.head.Time)
					}
					return op
				})
				l.checkpointAfter(0)
				l.log.wait(2 * time.Hour)
				_, _, err := l.Apply([]*vsr.Entry{l.log.next(vsr.KindCheckpoint, nil)}, false)
				for check(b, err); l.thinningDue(l.snapshot.Load()); {
					start := time.Now()
					check(b, l.Compact())
					spent, longest = spent+time.Since(start), max(longest, time.Since(start))
				}
				l.checkpointAfter(time.Minute)
			}
			b.ReportMetric(float64(spent)/float64(b.N*records), "ns/record")
			b.ReportMetric(float64(longest.Microseconds())/1000, "longest-step-ms")
			b.ReportMetric(float64(l.State().Kept.Bytes)/float64(l.State().Kept.Count), "B/receipt")
			b.ReportMetric(float64(l.State().Kept.Count-accounts)/float64(b.N*records), "receipts/record")
		})
	}
}
