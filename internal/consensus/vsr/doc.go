// Package vsr is Viewstamped Replication (Liskov and Cowling, 2012) with a
// roster, which makes it safe for a replica to forget everything.
//
// The paper counts votes by slot. We count them by incarnation: a random id that a
// process takes when it starts, and again whenever it loses its vote. An incarnation
// starts without a vote, and becomes a voter only when the others commit a log entry
// that seats it. An incarnation keeps its promises in memory, so no voter has ever
// forgotten anything. Disks matter only when too few voters are left. The roll call
// handles that case, and trusts no single disk.
//
// docs/protocol.md gives the argument in full, and docs/glossary.md defines the words.
// To watch the protocol run, message by message, read testdata/traces.
//
// A [Replica] does no I/O and reads no clock. Its host feeds it the time,
// messages and completed writes, and takes messages and writes from
// [Replica.Drain]. Read the files in this order:
//
//	types.go, entry.go, log.go   what a log is
//	replica.go, quorum.go        what a replica is, and whose messages count toward a quorum
//	primary.go, follower.go      normal operation
//	learner.go                   how a follower counts a quorum itself
//	keepalive.go                 telling a slow link from a dead one
//	barequorum.go                handing over on a thin link, when only a quorum runs
//	read.go, readrelay.go        linearizable reads
//	poll.go, viewchange.go       replacing a primary
//	hints.go                     what the host's failure detector adds to that
//	recovery.go, seats.go        gaining and losing a vote
//	change.go, swap.go           changing the members, and swapping a standby in
//	changerequest.go, refusal.go an operator's request for a change, and why it may be refused
//	statetransfer.go             catching up from peers
//	fulldisk.go                  running out of space
//	rollcall.go, founding.go     starting when there are no voters
//	watermark.go                 noticing that a disk has gone back
//	coldstart.go, resume.go      starting without every machine
//	trust.go                     which disks a roll call may count
//	generation.go, dropped.go    keeping the branches of a fork apart, and losing no byte of either
//	meeting.go                   which branch serves when two meet
//	disk.go, state.go            what the host stores, and what it can see
//	message.go, codec.go         what goes over the network
package vsr
