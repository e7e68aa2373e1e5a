package status

import "time"

// BackgroundIO is what one class of background work has taken of the disk since the process started.
type BackgroundIO struct {
	Class     string        `json:"class"`
	Busy      time.Duration `json:"busy_ns"`      // the time that its jobs have run
	Throttled time.Duration `json:"throttled_ns"` // the time for which the budget allowed it no job
}

// Scrub is the progress of the search for corruption on a replica's disk.
type Scrub struct {
	// Age is the time since the last whole round ended, or since the first round on this disk began.
	Age    time.Duration `json:"age_ns"`
	Period time.Duration `json:"period_ns"` // the longest that a round should take
}

// DiskCounters are totals over all the files of a replica, since the process started.
type DiskCounters struct {
	Reads        int64 `json:"reads"` // including those that the page cache answered
	ReadBytes    int64 `json:"read_bytes"`
	WrittenBytes int64 `json:"written_bytes"`
}
