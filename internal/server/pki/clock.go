package pki

import (
	"crypto/x509"
	"slices"
	"sync/atomic"
	"time"
)

// A correctedClock is the machine's clock, kept within the bounds that a quorum of the replicas' clocks set
// on the time of day. The zero value is the machine's clock.
type correctedClock struct {
	offset, latestOffset atomic.Int64 // from the machine's clock, in nanoseconds
}

// CorrectClock says what to add to the machine's clock to get the earliest and the latest that the time of day can be.
func (c *Credentials) CorrectClock(least, most time.Duration) {
	c.clock.offset.Store(int64(min(max(least, 0), most)))
	c.clock.latestOffset.Store(int64(most))
}

func (c *correctedClock) now() time.Time {
	return time.Now().Round(0).Add(time.Duration(c.offset.Load()))
}

// timeFor returns the time as of which to verify a chain. That is no time before the chain's start, if the start may have come.
// A replica's always may have: a cold start awaits every member, so a clock that has gone back must not keep replicas apart.
func (c *correctedClock) timeFor(chain []*x509.Certificate) time.Time {
	now, latest := c.now(), time.Now().Add(time.Duration(c.latestOffset.Load()))
	start := slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore
	if now.Before(start) {
		if id, _ := Identify(chain[0]); id.Role == RoleReplica || !latest.Before(start) {
			return start
		}
	}
	return now
}
