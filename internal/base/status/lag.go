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

// KeepsUp reports whether a load balancer should choose a replica, given that the replica takes requests.
func (r *Replica) KeepsUp() bool { return !r.Lagging && !r.ReadsLate && r.Progress.Fault == NoFault }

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

// A WriteLimit names one of the limits between a write and its answer.
type WriteLimit string

// All but AdmissionLimit hold writes back at the primary.
const (
	NoWriteLimit   WriteLimit = ""
	AdmissionLimit WriteLimit = "admission" // this replica's gateway refuses writes as overloaded
	WindowLimit    WriteLimit = "window"    // earlier entries wait for a quorum, or for execution on two replicas
	DiskLimit      WriteLimit = "disk"      // too much of the log waits for the primary's own disk
	SpareLimit     WriteLimit = "spare"     // a slow spare sets the pace
	ReturningLimit WriteLimit = "returning" // a replica that has been away is given time to catch up
)

// WriteLimits lists every limit.
var WriteLimits = [...]WriteLimit{AdmissionLimit, WindowLimit, DiskLimit, SpareLimit, ReturningLimit}

// A Credit is the state of the limits on what a replica proposes as primary.
type Credit struct {
	Binding          WriteLimit `json:"binding,omitempty"` // the limit that has held writes back here within the last second
	WindowBytes      int64      `json:"window_bytes"`      // how much may be proposed and not yet confirmed
	UnconfirmedBytes int64      `json:"unconfirmed_bytes"` // how much of that window is in use
	// BytesPerSecond is the rate to which a follower is holding the log's growth, or zero if none is.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	Slot           int   `json:"slot,omitempty"`      // that follower
	Returning      bool  `json:"returning,omitempty"` // it is catching up after an absence; otherwise it is just slow
}

// adviseOnLag names the voters that lag, and the limit that is slowing writes.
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
	case credit.Binding == WindowLimit:
		o.advise("Writes wait for the primary's window: more is offered than a quorum stores and two replicas execute.")
	case credit.Binding == DiskLimit:
		o.advise("Writes wait for the primary's disk.")
	case credit.BytesPerSecond == 0 && credit.Binding == AdmissionLimit:
		o.advise("Admission control is refusing writes: more is offered than the cluster answers within clients.queue_delay_target.")
	case credit.BytesPerSecond == 0:
	case credit.Returning:
		o.advise("Writes are slowed until replica %d has caught up.", credit.Slot)
	default:
		o.advise("Writes are slowed to the pace of replica %d, so that another failure stays brief: find what is slow there, or see protocol.max_follower_lag.", credit.Slot)
	}
}
