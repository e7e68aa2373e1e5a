package legacy

import (
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// An ExpiryHold keeps an id from expiring before a horizon that a retry of that id may name.
//
// A longer window takes back the history that had left the old window, but had not expired. Clients, connections
// and lagging replicas may remember horizons that lie after that history, and no message is sure to reach them.
// So that history is held until the last of those horizons expires, and then all of it expires at one checkpoint.
// Only a change that lowers a limit deletes held history sooner, because full disks allow no write that would end the hold.
//
// The hold is zero except with [Rules.HoldsExpiry].
type ExpiryHold struct {
	// until is the position that must expire if any does. It has no effect once it has expired.
	until storage.Position
	// idleHorizon bounds the horizons that replicas gave during idle time which the log's age then did not count.
	idleHorizon storage.Position
}

// minLeadInGraces, times [Rules.MinGrace], is far longer than a replica stays in touch without hearing its primary.
const minLeadInGraces = 10

// Append encodes h.
func (h ExpiryHold) Append(b []byte) []byte {
	return wire.AppendUvarints(b, uint64(h.until), uint64(h.idleHorizon))
}

// ReadExpiryHold decodes what [ExpiryHold.Append] wrote.
func ReadExpiryHold(r *wire.Reader) ExpiryHold {
	return ExpiryHold{until: storage.Position(r.Uvarint()), idleHorizon: storage.Position(r.Uvarint())}
}

// HashWords returns what the hold adds to the running hash after each entry.
func (h ExpiryHold) HashWords() []uint64 {
	if h == (ExpiryHold{}) {
		return nil
	}
	return []uint64{uint64(h.until), uint64(h.idleHorizon)}
}

// CheckWord changes if a bit of the hold flips.
func (h ExpiryHold) CheckWord() uint64 { return uint64(h.until) ^ uint64(h.idleHorizon) }

// forbids reports whether the hold forbids expiring the history before a position.
func (h ExpiryHold) forbids(firstRetained storage.Position) bool { return firstRetained <= h.until }

// FirstKept is [storage.History.FirstRetained], but it obeys the hold.
func (h ExpiryHold) FirstKept(history *storage.History, r storage.Retention, age time.Duration) storage.Position {
	if first := history.FirstRetained(r, 0, age); !h.forbids(first) {
		return first
	}
	return history.Oldest()
}

// FirstKeptAfterChange returns the first position that is retained after a change of the actual retention, when the log has reached an age.
func (h ExpiryHold) FirstKeptAfterChange(history *storage.History, before, after storage.Retention, age time.Duration) storage.Position {
	return max(h.FirstKept(history, after, age), history.FirstRetained(lowered(before, after), 0, age))
}

// lowered returns those limits of after that are lower than in before, and no limit otherwise.
func lowered(before, after storage.Retention) storage.Retention {
	if after.Bytes >= before.Bytes {
		after.Bytes = math.MaxInt64
	}
	if after.Age >= before.Age {
		after.Age = math.MaxInt64
	}
	return after
}

// An Expiry is the part of the replicated state by which history expires before [Rules.KeepsIDs].
type Expiry struct {
	Rules   *Rules
	Applied *vsr.Base // the last entry executed
	History *storage.Appender
	Hold    ExpiryHold

	Promised  storage.Retention // the settings' limits
	Actual    storage.Retention // those limits and their grace
	LimitsAge bool              // the settings have a limit on age
}

// latestHorizon bounds the horizons that any replica has given under the present settings, when the log has reached an age.
func (x Expiry) latestHorizon(age time.Duration) storage.Position {
	history := x.History.Snapshot()
	// A replica goes on moving its horizon for a while, until it hears that the log has grown.
	lead := max(x.Actual.Age-x.Promised.Age, minLeadInGraces*x.Rules.MinGrace)
	return max(x.Hold.idleHorizon, history.FirstRetained(x.Promised, 0, age+lead))
}

// HoldBefore returns the hold with which the next entry begins, under [Rules.HoldsExpiry]. Replicas move their horizons while the log is
// idle, but a new view does not count that time. The log's time cannot tell such time from an outage, so both count here.
func (x Expiry) HoldBefore(e *vsr.Entry) ExpiryHold {
	elapsed := time.Duration(e.Time - x.Applied.Time)
	if x.LimitsAge && elapsed > e.Age-x.Applied.Age+x.Rules.MinGrace {
		x.Hold.idleHorizon = x.latestHorizon(x.Applied.Age + elapsed)
	}
	return x.Hold
}

// HoldAfterUpgrade returns the hold once the state has advanced to an upgrade, given the rules from before that entry.
// Older rules kept no record of uncounted time, so a replica may have given any horizon up to the end of history.
func (x Expiry) HoldAfterUpgrade(before *Rules) ExpiryHold {
	if !before.HoldsExpiry && x.Rules.HoldsExpiry && x.LimitsAge {
		x.Hold.idleHorizon = x.History.Open().Span().End()
	}
	return x.Hold
}

// HoldAfterChange returns the hold that must be in force once the settings promise another retention.
func (x Expiry) HoldAfterChange(promised storage.Retention) ExpiryHold {
	if x.Rules.HoldsExpiry && (promised.Bytes > x.Promised.Bytes || promised.Age > x.Promised.Age) {
		x.Hold.until = max(x.Hold.until, x.latestHorizon(x.Applied.Age))
	}
	return x.Hold
}

// Expire applies retention, given the actual retention from before the last entry. If the hold forbids that, only the
// limits that the entry has lowered apply, and the hold stays for the rest. The open segment must be empty.
func (x Expiry) Expire(before storage.Retention) {
	retention, history := x.Actual, x.History.Snapshot()
	if x.Hold.forbids(history.FirstRetained(retention, 0, x.Applied.Age)) {
		retention = lowered(before, retention)
	}
	x.History.Expire(retention, x.Applied.Age)
	x.History.DropExpired()
}
