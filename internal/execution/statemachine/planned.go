package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// A planExecutor is the [executor] of cluster version 7 and later. It asks for no version.
//
//	prefetch.go   before an entry commits: parse it into a [ledger.Plan], and search history for its ids
//	planned.go    before a [group] runs: do what the prefetch has left, and all else that can fail or wait
//	execute.go    one pass over the operations: find a recent retry or add the id, change the accounts, write the record
//	retries.go    the answers of operations that do not run
//	schedule.go   after each entry: seal segments, expire history, and begin checkpoints
type planExecutor struct {
	group
	entryRun

	keys          []idindex.Key // of each operation's id
	endingKeys    []endingKey   // of the records that the group's resolves will write
	warmedEndings int           // how many of those keys have been prefetched

	inserter   idindex.Inserter // searches all the positions that the entries' hits do not cover
	lookahead  ledger.Lookahead
	ended      []endedHold // by the group. Few resolves ask, so these join the group's endings only when one does.
	endedScans int         // how many have asked

	notOpen []ledger.ScopedID // working memory
	recent  recentSearch
}

// An endingKey is the key of the record with which an operation may end a hold.
type endingKey struct {
	op  int
	key idindex.Key
}

type endedHold struct {
	id     ledger.ScopedID
	ending ledger.Outcome
}

var planned = &executorKind{new: func(m *Machine) executor { return &planExecutor{group: newGroup(m)} }}

func (x *planExecutor) prepare(entries []*vsr.Entry) (count int, err error) {
	x.release()
	err = x.prepareGroup(entries, x.machine.snapshot.Load())
	return len(x.entries), err
}

func (x *planExecutor) prepareGroup(entries []*vsr.Entry, snap *snapshot) error {
	index, err := x.gather(entries, snap, nil)
	if index == nil {
		return err
	}
	h := &snap.history
	from := x.unsearched(h)
	if from < h.OpenStart() || !index.Recent(uint64(from), uint64(h.End())) {
		if err := x.searchFrom(from, snap); err != nil {
			return err
		}
		from = h.End()
	}
	x.inserter.Begin(index, uint64(from), uint64(h.End()))
	x.listReceipts()
	x.listKeysAndAccounts(index)
	if err := x.findEndings(snap); err != nil {
		return err
	}
	first := &x.entries[0]
	if first.plan.Counts().Cuts == 0 {
		return nil
	}
	first.newCut = x.hasNewCut(first)
	return x.machine.awaitThinning(snap, &first.groupEntry) // only now is the entry known to be a checkpoint
}

// listKeysAndAccounts lists what execution will load ahead of need.
func (x *planExecutor) listKeysAndAccounts(index *idindex.Index) {
	x.keys = resize(x.keys, len(x.receipts))
	x.lookahead.Reset()
	for _, e := range x.entries {
		e.plan.WarmBody()
		x.state.accounts.ListPlan(&x.lookahead, e.plan)
		for i, keys := 0, x.keys[e.from:e.to]; i < len(keys); i++ {
			keys[i] = index.KeyOf((*[16]byte)(e.plan.Key(i)))
		}
	}
	x.endingKeys, x.warmedEndings = x.endingKeys[:0], 0
	for op, key := range x.lookahead.EndingKeys {
		x.endingKeys = append(x.endingKeys, endingKey{op, index.KeyOf((*[16]byte)(key))})
	}
}

func (x *planExecutor) release() {
	x.group.release()
	x.endedScans = 0
	x.ended, x.entryRun = x.ended[:0], entryRun{details: x.details[:0]}
}
