package gateway

import (
	"errors"
	"fmt"
)

// These errors are refusals: the attempt has certainly not committed, and never will.
var (
	ErrNotReady   = errors.New("this replica is catching up, stopping, or not getting answers from a quorum; try another")
	ErrOverloaded = errors.New("the cluster is overloaded; back off and try again")
	ErrStale      = errors.New("the cluster is forgetting ids from when this request began, so it might not recognise a retry")
	ErrNoSpace    = errors.New("the cluster's disks are nearly full, so it takes no new writes; an operator must free or add space, as `ledgerlog status` advises")
)

// ErrRevokesQuorum is the primary's refusal of a change of settings that revokes a replica which it cannot do without.
var ErrRevokesQuorum = errors.New("the other replicas that vote and keep up would not be a quorum, and the cluster would stop: bring another back first")

// These are the causes of [ErrOverloaded]. They are built in advance, since a refusal must be cheap.
var (
	errOverShare    = overloaded("this certificate has its fair share of writes in progress")
	errPrecheckFull = overloaded("too many retries of old operations await this replica's disk")
	errPrimaryFull  = overloaded("the primary's queue is full")
	// ErrDeadline is the refusal of a request that would have been answered too late.
	ErrDeadline = overloaded("the answer would come after the request's deadline")
	// ErrPartlyDone is an ErrDeadline after which another attempt has less to do. See [lookupCache].
	ErrPartlyDone = fmt.Errorf("%w: this replica has looked up some of its old retries, and another attempt here goes on from there", ErrDeadline)
	// ErrBacklog is the refusal of a request that could not be queued for the replica's loop.
	ErrBacklog = overloaded("too many requests await this replica's processor")
)

func overloaded(cause string) error { return fmt.Errorf("%w (%s)", ErrOverloaded, cause) }

// An OverloadedHereError is a refusal by a replica that keeps refusing while most others do not.
// The caller should use another replica.
type OverloadedHereError struct{ Refusal error }

func (e OverloadedHereError) Error() string { return e.Refusal.Error() + "; other replicas have room" }
func (e OverloadedHereError) Unwrap() error { return e.Refusal }

// ErrUnknown means that the attempt may have committed, or may yet commit.
var ErrUnknown = errors.New("the outcome is unknown; retry with the same id")

// ErrNoSpaceForUndated is the kind of [ErrNoSpace] that a write would not get if its new ids were all UUIDv7.
var ErrNoSpaceForUndated error = noSpaceForUndated{}

type noSpaceForUndated struct{}

func (noSpaceForUndated) Error() string {
	return "the cluster's disks have no room for more of the receipts that expired operations leave, so it takes new ids only if they are UUIDv7 from a clock that is not ahead; " +
		"use those for new operations, or have an operator add space or retain less history"
}

func (noSpaceForUndated) Unwrap() error { return ErrNoSpace }
