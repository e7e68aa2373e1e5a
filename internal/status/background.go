package status

import "time"

// BackgroundIO is what one class of background work has taken of the disk since the process started.
type BackgroundIO struct {
	Class     string        `json:"class"`
	Busy      time.Duration `json:"busy_ns"`      // the time that its jobs have run
	Throttled time.Duration `json:"throttled_ns"` // the time for which the budget allowed it no job
}
