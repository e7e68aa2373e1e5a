package idindex

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The first memtables are small, so the ids fill several.
func TestAnInserterFindsEveryRepeatFromItsFirstPositionOn(t *testing.T) {
	const from, earlier = 50, 100
	rng, x := newRand(), open(t, memfs.New(), Options{})
	ids := mixedIDs(rng, 5000)
	x.Add(1, ids[:earlier])
	var in Inserter
	in.Begin(x, from, earlier+1)
	quick := 0
	for i := earlier; i < len(ids); i++ {
		if in.AddIfNew(x.KeyOf(&ids[i]), &ids[i]) {
			quick++
		} else {
			in.Add(&ids[i])
		}
		repeated := rng.IntN(i + 1)
		if repeated+1 >= from && in.AddIfNew(x.KeyOf(&ids[repeated]), &ids[repeated]) {
			t.Fatalf("the id of position %d is added again", repeated+1)
		}
		if i%100 != 0 {
			continue
		}
		positions, complete := in.Candidates(nil, &ids[repeated])
		if found := slices.Contains(positions, uint64(repeated+1)); !complete || found != (repeated+1 >= from) {
			t.Fatalf("the id of position %d has the candidates %v", repeated+1, positions)
		}
	}
	in.Flush()
	check(t, findAll(t, x, 1, ids))
	if len(x.memtables) < 3 || quick < len(ids)-earlier-len(x.memtables) {
		t.Errorf("%d ids took one probe, in %d memtables", quick, len(x.memtables))
	}
	x.Seal()
	if x.Recent(from, uint64(len(ids))) {
		t.Error("a flush may remove positions that count as recent")
	}
}
