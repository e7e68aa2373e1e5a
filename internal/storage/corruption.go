package storage

import "sync/atomic"

// A Corruption records the first checksum that failed in memory. An [Appender] shares one with
// all its snapshots. A rollback or an install starts a new Appender, so a late report about the
// old memory is not held against the new. It is safe for concurrent use.
type Corruption struct{ cause atomic.Pointer[error] }

// Report records err, unless err is nil or an earlier error is recorded.
func (c *Corruption) Report(err error) {
	if err != nil {
		c.cause.CompareAndSwap(nil, new(err))
	}
}

// Err returns the recorded error, or nil.
func (c *Corruption) Err() error {
	if cause := c.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}
