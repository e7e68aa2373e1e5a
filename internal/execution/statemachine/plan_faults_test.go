package statemachine

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// A faultyRun is what a machine makes of one entry, if some memory changes between preparing and executing the entry.
type faultyRun struct {
	stopped  bool // it has panicked, or knows that it is corrupt
	hash     uint64
	receipts []ledger.Receipt
	history  []byte
}

func runWithFault(t *testing.T, fault func(x *planExecutor)) (run faultyRun) {
	m, log := must(Open(memfs.New(), tiny)), &chain{version: 7}
	applyAll(t, m, log.next(vsr.KindFounding, DefaultSettings().Encode()), log.operations(opening(0), opening(1), opening(2)))
	paid := transfer(10, 0, 1)
	paid.Memo = []byte("rent")
	hold := must(ledger.NewTransaction(numbered(11), ledger.TransactionTerms{Legs: []ledger.Leg{{Debit: numbered(1), Credit: numbered(2), Amount: 3}}, Expires: 1e18}))
	post := must(ledger.NewResolve(numbered(12), ledger.ResolveTerms{Hold: hold.ID, Action: ledger.Post}))
	body := m.state.accounts.Directory().Shorten(paid.Append(post.Append(hold.Append(paid.Append(nil)))), m.Sign(ledger.Writer{Name: "ann"}, 0))
	must(m.prepare([]*vsr.Entry{log.next(vsr.KindOperations, body)}))
	x := m.executor.(*planExecutor)
	fault(x)
	defer func() { run.stopped = recover() != nil || m.State().Corruption != nil }()
	must(m.executeGroup())
	image := m.state.history.Open().Image()
	t.Cleanup(func() { _ = m.Close() })
	return faultyRun{hash: m.State().Hash, receipts: x.receipts, history: image.Rest(0)}
}

// The plan's checksum has been verified by then, so only the state hash is left to find the fault.
func TestABitThatFlipsInARunningPlanStopsTheReplicaOrChangesItsHashOrNothing(t *testing.T) {
	var sizes [3]int
	parts := func(x *planExecutor) [3][]byte {
		plan := memoryOfPlan(x.entries[0].plan)
		return [3][]byte{plan[0], plan[1], x.entries[0].Body}
	}
	sound := runWithFault(t, func(x *planExecutor) {
		for i, part := range parts(x) {
			sizes[i] = len(part)
		}
	})
	for part, size := range sizes {
		for bit := range 8 * size {
			run := runWithFault(t, func(x *planExecutor) { parts(x)[part][bit/8] ^= 1 << (bit % 8) })
			same := slices.Equal(run.receipts, sound.receipts) && slices.Equal(run.history, sound.history)
			if !run.stopped && run.hash == sound.hash && !same {
				t.Errorf("with bit %d of part %d flipped, a peer would confirm the receipts %v and the records %x", bit, part, run.receipts, run.history)
			}
		}
	}
}

func TestAFlippedKeyHidesNoID(t *testing.T) {
	sound := runWithFault(t, func(*planExecutor) {})
	for bit := range 64 {
		if run := runWithFault(t, func(x *planExecutor) { x.keys[0] ^= 1 << bit }); run.stopped || run.hash != sound.hash {
			t.Errorf("with bit %d of its key flipped, a transfer and its retry get %v", bit, run.receipts)
		}
	}
}
