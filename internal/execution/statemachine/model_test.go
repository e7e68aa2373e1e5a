package statemachine

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var seeds = flag.Int("seeds", 100, "how many histories TestAgainstModel tries")

// TestAgainstModel executes one random log twice. The first store is undisturbed,
// and is compared with a model. The second gets the entries in random groups,
// falls behind with its disk, crashes, is corrupted and jumps to copied checkpoints, and
// must still give the same answers and write the same bytes.
func TestAgainstModel(t *testing.T) {
	t.Parallel()
	wanted := []string{
		"store: segments expired", "store: execution waits for the disk", "store: execution waits for the index",
		"store: segment indexed again", "store: a read found corruption", "store: the scrubber found corruption",
		"store: damaged checkpoint passed over", "store: execution used a prefetch", "store: opened without its accounts",
		"store: skipped to a bookmark", "store: bookmark passed over", "store: damage on the way to a bookmark",
		"installed", "repaired", "execution met damage",
	}
	for outcome := ledger.Applied; outcome <= ledger.TooManyAccounts; outcome++ {
		wanted = append(wanted, outcome.String())
	}
	runTrials(t, makeTruth, wanted)
}

// runTrials disturbs a store with the log of each seed, and demands that some rare paths are reached.
func runTrials(t *testing.T, makeTruth func(*testing.T, *rand.Rand, map[string]int) *truth, wanted []string) {
	reached := map[string]int{}
	count := *seeds
	if testing.Short() { // for the race detector, to which further logs show the same goroutines again
		count /= 5
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(uint64(seed), 0))
			r := &trial{t: t, rng: rng, truth: makeTruth(t, rng, reached), fs: memfs.New(), options: tiny, corrupts: seed%2 == 0}
			r.options.Probe = func(name string) { reached[name]++ }
			r.run()
		})
	}
	if testing.Short() || strings.Contains(flag.Lookup("test.run").Value.String(), "/") {
		return // only some seeds were asked for
	}
	for _, name := range wanted {
		if reached[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
	t.Log(reached)
}

// The truth is what an undisturbed store made of a log.
type truth struct {
	entries  []*vsr.Entry
	receipts [][]ledger.Receipt
	// These are indexed by the number of entries executed.
	states   []State
	accounts []map[ledger.ID]ledger.Account

	records []ledger.Record
	sent    []ledger.Op
	blobs   map[blob.Ref][]byte // all that it ever wrote
	// expired, if set, returns what a look-up finds after some entries, for an id that is not retained.
	expired func(entries vsr.Index, id ledger.ID) *ledger.Record
}

// randomSettings returns s with new sizes and a new retention, encoded.
func randomSettings(rng *rand.Rand, s Settings) []byte {
	s.SegmentBytes, s.CheckpointBytes, s.ChunkBytes = 64<<rng.IntN(8), 2048<<rng.IntN(4), 64<<rng.IntN(4)
	s.RetainBytes, s.RetainAge = 0, 0
	if rng.IntN(2) == 0 {
		s.RetainBytes = 256 << rng.IntN(6)
	}
	if rng.IntN(4) == 0 {
		s.RetainAge = time.Duration(5+rng.IntN(40)) * time.Microsecond
	}
	return s.Encode()
}

func makeTruth(t *testing.T, rng *rand.Rand, reached map[string]int) *truth {
	fs := memfs.New()
	s, log, load := open(t, fs, tiny), &chain{}, &workload{rng: rng, accounts: 8 << rng.IntN(7)}
	m := &model{latest: map[ledger.ID]ledger.Position{}, accounts: map[ledger.ID]ledger.Account{}}
	truth := &truth{states: []State{s.State()}, accounts: make([]map[ledger.ID]ledger.Account, 1), blobs: map[blob.Ref][]byte{}}
	for i := range 100 {
		var e *vsr.Entry
		var ops []ledger.Op
		switch draw := rng.IntN(40); {
		case i == 0:
			e = log.next(vsr.KindFounding, randomSettings(rng, Settings{}))
		case draw == 0:
			e = log.next(vsr.KindSettings, randomSettings(rng, s.State().Settings.Successor(ChangeID(i))))
		case draw == 4 && rng.IntN(4) == 0:
			m.limit = 1 + rng.Int64N(int64(load.accounts))
			next := s.State().Settings.Successor(ChangeID(i))
			next.MaxAccounts = m.limit
			e = log.next(vsr.KindSettings, next.Encode())
		case draw < 4 || i == 99:
			e = log.next([]vsr.Kind{vsr.KindCheckpoint, vsr.KindNoop, vsr.KindSeat}[i%3], nil)
		default:
			for range rng.IntN(1 << rng.IntN(7)) {
				ops = append(ops, load.next())
			}
			e = log.operations(ops...)
		}
		oldest := s.State().Oldest
		receipts := applyAll(t, s, e)
		for j, op := range ops {
			if want := m.submit(op, e.Time, oldest); receipts[j] != want {
				t.Fatalf("entry %d, %+v: got %+v, want %+v", e.Index, op, receipts[j], want)
			}
			reached[receipts[j].Outcome.String()]++
		}
		truth.entries, truth.receipts = append(truth.entries, e), append(truth.receipts, receipts)
		truth.states, truth.accounts = append(truth.states, s.State()), append(truth.accounts, maps.Clone(m.accounts))
		truth.archive(s)
	}
	truth.records, truth.sent = m.records, load.sent
	if report := must(Verify(fs)); len(report.Problems) > 0 || report.Replayed != (report.Oldest == 1) {
		t.Fatalf("a sound disk is reported as %+v", report)
	}
	return truth
}

func (truth *truth) archive(s *Machine) {
	var refs []blob.Ref
	if newest := s.store.Newest(); newest != nil {
		refs = slices.Clone(newest.StateBlobs)
		for _, each := range newest.Contents.Expired {
			refs = append(refs, each.Ref)
		}
	}
	for _, each := range written(s) {
		refs = append(refs, each.Ref)
	}
	for _, ref := range refs {
		if truth.blobs[ref] == nil {
			truth.blobs[ref] = must(s.store.Blobs().ReadAll(ref))
		}
	}
}

// A trial is the disturbed store.
type trial struct {
	t        *testing.T
	rng      *rand.Rand
	truth    *truth
	fs       *memfs.FS
	options  Options
	store    *Machine
	corrupts bool
	durable  vsr.Index          // the newest checkpoint that the store has reported
	target   storage.Checkpoint // may be stale after a restart
	released ledger.Position    // segments before this may have been given up for an install
}

var errPowerCut = errors.New("power cut")

func (r *trial) run() {
	r.store = open(r.t, r.fs, r.options)
	for step := 0; step < 3000 && int(r.state().Applied.Index) < len(r.truth.entries); step++ {
		if err := r.step(); errors.Is(err, errPowerCut) {
			r.restart()
		} else if err != nil && !r.excused(err) {
			r.t.Fatal(err)
		}
	}
	r.fs.FailAfter(0, nil)
	r.restart()
	r.heal()
}

func (r *trial) excused(err error) bool {
	return errors.Is(err, storage.ErrBusy) || r.mayBeDamaged() && errors.Is(err, storage.ErrDamaged)
}

func (r *trial) mayBeDamaged() bool {
	return r.corrupts || r.store.snapshot.Load().history.FirstID() < r.released
}

func (r *trial) step() error {
	switch draw := r.rng.IntN(200); {
	case draw < 30:
		return r.apply()
	case draw < 45:
		r.queuePrefetch()
	case draw < 55:
		return r.store.Prefetch()
	case draw < 110:
		return r.store.Flush()
	case draw < 140:
		return r.store.Compact()
	case draw < 175:
		return r.read()
	case draw < 181:
		_, err := r.store.store.Scrubber().Scrub(1000)
		return err
	case draw < 184:
		return r.repair()
	case draw < 188:
		r.fs.FailAfter(r.rng.IntN(30), errPowerCut)
	case draw < 192 && r.corrupts:
		r.fs.Corrupt(r.rng, nil)
	case draw == 192 && r.rng.IntN(4) == 0:
		return r.beginInstall(r.truth.states[min(int(r.state().Applied.Index)+r.rng.IntN(30), len(r.truth.entries))].Checkpoint)
	case draw == 193 && r.rng.IntN(4) == 0:
		r.store.store.AbortInstall()
		r.target = storage.Checkpoint{}
	case draw > 193 && r.target != (storage.Checkpoint{}):
		return r.copy(r.rng.IntN(20))
	}
	return nil
}

// state returns the store's state, having checked it.
func (r *trial) state() State {
	got := r.store.State()
	want := r.truth.states[got.Applied.Index]
	want.IndexBacklog = got.IndexBacklog
	want.FlushDue, want.CompactDue, want.Checkpointing = got.FlushDue, got.CompactDue, got.Checkpointing
	want.HistoryDue, want.StateDue, want.IndexDue, want.ThinDue = got.HistoryDue, got.StateDue, got.IndexDue, got.ThinDue
	want.CollectDue, want.Receiving = got.CollectDue, got.Receiving
	want.Checkpoint = r.truth.states[got.Checkpoint.Base.Index].Checkpoint
	want.Written = want.Checkpoint
	if r.mayBeDamaged() {
		want.Damaged = got.Damaged
	}
	if got != want {
		r.t.Fatalf("state is\n%+v, want\n%+v", got, want)
	}
	r.durable = got.Checkpoint.Base.Index
	return got
}

func (r *trial) restart() {
	if r.rng.IntN(2) == 0 {
		r.fs = r.fs.Crash(r.rng)
	} else {
		r.fs = r.fs.Clone()
	}
	r.store = open(r.t, r.fs, r.options)
	if index := r.store.State().Applied.Index; index < r.durable && !r.corrupts {
		r.t.Fatalf("the checkpoint at %d was durable, but the store resumed at %d", r.durable, index)
	}
	logged := vsr.Index(1 + r.rng.IntN(2*len(r.truth.entries)))
	check(r.t, r.store.SkipToBookmark(func(p vsr.Point) bool { return p.Index <= logged }))
}

// queuePrefetch announces entries that are to come, or one that a view change will undo.
func (r *trial) queuePrefetch() {
	applied := r.state().Applied
	if r.rng.IntN(8) == 0 {
		r.store.QueuePrefetch([]*vsr.Entry{(&chain{head: applied}).operations(r.truth.sent[r.rng.IntN(len(r.truth.sent))])})
	}
	ahead := r.truth.entries[applied.Index:]
	r.store.QueuePrefetch(ahead[:min(len(ahead), r.rng.IntN(40))])
}

func (r *trial) apply() error {
	applied := int(r.state().Applied.Index)
	from := max(0, applied-r.rng.IntN(2))
	if r.rng.IntN(2) == 0 {
		r.store.Bookmark()
	}
	done, out, err := r.store.Apply(r.truth.entries[from:min(applied+1+r.rng.IntN(8), len(r.truth.entries))], true)
	for i := applied; i < from+done; i++ {
		if !slices.Equal(out[i-from], r.truth.receipts[i]) {
			r.t.Fatalf("entry %d: got %+v, want %+v", i+1, out[i-from], r.truth.receipts[i])
		}
	}
	state := r.state()
	if int(state.Applied.Index) != from+done {
		r.t.Fatalf("Apply did %d entries after %d, but the store is at %d", done, from, state.Applied.Index)
	}
	if err == nil && from+done == applied && !state.FlushDue && !state.CompactDue {
		r.t.Fatal("Apply waits, but nothing is due")
	}
	if errors.Is(err, storage.ErrDamaged) {
		r.options.Probe("execution met damage")
	}
	return err
}

func (r *trial) read() error {
	state, op := r.state(), r.truth.sent[r.rng.IntN(len(r.truth.sent))]
	accounts, at, err := r.store.Accounts([]ledger.ID{op.Debit})
	if err != nil {
		return err
	}
	if want, exists := r.truth.accounts[state.Applied.Index][op.Debit]; at != state.Position || exists != (accounts[0] != nil) || exists && *accounts[0] != want {
		r.t.Fatalf("account is %+v at %d, want %+v", accounts[0], at, want)
	}
	return errors.Join(r.lookup(state, op.ID), r.tail(state, ledger.Position(1+r.rng.Uint64N(uint64(state.Position+2)))))
}

func (r *trial) lookup(state State, id ledger.ID) error {
	found, at, err := r.store.Lookup([]ledger.ID{id})
	if err != nil {
		return err
	}
	var want *ledger.Record
	for _, record := range r.truth.records[state.Oldest-1 : state.Position] {
		if record.Op.ID == id {
			want = &record
		}
	}
	if want == nil && r.truth.expired != nil {
		want = r.truth.expired(state.Applied.Index, id)
	}
	if at != state.Position || !reflect.DeepEqual(found[0], want) {
		r.t.Fatalf("look-up found %+v at %d, want %+v", found[0], at, want)
	}
	return nil
}

func (r *trial) tail(state State, from ledger.Position) error {
	records, err := r.store.Records(from, 1<<r.rng.IntN(15))
	if expired, ok := errors.AsType[*storage.ExpiredError](err); ok && from < state.Oldest && expired.Oldest == state.Oldest {
		return nil
	} else if err != nil {
		return err
	}
	if from < state.Oldest || (len(records) == 0) != (from > state.Position) {
		r.t.Fatalf("got %d records from %d, of %d to %d", len(records), from, state.Oldest, state.Position)
	}
	if len(records) > 0 && !reflect.DeepEqual(records, r.truth.records[from-1 : state.Position][:len(records)]) {
		r.t.Fatalf("wrong records from %d: %+v", from, records)
	}
	return nil
}

// fetch stands in for a peer. Like one, it lacks a segment that expired before
// it was ever listed.
func (r *trial) fetch(ref blob.Ref) error {
	if r.truth.blobs[ref] == nil {
		return nil
	}
	_, err := r.store.store.Blobs().Put(r.truth.blobs[ref], int(ref.ChunkBytes))
	return err
}

func (r *trial) repair() error {
	for _, ref := range r.store.store.Damaged() {
		r.options.Probe("repaired")
		if err := r.fetch(ref); err != nil {
			return err
		}
	}
	return nil
}

func (r *trial) beginInstall(c storage.Checkpoint) error {
	r.target = c
	if c == (storage.Checkpoint{}) {
		return nil
	}
	r.released = max(r.released, r.truth.states[c.Base.Index].Oldest)
	return r.copy(0)
}

// copy fetches some blobs of the target, and installs it if none is left.
func (r *trial) copy(count int) error {
	if err := r.fetch(r.target.Manifest); err != nil {
		return err
	}
	plan, err := r.store.BeginInstall(r.target)
	if err != nil {
		return err
	}
	r.store.store.ReleaseBefore(plan.Oldest)
	for _, ref := range slices.DeleteFunc(append(plan.Segments, plan.State...), r.store.store.Blobs().Has) {
		count--
		if count < 0 {
			return nil
		}
		if err := r.fetch(ref); err != nil {
			return err
		}
		if r.rng.IntN(3) > 0 {
			if _, err := r.store.store.IndexCopied(nil); err != nil {
				return err
			}
		}
	}
	jumps := r.store.State().Applied.Index < r.target.Base.Index
	if err := r.store.Install(r.target); err != nil {
		return err
	}
	if r.store.State().Applied.Index < r.target.Base.Index {
		r.t.Fatal("the install did not take")
	}
	r.options.Probe("installed")
	if jumps {
		r.released = 0
	}
	r.target = storage.Checkpoint{}
	return nil
}

// heal ends the faults and demands that the store reaches the end of the log,
// with all its history and no file to spare.
func (r *trial) heal() {
	r.store.store.AbortInstall()
	final := r.truth.states[len(r.truth.entries)]
	for round := 0; r.state().Applied != final.Applied; round++ {
		err := r.apply()
		settle(r.t, r.store)
		if round > 1000 || err != nil && !r.excused(err) {
			r.t.Fatalf("stuck: %v", err)
		}
		check(r.t, r.repair())
	}
	for wrapped := false; !wrapped; {
		wrapped = must(r.store.store.Scrubber().Scrub(4096))
	}
	check(r.t, errors.Join(r.repair(), r.store.ensureAccounts()))
	settle(r.t, r.store)
	if got := r.state(); got != final {
		r.t.Fatalf("ended as\n%+v, want\n%+v", got, final)
	}
	for from := final.Oldest; from <= final.Position; from += 7 {
		check(r.t, errors.Join(r.tail(final, from), r.lookup(final, r.truth.records[from-1].Op.ID)))
	}
	for i := 0; r.truth.expired != nil && i < len(r.truth.sent); i += 3 {
		check(r.t, r.lookup(final, r.truth.sent[i].ID))
	}
	if report := must(Verify(r.fs)); len(report.Problems) > 0 {
		r.t.Fatal(report.Problems)
	}
	check(r.t, r.store.store.Collect())
	most, sealed := 0, r.store.snapshot.Load().history.HeldCount()
	for _, k := range r.store.store.Checkpoints() {
		most += len(k.StateBlobs)
		if k.Checkpoint != final.Checkpoint {
			most += len(k.Contents.Thinned())
		}
	}
	if names := must(r.fs.List("blobs")); len(names) > most+sealed {
		r.t.Fatalf("%q remain for %d segments and %d parts", names, sealed, most)
	}
}
