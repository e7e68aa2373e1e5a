package apitest

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// horizons is the part of a [Log] that plays cluster version 4.
type horizons struct {
	atVersion4    bool
	beforeHorizon int       // how many records are before the horizon
	lost          int       // how many records expired at version 4
	upgradedAt    time.Time // zero if the log was never at version 4
}

// AtVersion4 makes expiry free ids, until [Log.Finalize]. It returns the log.
func (l *Log) AtVersion4() *Log {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.atVersion4 = true
	return l
}

// Finalize upgrades the log to version 5.
func (l *Log) Finalize() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.horizons = horizons{lost: l.lost, upgradedAt: time.Now()}
}

// AdvanceHorizon moves the horizon past the first count records, as if they were about to expire.
func (l *Log) AdvanceHorizon(count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.beforeHorizon = count
}

// Horizon implements api.Backend.
func (r *Replica) Horizon() ledger.Position {
	r.Log.mu.Lock()
	defer r.Log.mu.Unlock()
	return ledger.Position(max(r.Log.lost, r.Log.beforeHorizon) + 1)
}

// LocalHorizon implements api.Backend.
func (r *Replica) LocalHorizon() ledger.Position { return r.Horizon() }

// HorizonExpired implements api.Backend.
func (r *Replica) HorizonExpired(horizon ledger.Position) bool {
	r.Log.mu.Lock()
	defer r.Log.mu.Unlock()
	return horizon != 0 && horizon <= ledger.Position(r.Log.lost)
}

// FinalHorizon implements api.Backend.
func (r *Replica) FinalHorizon() (ledger.Position, time.Duration) {
	r.Log.mu.Lock()
	defer r.Log.mu.Unlock()
	if r.Log.atVersion4 {
		return 0, 0
	}
	return ledger.Position(r.Log.lost + 1), min(time.Since(r.Log.upgradedAt), 24*time.Hour)
}

// needsUpgrade reports whether a write has a kind of operation that the log's version lacks.
func (l *Log) needsUpgrade(ops []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.atVersion4 {
		return false
	}
	for _, op := range ledger.Split(ops) {
		if ledger.Kind(op[0]) > ledger.Transfer {
			return true
		}
	}
	return false
}
