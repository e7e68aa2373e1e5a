package status

import "time"

// Admission is the state of a replica's admission control.
type Admission struct {
	LimitBytes      int           `json:"limit_bytes"`      // of writes that the whole cluster may have unanswered
	ShareBytes      int           `json:"share_bytes"`      // the part of that limit that one certificate may use
	BurstBytes      int           `json:"burst_bytes"`      // the part of that limit that is for bursts
	UnansweredBytes int           `json:"unanswered_bytes"` // of writes at this replica
	ExpectedLatency time.Duration `json:"expected_latency_ns"`

	OldRetries    int `json:"old_retries"` // operations that wait for the duplicate pre-check
	MaxOldRetries int `json:"max_old_retries"`
	Lookups       int `json:"lookups"` // ids that clients' look-ups are waiting for
	MaxLookups    int `json:"max_lookups"`
}

// Refusals counts refused operations by reason. [Counters.RefusedForSpace] has the one other reason.
type Refusals struct {
	NotReady     int64 `json:"not_ready"`
	Stale        int64 `json:"stale"`         // `after` was too old
	FairShare    int64 `json:"fair_share"`    // the certificate had its share of unanswered writes
	Deadline     int64 `json:"deadline"`      // the answer would have come too late
	OldRetries   int64 `json:"old_retries"`   // the duplicate pre-check was full, or its disk had stalled
	PrimaryQueue int64 `json:"primary_queue"` // the primary's queue was full
	Backlog      int64 `json:"backlog"`       // too many requests waited for the replica's loop
}
