package statemachine

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// An executor turns entries into changes of the replicated state, a group of consecutive entries at a time.
// It holds only working memory, so it can be replaced between any two groups. Only Apply's goroutine calls it.
type executor interface {
	// prepare makes a group of the first few entries, and returns how many it took, also after an error.
	// It does all the work that can fail or wait for the disk, and does not change the replicated state.
	prepare(entries []*vsr.Entry) (count int, err error)
	// execute executes the group, or its first few entries, and returns how many. It runs under [Machine.executing],
	// and appends the state hash after each entry to [Machine.hashes].
	execute() (count int)
	// appendReceipts appends a copy of the receipts of each of the count entries that were just executed.
	appendReceipts(out [][]ledger.Receipt, count int) [][]ledger.Receipt
	// release lets go of the group's entries.
	release()
}

// An executorKind makes the executors of the cluster versions whose [Rules] name it.
type executorKind struct{ new func(*Machine) executor }

// Apply executes committed entries of every kind, in order, and returns how many are done. Entries
// that were executed earlier are skipped, and count as done. If receipts is true, out has a list
// for each entry done. The list is empty unless this call executed operations of that entry.
//
// If done is short and the error is nil, execution waits for Flush or Compact. With
// [storage.ErrDamaged] it waits for a repair. In both cases entries[done] has had no effect, and
// must be passed again.
//
// The receipts may be given to a client only if [State.Corruption] is nil after the call.
func (m *Machine) Apply(entries []*vsr.Entry, receipts bool) (done int, out [][]ledger.Receipt, err error) {
	m.hashes = m.hashes[:0]
	for done < len(entries) && entries[done].Index <= m.state.applied.Index {
		done++
	}
	if receipts {
		out = make([][]ledger.Receipt, done, len(entries))
	}
	if err := m.ensureAccounts(); err != nil {
		return done, out, err
	}
	defer m.releaseGroup()
	for done < len(entries) && !m.store.Stalled() {
		prepared, err := m.prepare(entries[done:])
		if errors.Is(err, storage.ErrDamaged) && prepared > 1 {
			// The first entry may not need what is damaged, and may even expire it.
			_, err = m.prepare(entries[done : done+1])
		}
		if errors.Is(err, storage.ErrBusy) {
			m.options.Probe("store: execution waits for the index")
			break
		} else if err != nil {
			return done, out, err
		}
		count, err := m.executeGroup()
		if err != nil {
			return done, out, err
		}
		done += count
		if receipts {
			out = m.executor.appendReceipts(out, count)
		}
	}
	return done, out, nil
}

// AppliedHashes returns the state hash after each entry that the last call of [Machine.Apply]
// executed. The result is valid until the next call.
func (m *Machine) AppliedHashes() []uint64 { return m.hashes }

// prepare has the executor of the first entry prepare a group, and shows it no entry that is another executor's.
func (m *Machine) prepare(entries []*vsr.Entry) (count int, err error) {
	kind, own := m.release.firstExecutor(entries, m.state.applied.Roster.Version)
	if kind != m.executorKind {
		m.executor, m.executorKind = kind.new(m), kind
	}
	return m.executor.prepare(entries[:own])
}

// executeGroup executes the prepared entries, or the first few, and returns how many.
func (m *Machine) executeGroup() (count int, err error) {
	m.executing.Lock()
	defer m.executing.Unlock()
	s := &m.state
	if s.scheduleCheck != s.scheduleCheckWord() {
		s.history.Corruption().Report(errors.New("the settings or counters in memory fail their check word"))
		return 0, storage.ErrDamaged
	}
	m.combiner.accept()
	count = m.executor.execute()
	s.history.StageWrites(s.chunkBytes())
	m.publish()
	s.history.Submit()
	m.combiner.run()
	return count, nil
}

// releaseGroup lets go of the entries that were prepared last.
func (m *Machine) releaseGroup() {
	if m.executor != nil {
		m.executor.release()
	}
}
