package replica

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// These errors are refusals: the attempt has certainly not committed, and never will.
var (
	ErrNotReady    = gateway.ErrNotReady
	ErrTimeInDoubt = gateway.ErrTimeInDoubt
	ErrOverloaded  = gateway.ErrOverloaded
	ErrStale       = gateway.ErrStale
	ErrNoSpace     = gateway.ErrNoSpace
)

// ErrNoSpaceForUndated is the kind of [ErrNoSpace] for a write with a new id that is not a UUIDv7.
var ErrNoSpaceForUndated = gateway.ErrNoSpaceForUndated

// ErrRevokesQuorum is the refusal of a change of settings that would revoke a replica which the quorum needs.
var ErrRevokesQuorum = gateway.ErrRevokesQuorum

// ErrBacklog is the kind of [ErrOverloaded] for a request that could not be queued for the loop.
var ErrBacklog = gateway.ErrBacklog

// ErrPartlyDone is the kind of [ErrOverloaded] that says to try again at once, at the same replica.
var ErrPartlyDone = gateway.ErrPartlyDone

// An OverloadedHereError is a kind of [ErrOverloaded] that says to use another replica.
type OverloadedHereError = gateway.OverloadedHereError

// ErrUnknown means that the attempt may have committed, or may yet commit.
var ErrUnknown = gateway.ErrUnknown

// ErrFounded reports an attempt to found a cluster that already has a log.
var ErrFounded = vsr.ErrFounded

// A WrongFounderError names the slot that must finish an interrupted founding.
type WrongFounderError = vsr.WrongFounderError

// An UnlistedError refuses a founding at a replica that a peer's cluster file lacks.
type UnlistedError = vsr.UnlistedError

// A CopyError refuses a founding on a copy of a directory.
type CopyError = vsr.CopyError

// ErrTooManyWriters refuses a new writer through a front that has named [ledger.MaxWritersOfAFront] writers.
var ErrTooManyWriters = errors.New("this front has brought as many writers' names as the log keeps for one front: " +
	"use another front or a replica, and have an operator check whether its key was stolen, and give it a new name")
