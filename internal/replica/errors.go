package replica

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// The first four errors are refusals: this attempt has certainly not committed,
// and never will.
var (
	ErrNotReady   = errors.New("this replica is recovering, stopping or out of touch with a quorum; try another")
	ErrOverloaded = errors.New("the cluster is overloaded; back off and try again")
	ErrStale      = errors.New("history has expired while this request was on its way; send it again")
	ErrNoSpace    = errors.New("the cluster's disks are nearly full, so it takes no new writes; an operator must lower retention or add space")
	ErrUnknown    = errors.New("the outcome is unknown; retry with the same id")
)

// ErrFounded reports an attempt to found a cluster that already has a log.
var ErrFounded = vsr.ErrFounded

// A WrongFounderError names the slot that must finish an interrupted founding.
type WrongFounderError = vsr.WrongFounderError
