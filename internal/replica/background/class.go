package background

// A Class is a kind of work other than writing and executing the log. An earlier class has priority
// over a later class.
type Class uint8

// The classes, in order of priority.
const (
	Flush      Class = iota // writes segments, and deletes what has expired
	Checkpoint              // writes the parts of checkpoints
	Compaction              // writes and merges the id index
	Thinning                // turns expired segments into kept receipts
	Precheck                // looks for old retries before they are proposed
	Donor                   // reads data for a replica that is copying
	Archive                 // uploads history and lists, and reads uploads back
	Lookup                  // answers look-ups by id
	Scrub                   // rereads stored data to find corruption
	Lists                   // makes and merges posting lists

	Classes // the number of classes
)

func (c Class) String() string { return policies[c].name }

// A policy says when and how a class runs.
type policy struct {
	name string
	// assuredShare is the fraction of the time that the class has under overload, whatever the other
	// classes do. A class with a share of one is never throttled.
	assuredShare float64
	// staggered says that the work falls due on all replicas at once, because all execute the same log.
	staggered bool
	// heavy says that a job keeps a processor busy.
	heavy bool
	// holdsLog says that execution stops if the work falls too far behind the log.
	holdsLog bool
	// interactive says that a client waits for each job.
	interactive bool
}

// Writes can't go on without flushes, checkpoints, compactions, thinnings and pre-checks, nor a rebuild without its donors,
// nor expiry without the archive. Throttling those would only move the delay elsewhere, and backpressure of their own bounds each.
var policies = [Classes]policy{
	Flush:      {name: "flush", assuredShare: 1, staggered: true, holdsLog: true},
	Checkpoint: {name: "checkpoint", assuredShare: 1, staggered: true, heavy: true, holdsLog: true},
	Compaction: {name: "compaction", assuredShare: 1, staggered: true, heavy: true, holdsLog: true},
	Thinning:   {name: "thinning", assuredShare: 1, staggered: true, heavy: true, holdsLog: true},
	Precheck:   {name: "precheck", assuredShare: 1, interactive: true},
	Donor:      {name: "donor", assuredShare: 1},
	Archive:    {name: "archive", assuredShare: 1},
	Lookup:     {name: "lookup", assuredShare: 1.0 / 8, interactive: true}, // the scenario "overload" called for an eighth
	Scrub:      {name: "scrub", assuredShare: 1.0 / 64},                    // about 5 MB/s on a disk that reads 300
	Lists:      {name: "lists", assuredShare: 1.0 / 64, staggered: true, heavy: true},
}
