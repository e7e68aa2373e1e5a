package statemachine

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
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

// The first few such resolves scan a list, and the others use a map.
func TestEveryResolveLearnsHowItsOwnEntryEndedItsHold(t *testing.T) {
	m, log := open(t, memfs.New(), tiny), &chain{version: 7}
	applyAll(t, m, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0), opening(1)))
	var ops []ledger.Op
	var want []ledger.Outcome
	for n := range uint64(3 * maxEndedScans) {
		hold := must(ledger.NewTransaction(numbered(100+n), ledger.TransactionTerms{Expires: 1e18}))
		first := must(ledger.NewResolve(numbered(200+n), ledger.ResolveTerms{Hold: hold.ID, Action: ledger.Post + ledger.Action(n%2)}))
		late := must(ledger.NewResolve(numbered(300+n), ledger.ResolveTerms{Hold: numbered(100 + n/2), Action: ledger.Post}))
		ops, want = append(ops, hold, first, late), append(want, ledger.Applied, ledger.Applied, ledger.HoldPosted+ledger.Outcome(n/2%2))
	}
	for i, receipt := range applyAll(t, m, log.operations(ops...)) {
		if receipt.Outcome != want[i] {
			t.Fatalf("operation %d is %v, want %v", i, receipt.Outcome, want[i])
		}
	}
}
