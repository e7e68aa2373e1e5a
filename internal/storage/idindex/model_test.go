package idindex

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

var (
	testKey  = [16]byte{1, 2, 3}
	errCrash = errors.New("power cut")
)

const testEpoch = 1_800_000_000_000 // milliseconds

func randomID(rng *rand.Rand) (id [16]byte) {
	binary.LittleEndian.PutUint64(id[:], rng.Uint64())
	binary.LittleEndian.PutUint64(id[8:], rng.Uint64())
	return id
}

func v4(rng *rand.Rand) [16]byte {
	id := randomID(rng)
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return id
}

func v7(rng *rand.Rand, milliseconds uint64) [16]byte {
	id := randomID(rng)
	binary.BigEndian.PutUint64(id[:], milliseconds<<16|0x7000|rng.Uint64N(0x1000))
	id[8] = id[8]&0x3f | 0x80
	return id
}

// A model drives an index as a store would, and knows the whole history.
type model struct {
	t       *testing.T
	rng     *rand.Rand
	fs      *memfs.FS
	options Options
	index   *Index

	history   [][16]byte // by position; the zeroth is unused
	segments  []span     // the sealed ones
	oldest    uint64
	next      uint64 // to be added; behind the history after a restart
	corrupted bool
	reached   map[string]int
}

// TestAgainstModel checks the index's guarantee: Find either reports every true position or returns
// an error. The faults are crashes at any call, corruption, truncation and expiry.
func TestAgainstModel(t *testing.T) {
	reached := map[string]int{}
	unreached := []string{"crash", "refused", "damaged", "evicted", "compacting", "jump", "full", "overlap", "shared filter", "partitioned", "shortened", "truncated"}
	const seeds, shortSeeds = 80, 12
	for seed := range uint64(seeds) {
		// Any change to compaction moves the rare paths to other seeds, so a short run goes on until it has seen them all.
		if testing.Short() && seed >= shortSeeds && len(unreached) == 0 {
			break
		}
		rng := rand.New(rand.NewPCG(seed, 0))
		m := &model{t: t, rng: rng, fs: memfs.New(), history: make([][16]byte, 1), oldest: 1, next: 1, reached: reached}
		m.options = Options{MemoryBytes: 1 << (10 + rng.IntN(12)), BlockBytes: 256 << (rng.IntN(5) / 4 * 4), StepBytes: 256 << rng.IntN(6)}
		m.options.SplitIDs = 1 << (6 + rng.IntN(6))
		m.restart()
		for range 600 {
			if err := m.step(seed%2 == 1); errors.Is(err, errCrash) {
				reached["crash"]++
				m.restart()
			} else if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if t.Failed() {
				t.Fatalf("seed %d", seed)
			}
		}
		m.restart()
		m.checkEverything()
		unreached = slices.DeleteFunc(unreached, func(path string) bool { return reached[path] > 0 })
	}
	if len(unreached) > 0 {
		t.Errorf("no seed reached %q", unreached)
	}
}

func (m *model) step(corrupt bool) error {
	stats := m.index.Stats()
	m.reached["damaged"] += int(stats.Damaged)
	m.reached["evicted"] += stats.Evicted
	m.reached["shared filter"] += len(m.index.background.sharedFilters)
	m.reached["partitioned"] += len(m.index.runs.lists[0])
	m.reached["shortened"] += len(m.index.runs.shortened)
	m.reached["compacting"] += len(m.index.background.compactions)
	switch choice := m.rng.IntN(100); {
	case choice < 30:
		m.add()
	case choice < 55:
		for range m.rng.IntN(30) << (m.rng.IntN(2) * 3) { // a split takes more than 64 steps
			if err := m.index.Work(); err != nil {
				return err
			}
		}
	case choice < 80:
		return m.findSome()
	case choice < 90:
		return m.reindex(m.rng.IntN(8))
	case choice < 93:
		_, err := m.index.Scrub(m.rng.Int64N(20_000))
		return err
	case choice < 95 && len(m.segments) > 20:
		m.oldest = max(m.oldest, min(m.segments[m.rng.IntN(len(m.segments)/2)].first, m.next))
		m.index.Expire(m.oldest)
		m.index.MarkCheckpointed(m.segments[len(m.segments)-4].first)
	case choice == 95:
		m.fs.FailAfter(m.rng.IntN(40), errCrash)
	case choice == 96:
		m.jump()
	case choice == 97 && corrupt:
		m.fs.Corrupt(m.rng, func(string) bool { return true })
		m.corrupted = true
	case choice == 99 && len(m.segments) > 0:
		return m.truncate()
	case choice == 98 && len(m.segments) > 0: // a stretch that straddles what is there
		end := m.segments[len(m.segments)-1].end
		first := 1 + m.rng.Uint64N(end-1)
		m.reached["overlap"]++
		return m.index.AddSegment(first, m.history[first:min(end, first+m.rng.Uint64N(200))])
	}
	return nil
}

func (m *model) newID() [16]byte {
	now := testEpoch + uint64(len(m.history))*50
	switch m.rng.IntN(8) {
	case 0, 1, 2:
		return v7(m.rng, now)
	case 3:
		return v7(m.rng, now+m.rng.Uint64N(1<<m.rng.IntN(40))-1<<20)
	case 4:
		return m.history[m.rng.IntN(len(m.history))] // as happens once an id has expired
	default:
		return randomID(m.rng)
	}
}

func (m *model) unsealedFrom() uint64 {
	if len(m.segments) == 0 {
		return 1
	}
	return m.segments[len(m.segments)-1].end
}

// extend lengthens the history, and reports whether that ended a segment.
func (m *model) extend() (sealed bool) {
	for range 1 + m.rng.IntN(30) {
		m.history = append(m.history, m.newID())
	}
	sealed = m.rng.IntN(2) == 0
	if sealed {
		m.segments = append(m.segments, span{m.unsealedFrom(), uint64(len(m.history))})
	}
	return sealed
}

func (m *model) add() {
	if m.index.Full() {
		m.reached["full"]++
		if !m.index.Due() {
			m.t.Error("full, but with no work due")
		}
		return
	}
	if m.next == uint64(len(m.history)) {
		m.extend()
	}
	end := uint64(len(m.history))
	i := slices.IndexFunc(m.segments, func(s span) bool { return s.contains(m.next) })
	if i >= 0 {
		end = m.segments[i].end
	}
	m.index.Add(m.next, m.history[m.next:end])
	m.next = end
	if i >= 0 {
		m.index.Seal()
	}
}

// jump skips ahead, as when a checkpoint is installed.
func (m *model) jump() {
	m.reached["jump"]++
	for !m.extend() || m.rng.IntN(4) > 0 {
		continue
	}
	m.next = m.unsealedFrom()
}

// truncate gives up the newest segments, so that other ids take their positions.
func (m *model) truncate() error {
	kept := len(m.segments) - 1 - m.rng.IntN(min(len(m.segments), 10))
	end := m.segments[kept].first
	if end < m.oldest {
		return nil
	}
	if err := m.index.Truncate(end); err != nil {
		return err
	}
	m.reached["truncated"]++
	m.history, m.segments, m.next = m.history[:end], m.segments[:kept], end
	return nil
}

// restart cuts the power, and goes back to a recent segment's start.
func (m *model) restart() {
	m.fs = m.fs.Crash(m.rng)
	m.options.Secret = m.rng.Uint64()
	var err error
	if m.index, err = Open(m.fs, testKey, m.options); err != nil {
		m.t.Fatal(err)
	}
	m.next = m.unsealedFrom()
	if back := m.rng.IntN(4); back > 0 && back <= len(m.segments) {
		m.next = max(m.oldest, m.segments[len(m.segments)-back].first)
	}
}

// reindex adds up to limit uncovered segments, newest first.
func (m *model) reindex(limit int) error {
	for _, s := range slices.Backward(m.segments) {
		if limit > 0 && s.end > m.oldest && !m.index.Covers(s.first, s.end-1) {
			if err := m.index.AddSegment(s.first, m.history[s.first:s.end]); err != nil {
				return err
			}
			if !m.index.Covers(s.first, s.end-1) {
				m.t.Errorf("segment %v is not covered after it was added", s)
			}
			limit--
		}
	}
	if m.index.Covers(m.oldest, m.next-1) {
		m.index.Settle()
	}
	return nil
}

func (m *model) findSome() error {
	ids := [][16]byte{v4(m.rng)}
	for range m.rng.IntN(60) {
		ids = append(ids, m.history[m.rng.IntN(len(m.history))])
	}
	wasCovered := m.index.Covers(m.oldest, m.next-1)
	err := m.find(ids)
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	m.reached["refused"]++
	if wasCovered && !m.corrupted {
		m.t.Errorf("refused without cause: %v", err)
	}
	return nil
}

// find checks for exactly the true positions: at these sizes no hashes collide.
func (m *model) find(ids [][16]byte) error {
	got := make([][]uint64, len(ids))
	if err := m.index.Find(m.oldest, m.next-1, ids, func(i int, position uint64) { got[i] = append(got[i], position) }); err != nil {
		return err
	}
	want := make(map[[16]byte][]uint64, len(ids))
	for _, id := range ids {
		want[id] = nil
	}
	for position := m.oldest; position < m.next; position++ {
		if positions, checksPerID := want[m.history[position]]; checksPerID {
			want[m.history[position]] = append(positions, position)
		}
	}
	for i, id := range ids {
		slices.Sort(got[i])
		if !slices.Equal(slices.Compact(got[i]), want[id]) {
			m.t.Errorf("id %x: found at %v, but is at %v", id, got[i], want[id])
		}
	}
	return nil
}

// checkEverything demands that a scrub and reindexing heal whatever happened.
func (m *model) checkEverything() {
	for wrapped := false; !wrapped; {
		var err error
		if wrapped, err = m.index.Scrub(1 << 20); err != nil {
			m.t.Fatal(err)
		}
	}
	if err := m.reindex(len(m.segments)); err != nil {
		m.t.Fatal(err)
	}
	finishWork(m.t, m.index)
	if err := errors.Join(m.find(m.history), m.index.Close()); err != nil {
		m.t.Fatal(err)
	}
}

func finishWork(t testing.TB, x *Index) {
	t.Helper()
	for x.Due() {
		if err := x.Work(); err != nil {
			t.Fatal(err)
		}
	}
}
