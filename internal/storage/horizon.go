package storage

import (
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// Horizon returns the first position that is in no danger of expiring soon after a
// time in Unix nanoseconds. Soon is within an eighth of the window, and at most
// one checkpoint interval or one minute.
func (s *Store) Horizon(now int64) ledger.Position {
	v := s.view.Load()
	bytes := min(v.settings.RetainBytes/8, v.settings.CheckpointBytes)
	age := min(v.settings.RetainAge/8, time.Minute)
	return v.survivor(bytes, max(now, v.applied.Time)+int64(age))
}

// Last returns the last position executed.
func (s *Store) Last() ledger.Position { return s.view.Load().last() }

// Doomed reports whether a position has expired, or only awaits a checkpoint to.
func (s *Store) Doomed(p ledger.Position) bool {
	v := s.view.Load()
	return p < v.survivor(0, v.applied.Time)
}

// Retains reports whether history from a position on is sure to outlast some more
// entries: of at most so many bytes, stamped by a time in Unix nanoseconds, and none
// with new settings. With no more entries, that is so of whatever is not doomed.
func (s *Store) Retains(p ledger.Position, entryBytes, by int64) bool {
	v := s.view.Load()
	bytes := 3 * entryBytes // no record is thrice its operation
	// A long wait or a short window may expire even what those entries add.
	if bytes >= v.settings.byteLimit() || p > v.last() && v.settings.tooOld(v.applied.Time, by) {
		return false
	}
	return p >= v.survivor(bytes, by)
}

// survivor returns the first position that a checkpoint would leave, at a later time
// and after more bytes of records.
func (v *view) survivor(bytes, at int64) ledger.Position {
	newer := v.sealedBytes + v.open.Size + v.open.Size/8 + 16 + bytes // sealing adds a little to each block
	for _, each := range v.sealed {
		if newer -= each.Size; newer < v.settings.byteLimit() && !v.settings.tooOld(each.LastTime, at) {
			return each.First
		}
	}
	if v.settings.tooOld(v.open.LastTime, at) {
		return v.open.End()
	}
	return v.open.First
}

func (s Settings) byteLimit() int64 {
	if s.RetainBytes == 0 {
		return math.MaxInt64
	}
	return s.RetainBytes
}
