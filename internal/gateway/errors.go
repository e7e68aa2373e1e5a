package gateway

import "errors"

// These errors are refusals: the attempt has certainly not committed, and never will.
var (
	ErrNotReady   = errors.New("this replica is catching up, stopping, or not getting answers from a quorum; try another")
	ErrOverloaded = errors.New("the cluster is overloaded; back off and try again")
	ErrStale      = errors.New("history from this request's horizon on is expiring; send the request again")
	ErrNoSpace    = errors.New("the cluster's disks are nearly full, so it takes no new writes; an operator must lower retention or add space")
)

// ErrUnknown means that the attempt may have committed, or may yet commit.
var ErrUnknown = errors.New("the outcome is unknown; retry with the same id")
