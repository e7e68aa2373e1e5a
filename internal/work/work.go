// Package work is the one way in which a replica does two things at once.
//
// A replica's decisions are all made on one loop. Whatever blocks or takes long
// is a job on a lane: jobs on one lane run one at a time and in order, and lanes
// run beside each other and beside the loop. A server gives each lane a
// goroutine. The simulator runs the very same jobs from its event queue, which
// is why one seed gives one run.
package work

// A Lane is a queue of jobs that run one at a time.
type Lane uint8

// The lanes of a replica.
const (
	Log      Lane = iota // writes and syncs the log
	Apply                // executes committed entries
	Prefetch             // looks for the ids of entries that have yet to commit
	Precheck             // reads for the old retries among new requests
	Read                 // answers balance reads
	Lookup               // answers look-ups by id, which may touch the disk
	Flush                // writes segments and checkpoints
	Compact              // writes and merges the id index
	Scrub                // rereads stored data in search of rot
	Serve                // reads bulk data for a peer, and verifies what comes from one
	Receive              // stores bulk data from a peer
	Index                // indexes the ids of copied segments
	Space                // measures free space

	Lanes // the number of lanes
)

// A Job runs off the loop, so it must not touch the loop's state. It returns
// what the loop is to do next, or nil.
type Job func() (then func())

// A Runner runs jobs.
type Runner interface {
	// Go queues a job and returns at once. The caller bounds how many it queues.
	Go(lane Lane, job Job)
}
