package statemachine

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A watchedExecutor notes every entry that it is shown.
type watchedExecutor struct {
	executor
	shown *[]vsr.Index
}

func (x watchedExecutor) prepare(entries []*vsr.Entry) (int, error) {
	for _, e := range entries {
		*x.shown = append(*x.shown, e.Index)
	}
	return x.executor.prepare(entries)
}

func TestEachVersionsExecutorSeesOnlyItsOwnEntries(t *testing.T) {
	var shown [2][]vsr.Index
	release := ThisRelease()
	for i := range shown {
		rules := release.At(vsr.Version(6 + i))
		own := rules.executor
		rules.executor = &executorKind{new: func(m *Machine) executor { return watchedExecutor{own.new(m), &shown[i]} }}
	}
	log := &chain{version: 6}
	entries := []*vsr.Entry{log.next(vsr.KindFounding, small.Encode()), log.operations(opening(0), opening(1)), log.operations(transfer(2, 0, 1))}
	log.version = 7
	entries = append(entries, log.next(vsr.KindUpgrade, nil), log.operations(transfer(2, 0, 1), transfer(3, 0, 1)))
	plain := open(t, memfs.New(), tiny)
	wantReceipts := applyAll(t, plain, entries...)

	disk := memfs.New()
	for _, want := range [][2][]vsr.Index{{{1, 2, 3}, {4, 5}}, {nil, {5}}} { // the second machine resumes from the upgrade's checkpoint
		shown = [2][]vsr.Index{}
		m := must(release.Open(disk, tiny))
		if receipts := applyAll(t, m, entries...); !slices.Equal(receipts, wantReceipts) || m.State().Hash != plain.State().Hash {
			t.Errorf("two executors give the receipts %v and the hash %x, and one gives %v and %x", receipts, m.State().Hash, wantReceipts, plain.State().Hash)
		}
		check(t, m.Close())
		for i := range shown {
			if got := slices.Compact(slices.Sorted(slices.Values(shown[i]))); !slices.Equal(got, want[i]) {
				t.Errorf("the executor of version %d was shown the entries %v, want %v", 6+i, got, want[i])
			}
		}
	}
}
