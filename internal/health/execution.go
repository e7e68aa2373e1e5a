package health

import "time"

const (
	// minSparePace is flow.MinSparePace, in bytes a second.
	minSparePace = 160 << 10
	// jobOverhead is the time that a job of execution may take whatever its size.
	jobOverhead = 5 * time.Millisecond
	// slowJobsInARow is how many jobs must be slow. One or two may meet a checkpoint or a busy processor.
	slowJobsInARow = 6
	// slowJobsCountFor is for how long slow jobs stand against a replica that has had nothing to execute since.
	slowJobsCountFor = 30 * time.Second
)

// An ExecutionProof says whether a replica has shown that it executes at minSparePace.
//
// An answer waits until a second replica has executed its entry. A very slow follower keeps up with a
// trickle, and so shows no lag. But if it became that second replica, a surge would go unanswered for long.
// So each job is timed, which shows the pace under any load.
type ExecutionProof struct {
	slowJobs int           // since the last job that was fast enough
	endedAt  time.Duration // when the latest job ended
}

// Executed takes in a job that has just ended.
func (e *ExecutionProof) Executed(queuedAt, now time.Duration, bytes int) {
	took := now - max(queuedAt, e.endedAt)
	e.slowJobs, e.endedAt = e.slowJobs+1, now
	if took <= jobOverhead+timeAtSparePace(bytes) {
		e.slowJobs = 0
	}
}

func timeAtSparePace(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / minSparePace
}

// Unproven reports whether none of the latest jobs was fast enough.
func (e *ExecutionProof) Unproven(now time.Duration) bool {
	return e.slowJobs >= slowJobsInARow && now-e.endedAt < slowJobsCountFor
}
