package storage

import "sync/atomic"

// A corruption records that a checksum has failed in one machine's memory. The machine's views
// and snapshots share it, so that a late report can't be held against a machine that has since
// been loaded in its place.
type corruption struct{ cause atomic.Pointer[error] }

// report keeps the first error that it is given.
func (c *corruption) report(err error) {
	if err != nil {
		c.cause.CompareAndSwap(nil, &err)
	}
}

func (c *corruption) err() error {
	if cause := c.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// VerifyAccounts checks the accounts in memory against their checksum, as the writing of every
// checkpoint does. Execution goes on meanwhile. A failure appears in [State.Corruption].
func (s *Store) VerifyAccounts() {
	s.executing.Lock()
	snapshot, corruption := s.machine.accounts.Snapshot(), s.machine.corruption
	s.executing.Unlock()
	defer snapshot.Release()
	corruption.report(snapshot.Verify(snapshot.Len()))
}
