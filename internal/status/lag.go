package status

import (
	"fmt"
	"time"
)

// A Lag is the primary's measure of how far one replica is behind.
type Lag struct {
	// CatchUp is how long the replica would need to store and execute the whole log, if writes
	// stopped. An hour stands for any longer time.
	CatchUp time.Duration `json:"catch_up_ns"`
	// Lagging says that the replica votes, but would need more than 2.5 s. Writes would stop
	// for that long if a quorum needed the replica, so it does not count toward [Overview.Spare].
	Lagging    bool       `json:"lagging,omitempty"`
	Bottleneck Bottleneck `json:"bottleneck,omitempty"` // set while it is lagging
	// Thin says that the replica votes, but that its link has lately been too slow for a quorum to
	// rely on, whatever its backlog. It does not count toward [Overview.Spare] either.
	Thin bool `json:"thin,omitempty"`
}

// A Bottleneck is the stage at which entries wait on a replica that lags.
type Bottleneck string

// The stages, in the order that an entry passes them.
const (
	LinkBottleneck      Bottleneck = "link" // entries arrive too slowly
	DiskBottleneck      Bottleneck = "disk"
	ExecutionBottleneck Bottleneck = "execution"
)

// String says how long a lagging replica needs, and why.
func (l Lag) String() string {
	reason := "entries reach it too slowly; check its link and its processors"
	switch l.Bottleneck {
	case DiskBottleneck:
		reason = "its disk is too slow"
	case ExecutionBottleneck:
		reason = "it executes too slowly; check its processors and its disk"
	default:
	}
	if l.CatchUp >= time.Hour {
		return "it is behind and makes no progress: " + reason
	}
	return fmt.Sprintf("it needs %v to catch up: %s", l.CatchUp.Round(time.Second), reason)
}

// A Credit is the state of a replica's replication credit, which limits what it proposes as primary.
type Credit struct {
	WindowBytes int64 `json:"window_bytes"` // how much may be proposed and not yet executed
	// BytesPerSecond is the rate to which a follower is holding the log's growth, or zero if none is.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	Slot           int   `json:"slot,omitempty"`      // that follower
	Returning      bool  `json:"returning,omitempty"` // it is catching up after an absence; otherwise it is just slow
}

// adviseOnLag names the voters that lag, and any follower that is slowing writes.
func (o *Overview) adviseOnLag(witness *Replica) {
	var lagging []int
	for _, m := range o.Members {
		if m.Lagging || m.thin {
			lagging = append(lagging, m.Slot)
		}
	}
	if len(lagging) > 0 {
		o.advise("Writes would stop for long if a quorum needed %s: find what is slow there, or lower the load.", Name(lagging))
	}
	switch credit := witness.Credit; {
	case credit.BytesPerSecond == 0:
	case credit.Returning:
		o.advise("Writes are slowed until replica %d has caught up.", credit.Slot)
	default:
		o.advise("Writes are slowed to the pace of replica %d, so that another failure stays brief: find what is slow there, or see protocol.max_follower_lag.", credit.Slot)
	}
}
