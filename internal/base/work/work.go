// Package work is a replica's model of concurrency: one event loop, and background queues.
//
// A replica makes all its decisions on the loop. Anything that blocks or takes long is a [Job] on a
// [Lane]. The jobs of one lane run one at a time and in order. Lanes run concurrently with each
// other and with the loop. A server runs them on goroutines. The simulator runs the same jobs
// from its event queue, which makes its runs deterministic.
//
// A large job may split itself into concurrent pieces. It does so through a [Scheduler], so that the
// simulator can choose the order of the pieces too.
package work

// A Lane is a queue of jobs that run one at a time, unless [Lane.Width] says otherwise.
type Lane uint8

// The lanes of a replica.
const (
	Log       Lane = iota // writes and syncs the log
	Apply                 // executes committed entries
	Prefetch              // looks up the ids of entries before those entries commit
	Precheck              // checks on disk whether new requests are duplicates of old operations
	Read                  // answers balance reads
	Lookup                // answers look-ups by id from memory
	Flush                 // writes segments, bookmarks and manifests
	Compact               // flushes and compacts the id index
	Scrub                 // rereads stored data to find corruption
	Serve                 // reads chunks and entries for a peer, and verifies and writes the chunks that come from one
	Receive               // opens and commits the files that are copied from a peer
	Index                 // indexes the ids of copied segments
	Space                 // measures free space
	Watermark             // writes the watermark, which is on another device
	Archive               // uploads to the archive's bucket, and reads uploads back
	// ArchiveLists adds posting lists to the bucket.
	ArchiveLists
	Checkpoint // writes the parts of checkpoints, and hashes cuts
	Fetch      // reads chunks from the archive, for a rebuild or a repair
	Thin       // turns expired segments into kept receipts
	Deferred   // reads the disk for the ids that a prefetch could not decide in memory
	Stamp      // makes the data directory's stamp anew
	DiskLookup // answers the look-ups that need the disk

	Lanes // the number of lanes
)

// Width returns how many of a lane's jobs may run at once. The jobs of a lane that is wider than one
// may end in any order.
func (l Lane) Width() int {
	if l == Lookup || l == DiskLookup {
		return 6 // two for light tenants, three for heavy ones, and one for peers
	}
	if l == Precheck {
		return 8 // one for all requests, and the others for those that are mostly new, on a slow disk
	}
	if l == Deferred {
		return 4 // a job takes all that is waiting, so a read begins within a quarter of a job's time
	}
	if l == Index {
		return 2 // one job indexes up to four segments, which on busy processors is only 550 MB/s
	}
	if l == Fetch {
		return 32 // chunks of 256 KiB then come at 280 MB/s from a bucket that answers in 30 ms
	}
	if l == Serve {
		return 6 // a chunk of 256 KiB takes up to a millisecond to hash and to read or write, and 10 Gbit/s brings 4.5 in that time
	}
	return 1
}

// A Job runs off the loop, so it must not touch the loop's state. It returns a callback that will
// run on the loop, or nil.
type Job func() (then func())

// A Runner runs jobs.
type Runner interface {
	// Go queues a job and returns at once. The queue has no bound, so the caller must limit how
	// many jobs it has waiting.
	Go(lane Lane, job Job)
}

// A Priority says how a lane's jobs compete for the processors.
type Priority uint8

const (
	// Normal jobs compete with the commit path on equal terms.
	Normal Priority = iota
	// Idle jobs give way at once to any other thread that wakes. They still get a share of a full machine.
	Idle
)

// A Prioritizer sets the priority of lanes, each of which begins at [Normal].
type Prioritizer interface {
	// Prioritize applies to a lane's jobs that have not begun.
	Prioritize(lane Lane, priority Priority)
}
