package statemachine

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A [stagedExecutor] has five stages. Each makes a value for the later ones, and no stage calls another.
//
//	decode.go       entries ──► a [group] of operations
//	deduplicate.go  a group and a snapshot ──► its [lookups]: which operations are retries, and their accounts
//	decide.go       a group and its lookups ──► expiries, receipts, changed accounts, and the [results]: which records to make
//	decide.go       the results ──► records in history
//	schedule.go     the log's time and size ──► sealed segments, expiry and checkpoints
//
// The first two change no replicated state, and take no lock. The last three can't fail or wait.

// A workspace holds the values that the stages pass on, so that the next group can reuse their memory.
type workspace struct {
	group   group
	lookups lookups
	results results
}

// release lets go of the entries that the workspace points into.
func (w *workspace) release() {
	w.group.release()
	clear(w.lookups.prefetched)
	w.lookups.prefetched = w.lookups.prefetched[:0]
}

// A stagedExecutor is an [executor] that follows the [Rules] of any cluster version.
type stagedExecutor struct {
	machine *Machine
	workspace
}

var staged = &executorKind{new: func(m *Machine) executor { return &stagedExecutor{machine: m} }}

func (x *stagedExecutor) prepare(entries []*vsr.Entry) (count int, err error) {
	x.release()
	err = x.machine.prepareGroup(&x.group, &x.lookups, entries)
	return len(x.group.entries), err
}

// prepareGroup runs the first two stages.
func (m *Machine) prepareGroup(g *group, l *lookups, entries []*vsr.Entry) error {
	snap := m.snapshot.Load()
	g.accounts = m.state.accounts.Directory()
	l.sealed = m.options.AwaitConfirmation
	var err error
	if l.prefetched, err = m.prefetch.ready(l.prefetched, entries); err != nil {
		return err
	}
	if len(l.prefetched) > 0 {
		m.options.Probe("store: execution used a prefetch")
		entries = entries[:len(l.prefetched)]
	}
	if err := g.decode(entries, &m.state.applied, m.release); err != nil {
		return err
	}
	if err := cmp.Or(m.awaitThinning(snap, &g.entries[0]), m.prepareUpgrade(snap, &g.entries[0])); err != nil {
		return err
	}
	if err := m.deduplicate(l, g, snap); err != nil {
		return err
	}
	if err := m.lookUpHolds(l, g, snap, m.state.accounts); err != nil {
		return err
	}
	l.markNewCuts(g)
	if g.entries[0].newCut {
		return m.awaitThinning(snap, &g.entries[0]) // only now is the entry known to be a checkpoint
	}
	return nil
}

// execute runs the last three stages. An entry on which a checkpoint falls is executed alone.
// It may have to wait for a thinning, and it changes the answers for the ids of later entries.
func (x *stagedExecutor) execute() (count int) {
	m, w, g, s := x.machine, &x.workspace, &x.group, &x.machine.state
	for checkpointed := false; count < len(g.entries) && !checkpointed; count++ {
		e := &g.entries[count]
		checkpointed = s.checkpointDue(e)
		if checkpointed && count > 0 {
			break
		}
		s.noteUncountedTime(e.Entry)
		s.decide(&w.results, g, &w.lookups, e)
		s.appendRecords(&w.results, g, &w.lookups, e)
		if s.rules().CountsLegs && !checkpointed {
			s.entryBytes += int64(len(w.results.details)) // mostly the legs of holds that have ended, which no entry shows
		}
		m.endEntry(e, checkpointed)
	}
	s.indexNewest()
	return count
}

func (w *workspace) appendReceipts(out [][]ledger.Receipt, count int) [][]ledger.Receipt {
	entries := w.group.entries[:count]
	all := slices.Clone(w.lookups.receipts[:entries[count-1].to])
	for _, e := range entries {
		out = append(out, all[e.from:e.to:e.to])
	}
	return out
}
