package statemachine

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/legacy"
)

// A frozenExecutor is the [executor] of cluster versions 1 to 6. It joins [legacy.Stages] to the machine, and is their [legacy.State].
type frozenExecutor struct {
	group
	stages    legacy.Stages
	execution legacy.Execution // of the current entry
	entry     *plannedEntry
}

var frozen = &executorKind{new: func(m *Machine) executor { return &frozenExecutor{group: newGroup(m)} }}

func (x *frozenExecutor) prepare(entries []*vsr.Entry) (count int, err error) {
	x.release()
	err = x.prepareGroup(entries, x.machine.snapshot.Load())
	return len(x.entries), err
}

func (x *frozenExecutor) prepareGroup(entries []*vsr.Entry, snap *snapshot) error {
	m := x.machine
	index, err := x.gather(entries, snap, x.admit)
	if index == nil {
		return err
	}
	if err := x.searchFrom(x.unsearched(&snap.history), snap); err != nil {
		return err
	}
	x.listReceipts()
	x.stages.Truncate(len(x.entries))
	notOpen := x.stages.Deduplicate(x, x.state.accounts, x.receipts)
	x.dropFrom(x.stages.Len())
	if err := x.noteEndings(snap, snap.history.Oldest(), notOpen); err != nil {
		return err
	}
	first := &x.entries[0].groupEntry
	first.newCut = x.stages.HasNewCut(0)
	if first.newCut {
		return m.awaitThinning(snap, first) // only now is the entry known to be a checkpoint
	}
	return nil
}

// admit gives the stages an entry, and refuses what only later versions have.
func (x *frozenExecutor) admit(e *plannedEntry, rules *Rules) (bool, error) {
	if !rules.RefusesIDsInDoubt && (e.backfill().From != 0 || e.Kind == vsr.KindOperations && ledger.HasAfters(e.Body)) {
		return false, errors.New(`a cluster version before 7 has no table of hashes, and no "after" in its entries`)
	}
	return x.stages.Add(e.plan, &rules.Rules)
}

func (x *frozenExecutor) execute() (count int) {
	s := x.state
	count = x.executeEach(func(n int, e *plannedEntry) (extraBytes int) {
		s.noteUncountedTime(e.Entry)
		if e.Kind != vsr.KindOperations {
			return 0
		}
		x.entry, x.execution = e, legacy.Execution{
			State: x, Rules: &s.rules().Rules, Accounts: s.accounts, Context: x.contextOf(e), BodyBytes: len(e.Body), Sealed: x.machine.options.AwaitConfirmation,
		}
		return x.stages.Execute(n, &x.execution)
	})
	s.indexNewest()
	return count
}

func (x *frozenExecutor) release() {
	x.group.release()
	x.stages.Reset(x.state.accounts.Directory())
	x.entry, x.execution = nil, legacy.Execution{}
}

func (x *frozenExecutor) RefuseIfClosed(op *ledger.Op, receipt *ledger.Receipt) {
	x.state.spent.refuseIfClosed(op, receipt, x.state.rules())
}

func (x *frozenExecutor) AppendRecord(op *ledger.Op, v *ledger.Verdict) (digest uint64) {
	s := x.state
	s.unindexed = append(s.unindexed, op.Key())
	return s.records.append(s.history.Open(), op, v, x.entry.Age)
}

func (x *frozenExecutor) MayHaveLost(id ledger.ID) bool           { return x.state.spent.mayHaveLost(id) }
func (x *frozenExecutor) AddToHash(word uint64)                   { x.state.hash.add(word) }
func (x *frozenExecutor) MakeCut(id ledger.ID, c *ledger.Context) { x.state.makeCut(id, c) }
func (x *frozenExecutor) ReportLostHold()                         { x.state.history.Corruption().Report(errLostHold) }
