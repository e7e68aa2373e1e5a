// Package replica is the deterministic logic of one replica, written as the handlers of an event
// loop. It wires together the protocol, the log, the state machine and the packages below this one.
//
// It starts no goroutine and touches no socket or clock. All of those come from an [Env], whose
// owner also runs the loop: a server in package node, and an event queue in package sim.
//
// Start with [Replica.Step] and [Replica.Tick]. Then follow a write:
//
//	write.go           checks that this replica can serve it
//	package gateway    batches it with other clients' writes, and forwards the batch
//	send.go            carries it to the primary, and outbox.go joins it with other messages
//	receive.go         takes it in there; frame.go has the format
//	package sequencer  batches it into an entry, once flowcontrol.go has credit and the disks have room
//	package executor   executes the entry once it is committed, and execution.go passes on the result
//	package integrity  holds the receipt until a peer has computed the same
//	witness.go         gathers the readings of clocks that judge a post
//	audience.go        chooses which peers hear at once of what this replica has stored and computed
//
// Each replica answers its own clients. Apart from writes:
//
//	read.go      linearizable reads; lookup.go runs their searches
//	records.go   [History], which reads the log as far as a second replica has confirmed it
//	past.go      views of history, for statements and old reads
//	beacons.go   the exchange of beacons, for package health
//	peers.go     who the other replicas are, which follows the membership in the log
//	progress.go  the inputs and decisions of the progress monitor
//	stand_in.go  how a follower that the quorum waits for sheds its clients
//	open.go      opens the data directory
//	same_log.go  why a start writes nothing until peers have confirmed the directory's log
//	version.go   the cluster version in the data directory's label
//	status.go    what an operator sees
//
// The other packages below this one:
//
//	rebuild     copies the data that this replica lacks, and serves such copies
//	upkeep      flushes, compactions, scrubbing and disk space
//	archiver    copies history to a bucket
//	background  schedules all that work, so that it leaves room for commits
//	hedge       asks a peer about the ids whose search needs the disk
//	health      failure detection, and the latency of each link
//	flow        the controllers of admission control and flow control
//	headroom    admission control on disk space
//	loop        what every part may ask of the event loop
//
// None of those packages imports this one. A part reaches the replica only through a Host interface,
// and [Replica.wire] shows what else each part is given.
package replica
