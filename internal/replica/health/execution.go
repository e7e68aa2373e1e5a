package health

import "time"

const (
	// minSparePace is flow.MinSparePace, in bytes a second.
	minSparePace = 160 << 10
	// jobOverhead is the time that a job of execution may take whatever its size.
	jobOverhead = 5 * time.Millisecond
	// slowJobsInARow is how many jobs must be slow. One or two may meet a checkpoint or a busy processor.
	slowJobsInARow = 6
	// jobsCountFor is for how long a job counts as a recent test of execution.
	jobsCountFor = 30 * time.Second
)

// An ExecutionProof says whether a replica has shown that it executes at minSparePace.
//
// An answer waits until a second replica has executed its entry. A very slow follower keeps up with a
// trickle, and so shows no lag. But if it became that second replica, a surge would go unanswered for long.
// So each job is timed. Only real writes test execution: see journal/spares-need-evidence.md.
type ExecutionProof struct {
	slowJobs int           // since the last job that was fast enough
	endedAt  time.Duration // when the latest job ended

	// testsExpireAt says, oldest first, until when each of the latest jobs counts that was large enough to outweigh jobOverhead.
	testsExpireAt [slowJobsInARow]time.Duration
}

// Executed takes in a job that has just ended.
func (e *ExecutionProof) Executed(queuedAt, now time.Duration, bytes int) {
	took := now - max(queuedAt, e.endedAt)
	e.slowJobs, e.endedAt = e.slowJobs+1, now
	if took <= jobOverhead+timeAtSparePace(bytes) {
		e.slowJobs = 0
	}
	if timeAtSparePace(bytes) >= jobOverhead {
		last := copy(e.testsExpireAt[:], e.testsExpireAt[1:])
		e.testsExpireAt[last] = now + jobsCountFor
	}
}

func timeAtSparePace(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / minSparePace
}

// Unproven reports whether none of the latest jobs was fast enough. Only a faster job changes that, and time alone does not.
func (e *ExecutionProof) Unproven() bool { return e.slowJobs >= slowJobsInARow }

// Tested reports whether recent jobs have been many and large enough for slow execution to show.
func (e *ExecutionProof) Tested(now time.Duration) bool { return now < e.testsExpireAt[0] }
