package storage

import (
	"cmp"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A retention is how much history to keep. Either limit is enough to expire a segment.
type retention struct {
	bytes int64
	age   time.Duration
}

// window returns what the settings promise: the duplicate window.
func (s Settings) window() retention {
	return retention{cmp.Or(s.RetainBytes, math.MaxInt64), cmp.Or(s.RetainAge, math.MaxInt64)}
}

// kept returns a little more, which is the time that a request has to arrive in.
func (s Settings) kept() retention {
	const graceBytes, graceAge = 64 << 20, int64(time.Minute)
	extend := func(limit, most int64) int64 { return limit + min(limit/8, most, math.MaxInt64-limit) }
	return retention{extend(s.window().bytes, graceBytes), time.Duration(extend(int64(s.window().age), graceAge))}
}

// holds reports whether a segment is kept, given the bytes of all newer ones and the
// age of its last record.
func (r retention) holds(newer int64, age time.Duration) bool { return newer < r.bytes && age < r.age }

// Horizon returns the start of the duplicate window, when the log has reached an age.
// What precedes it may be retained for a while yet.
func (s *Store) Horizon(age time.Duration) ledger.Position {
	v := s.view.Load()
	return v.first(v.settings.window(), 0, max(age, v.applied.Age))
}

// Last returns the last position executed.
func (s *Store) Last() ledger.Position { return s.view.Load().last() }

// WillExpire reports whether a position has expired, or only awaits a checkpoint to.
func (s *Store) WillExpire(p ledger.Position) bool {
	v := s.view.Load()
	return p < v.first(v.settings.kept(), 0, v.applied.Age)
}

// Retains reports whether history from a position on is sure to outlast some more
// entries: of at most so many bytes, appended by some age of the log, and none
// with new settings. With no more entries, that is so of whatever is not doomed.
func (s *Store) Retains(p ledger.Position, entryBytes int64, by time.Duration) bool {
	v := s.view.Load()
	kept, bytes := v.settings.kept(), 3*entryBytes // no record is thrice its operation
	// A long wait or a short window may expire even what those entries add.
	if bytes >= kept.bytes || p > v.last() && by-v.applied.Age >= kept.age {
		return false
	}
	return p >= v.first(kept, bytes, by)
}

// first returns the first position that a retention would leave, at a later age of the log and
// after more bytes of records.
func (v *view) first(r retention, moreBytes int64, at time.Duration) ledger.Position {
	newer := v.sealedBytes + v.open.SealedSize() + moreBytes
	for _, each := range v.sealed {
		newer -= each.Size
		if r.holds(newer, at-each.LastAge) {
			return each.First
		}
	}
	if r.holds(0, at-v.open.LastAge) {
		return v.open.First
	}
	return v.open.End()
}
