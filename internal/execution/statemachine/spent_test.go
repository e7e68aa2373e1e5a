package statemachine

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const year = 365 * 24 * time.Hour

func randomID(rng *rand.Rand) (id ledger.ID) {
	binary.BigEndian.PutUint64(id[:], rng.Uint64())
	binary.BigEndian.PutUint64(id[8:], rng.Uint64())
	return id
}

func datedID(rng *rand.Rand, nanoseconds int64) ledger.ID {
	id := randomID(rng)
	binary.BigEndian.PutUint64(id[:], uint64(nanoseconds/1e6)<<16|0x7000|uint64(id[7]))
	id[8] = id[8]&0x3f | 0x80
	return id
}

func newDatedChain(version vsr.Version) *chain {
	c := &chain{version: version}
	c.head.Time = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	return c
}

func (c *chain) wait(d time.Duration) { c.head.Time, c.head.Age = c.head.Time+int64(d), c.head.Age+d }

// A spentModel is the rule for expired ids, written as plainly as possible. The machine tells it only which
// segments are thinned when, and how far ids are forgotten.
type spentModel struct {
	model
	closedAt  map[int64]vsr.Index           // the entry at which each second was closed
	lostUntil time.Time                     // the last date that the upgrade has closed
	upgradeAt vsr.Index                     // or zero
	goneAt    map[ledger.Position]vsr.Index // the entry from which nothing is left of a record but its second
	forgotten []ledger.Position             // the last position that is forgotten, after each number of entries
	reached   map[string]int
}

func dateOf(id ledger.ID) (second int64, dated bool) {
	return int64(binary.BigEndian.Uint64(id[:])>>16) / 1000, id[6]&0xf0 == 0x70 && id[8]&0xc0 == 0x80
}

func (m *spentModel) closed(entries vsr.Index, id ledger.ID) bool {
	second, dated := dateOf(id)
	at, closed := m.closedAt[second]
	date := time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16)).UTC()
	byUpgrade := m.upgradeAt != 0 && m.upgradeAt <= entries && date.Year() >= 2026 && !date.After(m.lostUntil)
	return dated && (closed && at <= entries || byUpgrade)
}

func (m *spentModel) held(entries vsr.Index, p ledger.Position) bool {
	at, gone := m.goneAt[p]
	return p > m.forgotten[entries] && !(gone && at <= entries)
}

func (m *spentModel) answer(op ledger.Op, e *vsr.Entry, oldest ledger.Position) ledger.Receipt {
	first := m.latest[op.ID]
	held := m.held(e.Index-1, first)
	if op.Kind == ledger.Transfer && m.closed(e.Index-1, op.ID) && !(held && m.records[first-1].Op.Equal(&op)) {
		return ledger.Receipt{Outcome: ledger.IDExpired}
	}
	if !held {
		if first > m.forgotten[e.Index-1] && op.Kind == ledger.Transfer {
			panic("the model lets a transfer run twice")
		}
		return m.submit(op, e.Time, first+1)
	}
	receipt := m.submit(op, e.Time, first)
	if first < oldest {
		m.reached["expired id is "+map[bool]string{true: "a duplicate", false: "a conflict"}[receipt.Duplicate]]++
	}
	return receipt
}

func (m *spentModel) thin(span segment.Span, at vsr.Index) {
	records, counts := m.records[span.First-1:span.End()-1], map[int64]int{}
	for _, r := range records {
		second, dated := dateOf(r.Op.ID)
		if now := r.Time / 1e9; dated && r.Op.Kind == ledger.Transfer && second <= now+5 && second >= now-365*86400 {
			counts[second]++
		}
	}
	for _, r := range records {
		if second, dated := dateOf(r.Op.ID); dated && r.Op.Kind == ledger.Transfer && counts[second] >= 8 {
			m.goneAt[r.Position], m.closedAt[second] = at, cmp.Or(m.closedAt[second], at)
		}
	}
}

// upgrade closes the seconds of what version 4 has expired.
func (m *spentModel) upgrade(e *vsr.Entry, before State) {
	if before.Oldest > 1 {
		oldest := e.Time
		if before.Oldest <= before.Position {
			oldest = m.records[before.Oldest-1].Time
		}
		m.upgradeAt, m.lostUntil = e.Index, time.Unix(0, min(oldest+5e9, (oldest+e.Time)/2))
	}
}

// lookup returns what is left of an id that is not retained.
func (m *spentModel) lookup(entries vsr.Index, oldest ledger.Position, id ledger.ID) *ledger.Record {
	for _, r := range m.records[:oldest-1] {
		if r.Op.ID == id && m.held(entries, r.Position) {
			r.Op = ledger.Op{ID: id}
			return &r
		}
	}
	if m.closed(entries, id) {
		return &ledger.Record{Outcome: ledger.IDExpired, Op: ledger.Op{ID: id}}
	}
	return nil
}

// A hostileLoad draws retries of every age, wrong clocks, and ids that are used for another operation.
type hostileLoad struct {
	rng         *rand.Rand
	randomShare float64
	sent        []ledger.Op
}

func (l *hostileLoad) batch(now int64) []ledger.Op {
	skew := []time.Duration{0, 0, 0, 0, 4 * time.Second, 20 * time.Second, -time.Minute, year, -50 * year}[l.rng.IntN(9)]
	ops := make([]ledger.Op, 1+l.rng.IntN(50))
	for i := range ops {
		op := transfer(1, 0, 1+l.rng.Uint64N(2)) // account 2 is never opened
		op.ID = datedID(l.rng, now+int64(skew))
		if l.rng.Float64() < l.randomShare {
			op.ID = randomID(l.rng)
		}
		switch earlier, draw := l.sent[len(l.sent)-1-l.rng.IntN(min(len(l.sent), 4<<l.rng.IntN(12)))], l.rng.IntN(100); {
		case draw < 25:
			op = earlier
		case draw < 29:
			op.ID, op.Amount = earlier.ID, 7
		case draw < 31:
			op = opening(0)
			op.ID = earlier.ID
		}
		ops[i], l.sent = op, append(l.sent, op)
	}
	return ops
}

func hostileSettings(rng *rand.Rand, s Settings, version vsr.Version) []byte {
	s.SegmentBytes, s.CheckpointBytes, s.ChunkBytes = 512<<rng.IntN(6), 4096<<rng.IntN(3), 256
	s.RetainBytes, s.RetainAge, s.RetainIDs = rng.Int64N(4)*2000, time.Duration(rng.IntN(3))*9*time.Second, 0
	if version >= 5 && rng.IntN(3) == 0 {
		s.RetainIDs = MinRetainIDs
	}
	return s.Encode()
}

// hostileEntry draws the next entry of a log that is upgraded from version 4 at some entry.
func hostileEntry(rng *rand.Rand, log *chain, load *hostileLoad, settings Settings, upgradeAt vsr.Index) (*vsr.Entry, []ledger.Op) {
	log.wait([]time.Duration{0, time.Duration(rng.Int64N(2e9))}[min(rng.IntN(4), 1)])
	switch index, draw := log.head.Index+1, rng.IntN(100); {
	case index == 1:
		return log.next(vsr.KindFounding, hostileSettings(rng, Settings{}, log.version)), nil
	case index == 2:
		return log.operations(load.sent...), load.sent
	case index == upgradeAt:
		log.version = 5
		return log.next(vsr.KindUpgrade, nil), nil
	case draw < 4:
		return log.next(vsr.KindSettings, hostileSettings(rng, settings.Successor(1), log.version)), nil
	case draw < 10:
		return log.next(vsr.KindCheckpoint, nil), nil
	case draw < 12:
		log.wait(13 * time.Hour)
	}
	ops := load.batch(log.head.Time)
	return log.operations(ops...), ops
}

// makeSpentTruth executes a hostile log, and compares every answer with the model's.
func makeSpentTruth(t *testing.T, rng *rand.Rand, reached map[string]int) *truth {
	fs, upgradeAt := memfs.New(), vsr.Index(rng.IntN(2)*(3+rng.IntN(40)))
	s, log := open(t, fs, tiny), newDatedChain(map[bool]vsr.Version{true: 5, false: 4}[upgradeAt == 0])
	load := &hostileLoad{rng: rng, randomShare: []float64{0, 0.01, 0.3, 1}[rng.IntN(4)], sent: []ledger.Op{opening(0), opening(1)}}
	m := &spentModel{closedAt: map[int64]vsr.Index{}, goneAt: map[ledger.Position]vsr.Index{}, forgotten: []ledger.Position{0}, reached: reached}
	m.model = model{latest: map[ledger.ID]ledger.Position{}, accounts: map[ledger.ID]ledger.Account{}}
	truth := &truth{states: []State{s.State()}, accounts: make([]map[ledger.ID]ledger.Account, 1), blobs: map[blob.Ref][]byte{}}
	var ages []time.Duration // of the records
	for len(truth.entries) < 150 || s.snapshot.Load().thinning != nil || s.State().SinceCheckpoint > 0 {
		before, checkpoint := s.State(), s.store.Newest()
		e, ops := hostileEntry(rng, log, load, before.Settings, upgradeAt)
		receipts := applyAll(t, s, e)
		for i, op := range ops {
			if want := m.answer(op, e, before.Oldest); receipts[i] != want {
				t.Fatalf("entry %d, %+v: got %+v, want %+v", e.Index, op, receipts[i], want)
			}
			reached[receipts[i].Outcome.String()]++
		}
		ages = append(ages, slices.Repeat([]time.Duration{e.Age}, len(m.records)-len(ages))...)

		snap, forgotten := s.snapshot.Load(), m.forgotten[e.Index-1]
		switch now := snap.spent.forgottenThrough; {
		case log.version == 4:
			forgotten = s.State().Oldest - 1
		case e.Kind == vsr.KindUpgrade:
			m.upgrade(e, before)
		case now > forgotten:
			forgotten = now
			for p := now; p > m.forgotten[e.Index-1]; p-- { // only receipts count, and not ids that a closed second covers
				if _, dated := dateOf(m.records[p-1].Op.ID); !dated && (snap.settings.RetainIDs == 0 || e.Age-ages[p-1] < MinRetainIDs) {
					t.Fatalf("entry %d forgets position %d too soon", e.Index, p)
				}
			}
		}
		m.forgotten = append(m.forgotten, forgotten)
		for i := 0; checkpoint != nil && i < len(checkpoint.Contents.Expired); i++ {
			if each := checkpoint.Contents.Expired[i]; !each.Thinned() && each.End() <= snap.history.FirstRecord() {
				m.thin(each.Span, e.Index)
			}
		}
		truth.entries, truth.receipts = append(truth.entries, e), append(truth.receipts, receipts)
		truth.states, truth.accounts = append(truth.states, s.State()), append(truth.accounts, maps.Clone(m.accounts))
		truth.archive(s)
	}
	truth.records, truth.sent = m.records, load.sent
	truth.expired = func(entries vsr.Index, id ledger.ID) *ledger.Record {
		return m.lookup(entries, truth.states[entries].Oldest, id)
	}
	return truth
}

// TestSpentIDsAgainstModel is [TestAgainstModel] for a log whose expired ids are kept.
func TestSpentIDsAgainstModel(t *testing.T) {
	t.Parallel()
	runTrials(t, makeSpentTruth, []string{
		"expired id is a duplicate", "expired id is a conflict", "id-expired", "installed", "repaired", "execution met damage",
		"store: segments thinned", "store: kept receipts merged", "store: kept receipts dropped", "store: kept receipt found",
		"store: kept receipts indexed", "store: a read found corrupt kept receipts", "store: execution waits for a thinning",
		"store: index of released segments discarded", "store: skipped to a bookmark", "store: execution used a prefetch",
	})
}

func TestASpellOfClocksAYearAheadClosesOnlyItsOwnSeconds(t *testing.T) {
	rng, c, s := rand.New(rand.NewPCG(1, 1)), newDatedChain(5), open(t, memfs.New(), tiny)
	settings := Settings{SegmentBytes: 500, CheckpointBytes: 1000, ChunkBytes: 256, RetainAge: time.Second}
	applyAll(t, s, c.next(vsr.KindFounding, settings.Encode()), c.operations(opening(0), opening(1)))
	now := c.head.Time
	for second := range 120 {
		now += int64(time.Second)
		clock := now
		if 20 <= second && second < 40 {
			clock += int64(year)
		}
		c.head.Time, c.head.Age = max(c.head.Time, clock), c.head.Age+time.Second
		ops := slices.Repeat([]ledger.Op{transfer(1, 0, 1)}, 30)
		for i := range ops {
			ops[i].ID = datedID(rng, clock)
		}
		if got := applyAll(t, s, c.operations(ops...))[0]; got.Outcome != ledger.Applied {
			t.Fatalf("after %d s a new transfer is %v", second, got.Outcome)
		}
	}
	if kept := s.State().Kept.Count; kept != 2 {
		t.Fatalf("%d receipts are kept, and only the two openings need be", kept)
	}
}

func TestAnUpgradeWithAShortHistoryRunsNoLostUUIDv7AndRefusesNoNewOne(t *testing.T) {
	rng, c, s := rand.New(rand.NewPCG(1, 1)), newDatedChain(4), open(t, memfs.New(), tiny)
	settings := Settings{SegmentBytes: 200, CheckpointBytes: 500, ChunkBytes: 256, RetainBytes: 1000}
	applyAll(t, s, c.next(vsr.KindFounding, settings.Encode()), c.operations(opening(0), opening(1)))
	var paid []ledger.Op
	pay := func() ledger.Outcome {
		c.wait(5 * time.Millisecond)
		op := transfer(1, 0, 1)
		op.ID = datedID(rng, c.head.Time-int64(20*time.Millisecond))
		paid = append(paid, op)
		return applyAll(t, s, c.operations(op))[0].Outcome
	}
	for range 300 {
		pay()
	}
	c.version = 5
	applyAll(t, s, c.next(vsr.KindUpgrade, nil))
	for i, receipt := range applyAll(t, s, c.operations(paid...)) {
		if !receipt.Duplicate && receipt.Outcome != ledger.IDExpired {
			t.Fatalf("a retry of transfer %d got %+v", i, receipt)
		}
	}
	if outcome := pay(); outcome != ledger.Applied || s.State().Oldest < 200 {
		t.Errorf("a new transfer is %v, and the oldest position is %d", outcome, s.State().Oldest)
	}
}
