package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// onDisk returns a restarted store in which id n is at position n+1, for every n below count.
func onDisk(t *testing.T, count int) (*Machine, *chain) {
	fs, log := memfs.New(), &chain{}
	s := open(t, fs, Options{})
	applyAll(t, s, payments(log, Settings{SegmentBytes: 32 << 10, CheckpointBytes: 64 << 10, ChunkBytes: 4096}, count/10)...)
	applyAll(t, s, log.next(vsr.KindCheckpoint, nil))
	return open(t, fs.Crash(rand.New(rand.NewPCG(1, 1))), Options{}), log
}

func TestABatchThatIsSentAgainCostsFewReadsOfTheIndex(t *testing.T) {
	const first, count = 1000, 3000
	s, log := onDisk(t, 5000)
	var ops []ledger.Op
	for n := range uint64(count) {
		ops = append(ops, transfer(first+n, 0, 1))
	}
	before := s.store.Index().Stats().Reads
	for i, receipt := range applyAll(t, s, log.operations(ops...)) {
		if !receipt.Duplicate || receipt.Position != ledger.Position(first+i+1) {
			t.Fatalf("retry %d got %+v", i, receipt)
		}
	}
	if reads := s.store.Index().Stats().Reads - before; reads == 0 || reads > count/10 {
		t.Errorf("%d retries took %d reads", count, reads)
	}
}

func TestWrongGuessesChangeNoAnswer(t *testing.T) {
	const held = 5000
	s, _ := onDisk(t, held)
	rng := rand.New(rand.NewPCG(2, 2))
	for range 200 {
		// Stretches of history, some of them past its end, with jumps and random ids in them.
		numbers, n := make([]uint64, 1+rng.IntN(600)), rng.Uint64N(held+300)
		ids := make([]ledger.ID, len(numbers))
		for i := range numbers {
			n++
			if rng.IntN(100) == 0 {
				n = rng.Uint64N(held + 300)
			}
			numbers[i] = n
			if rng.IntN(30) == 0 {
				numbers[i] = rng.Uint64N(2 * held)
			}
			ids[i] = numbered(numbers[i])
		}
		found, last, err := s.Lookup(ids)
		check(t, err)
		for i, record := range found {
			want := ledger.Position(numbers[i] + 1)
			if (record != nil) != (want <= last) || record != nil && (record.Position != want || record.Op.ID != ids[i]) {
				t.Fatalf("id %d of %d gave %+v", numbers[i], last, record)
			}
		}
	}
}

func TestAReplayIsNotPrefetchedAgainstARunThatIsAheadOfIt(t *testing.T) {
	s, log := onDisk(t, 1000)
	var ops []ledger.Op
	ids, first := [][16]byte{numbered(1001)}, uint64(s.Last())
	for n := first; n < first+500; n++ {
		ops, ids = append(ops, transfer(n, 0, 1)), append(ids, numbered(n))
	}
	check(t, s.store.Index().AddSegment(first, ids))
	entry, before := log.operations(ops...), s.store.Index().Stats().Reads
	s.QueuePrefetch([]*vsr.Entry{entry})
	check(t, s.Prefetch())
	if reads := s.store.Index().Stats().Reads - before; reads > 0 {
		t.Errorf("the prefetch took %d reads", reads)
	}
	for i, receipt := range applyAll(t, s, entry) {
		if receipt.Duplicate || receipt.Position != ledger.Position(first)+ledger.Position(i+1) {
			t.Fatalf("operation %d got %+v", i, receipt)
		}
	}
}
