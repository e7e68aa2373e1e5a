package history

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// newQuietFixture has a server's geometry of lists, and seals a segment after each entry.
func newQuietFixture(t *testing.T, seed uint64) *archivedFixture {
	f := newArchivedFixture(t, seed)
	f.disk, f.builder = memfs.New(), new(archived.Builder)
	options := statemachine.Options{Index: idindex.Options{MemoryBytes: 1 << 20, BlockBytes: 256}}
	f.store = newStore(t, f.disk, options, statemachine.Settings{SegmentBytes: 64, CheckpointBytes: 8000, ChunkBytes: 256, RetainBytes: 20_000})
	return f
}

// A roundTripCounter measures a read by its longest chain of requests, as if sixteen ran at a time.
type roundTripCounter struct {
	Archive
	trips *int
}

func (c roundTripCounter) Parallel(pieces int, do func(int)) {
	before, longest := *c.trips, 0
	for i := range pieces {
		start := *c.trips
		do(i)
		longest = max(longest, *c.trips-start)
	}
	*c.trips = before + max(longest, (*c.trips-before)/16)
}

// A server gives a step up after 8 s, and begins it again. That is 266 round trips to a bucket that answers in 30 ms.
func TestOldReadsOfAQuietLogTakeFewRoundTrips(t *testing.T) {
	const payments, tripsPerStep, tripsPerRead = 1200, 130, 500
	f := newQuietFixture(t, 1)
	bank, alice := f.accounts[0], f.accounts[1]
	for _, id := range f.accounts[:3] {
		opening := ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: ledger.Currency{'E', 'U', 'R'}, Overdraft: ledger.Unlimited}
		f.apply(vsr.Entry{Kind: vsr.KindOperations}, opening.Append(nil), time.Minute)
	}
	var late time.Time
	for i := range payments {
		op := ledger.Op{Kind: ledger.Transfer, ID: datedID(f.now, f.Uint64()), Debit: bank, Credit: alice, Amount: 1, Memo: make([]byte, 64)}
		if i == 900 {
			late = f.now
		}
		f.apply(vsr.Entry{Kind: vsr.KindOperations}, op.Append(nil), time.Minute)
		f.upload()
	}
	f.listArchive(1<<30, 0.02)

	next := ledger.Position(1)
	for name, step := range map[string]func(*View) (bool, error){
		"a busy statement":  NewStatement(f.anchor(alice), AtPosition(1), Point{}, PageLimits{1000, 1 << 20}).Step,
		"an idle statement": NewStatement(f.anchor(f.accounts[2]), AtPosition(1), Point{}, PageLimits{1000, 1 << 20}).Step,
		"a past balance":    NewPastBalance(f.anchor(alice), AtPosition(10)).Step,
		"a look-up":         NewLookup([]*ledger.Record{{Outcome: ledger.IDExpired, Op: ledger.Op{ID: datedID(late, 1)}}}, math.MaxUint64).Step,
		"a read of the log": func(v *View) (done bool, err error) {
			_, next, err = v.Records(ledger.Selection{}, next, 64<<10)
			return next >= v.Retained.Oldest(), err
		},
	} {
		trips, longest := 0, 0
		f.reader.Cache, f.bucket.Fail = archived.NewCache(), func(string) error { trips++; return nil }
		for done, err := false, error(nil); !done; f.must(err) {
			v, before := f.view(), trips
			v.Archive = roundTripCounter{v.Archive, &trips}
			done, err = step(v)
			longest = max(longest, trips-before)
		}
		t.Logf("%s: %d round trips, and %d in one step", name, trips, longest)
		if trips > tripsPerRead || longest > tripsPerStep {
			t.Errorf("%s takes too long", name)
		}
	}
}

func TestOldReadsOfAQuietLogAgreeWithAPlainScan(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newQuietFixture(t, seed)
			for round := range 40 {
				f.grow(9)
				f.listArchive(pick(f.fixture, 0, 20, 500), pick(f.fixture, 0, 0.01))
				switch parts := f.objects("/lists.1/"); {
				case seed == 0 && round == 20:
					f.giveUp(f.uploaded[:len(f.uploaded)/4]...)
					f.must(archived.Prune(t.Context(), f.reader.Archive, f.first))
					f.reader.Cache = archived.NewCache()
				case f.IntN(8) == 0:
					f.builder, f.reader.Cache = new(archived.Builder), archived.NewCache()
				case f.IntN(4) == 0 && len(parts) > 0:
					f.bucket.Object(pick(f.fixture, parts...))[9] ^= 1
				}
				f.checkStatement(f.view, f.first)
				f.checkRecords()
				f.checkLookups()
			}
			f.listArchive(1<<30, 0)
			if names := strings.Join(f.bucket.Names(), " "); !strings.Contains(names, "/lists.1-tail-2/") {
				t.Error("no lists of the tail were merged")
			}
		})
	}
}
