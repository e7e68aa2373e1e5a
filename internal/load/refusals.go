package load

import (
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/client"
)

// A reason is why a write was refused, as far as its client can tell.
type reason uint8

const (
	otherReason reason = iota
	clientLimit        // the client's own admission control refused the write, and sent nothing
	overloaded
	deadlinePassed
	noSpace
	stale
	reasons // the number of reasons
)

var reasonNames = [reasons]string{"other", "client_limit", "overloaded", "deadline", "no_space", "stale"}

// refusalReason classifies a call's error. atOnce says that the error came before the client's method returned.
func refusalReason(err error, atOnce bool) reason {
	switch {
	case err == nil:
		return otherReason
	case errors.Is(err, client.ErrNoSpace):
		return noSpace
	case errors.Is(err, client.ErrOverloaded):
		if atOnce {
			return clientLimit
		}
		return overloaded
	case errors.Is(err, client.ErrStale):
		return stale
	case errors.Is(err, context.DeadlineExceeded):
		return deadlinePassed
	}
	return otherReason
}

// refusalCounts are counts of refused writes, by reason.
type refusalCounts [reasons]int64

func (c *refusalCounts) total() (total int64) {
	for _, n := range c {
		total += n
	}
	return total
}

// byName leaves out the reasons that did not occur.
func (c *refusalCounts) byName() (named map[string]int64) {
	named = map[string]int64{}
	for reason, n := range c {
		if n > 0 {
			named[reasonNames[reason]] = n
		}
	}
	return named
}
