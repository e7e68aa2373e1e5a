// Package vsr is Viewstamped Replication (Liskov and Cowling, 2012) with a
// roster, which makes it safe for a replica to forget everything.
//
// The paper counts votes by slot. We count them by incarnation: one life of one
// process, which starts without a vote and gets one only when the others commit
// a log entry that seats it. An incarnation keeps its promises in memory, so no
// voter has ever forgotten anything. Disks matter only when too few voters are
// left, and the roll call that handles that case trusts no single one.
// docs/protocol.md gives the argument in full.
//
// A [Replica] does no I/O and reads no clock. Its host feeds it the time,
// messages and completed writes, and takes messages and writes from
// [Replica.Drain]. Read the files in this order:
//
//	types.go, entry.go, log.go   what a log is
//	replica.go, quorum.go        what a replica is, and whose word counts
//	primary.go, follower.go      normal operation
//	read.go                      linearizable reads
//	poll.go, viewchange.go       replacing a primary
//	recovery.go, seats.go        gaining and losing a vote
//	repair.go                    catching up from peers
//	rollcall.go, founding.go     starting when there are no voters
package vsr
