package vsr

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// A Message is one of the types in this file. Any message may be lost, duplicated,
// reordered or delayed for any time, even past the death of its sender.
type Message interface {
	deliver(r *Replica, from Sender)
	walk(c *wire.Codec) Message
}

// Prepare carries the primary's log to a follower, like Raft's AppendEntries. Without
// entries it is the paper's Commit. The first Prepare of a view is the paper's StartView.
type Prepare struct {
	View     View
	Previous Point // the entry before Entries
	Entries  []*Entry
	Commit   Index         // the primary's commit number
	Oldest   Index         // the primary can push only entries after this index; earlier ones must be pulled
	Stream   uint64        // the stream's number, which the follower echoes if it finds a gap
	Sent     time.Duration // the time of sending on the primary's clock, which the follower echoes
	Beat     bool          // this is a heartbeat, and needs a reply even if nothing has changed
	Silences []Silence     // in a heartbeat, the slots that nobody hears
	Halted   bool          // this side of a fork must not serve
}

// Progress tells the primary where a follower's log is, so that the primary knows what
// to send. It never counts toward a quorum. It is a non-voter's reply to a Prepare.
type Progress struct {
	View    View
	Head    Point         // the follower's last entry
	Durable Point         // the last entry that is on its disk and known to be in the primary's log
	Commit  Point         // the last entry that it knows to be committed
	Sent    time.Duration // the highest Prepare.Sent that it has received
	Gap     uint64        // the number of the last stream in which it found a gap
	Pulling bool          // it is pulling from peers, or its disk is full: send no entries for now
	Vouched bool          // see HardState.Vouched
	Hears   SlotSet       // the slots whose voters have lately polled it, and so are alive
	Learns  bool          // the sender counts quorums itself, so news of a commit is not urgent
}

// PrepareOK is a voter's reply to a Prepare. It acknowledges the log through Durable.
type PrepareOK struct {
	Progress
	Yields bool // the sender hears another side of a fork, for which this side must stop serving
}

// Stored tells a follower that a voter's disk holds a view's log, through an entry of that view.
type Stored struct {
	View  View
	Index Index
}

// Keepalive is a heartbeat that does not wait behind the stream of entries.
type Keepalive struct {
	View View
	Sent time.Duration // the time of sending on the primary's clock
}

// KeepaliveOK echoes a Keepalive.
type KeepaliveOK Keepalive

// Resign says that the primary has stepped down.
type Resign struct {
	View      View
	Commit    Point // the primary's last committed entry
	Successor Slot  // the designated successor; the sender's own slot if there is none
}

// HeadRequest asks a voter where its stored log ends, for a read.
type HeadRequest struct{ Ticket Ticket }

// HeadReply answers a HeadRequest.
type HeadReply struct {
	Asker  Incarnation // the incarnation that asked, since tickets restart with each process
	Ticket Ticket
	Head   Index // of the last entry on the sender's disk
}

// ReadRequest asks the primary for the commit number that a read must reflect.
type ReadRequest struct{ Ticket Ticket }

// ReadReply answers a ReadRequest, after the primary has heard from a quorum.
type ReadReply struct {
	Asker  Incarnation // the incarnation that asked, since tickets restart with each process
	Ticket Ticket
	Commit Point // the read must reflect the log through this entry
}

// Poll asks for a Report. From a voter it is a pre-vote. From a non-voter it is the
// paper's Recovery message. From a roll call's caller it is the second ask.
type Poll struct {
	Nonce     uint64 // echoed in the Report
	View      View   // the asker's view
	Blank     bool   // the asker's disk has no history
	Deaf      bool   // the asker has long had no message from any peer
	CheckDisk bool   // the asker is about to call the roll, and needs to know that the recipient's disk works
	CatchUp   bool   // the asker would call the roll, but the recipient must first catch up
	CopyAfter Point  // if not zero, the asker wants a LogEnd with the entries after this one

	Doubted SlotSet // in a second ask, the slots for which no incumbent has answered; see [Tenure]
}

// Report describes its sender's state. It is not a vote, and promises nothing.
type Report struct {
	Nonce   uint64 // from the Poll
	View    View
	Log     LogID // the log that the sender's entries belong to
	Head    Point // the sender's last entry
	Commit  Point // the last entry that the sender knows to be committed
	History bool  // see HardState.EverSeated
	InTouch bool  // the sender is a working primary, or has lately heard from one
	Leading bool  // the sender is the primary
	Taken   bool  // another live process holds the asker's slot
	// Unchecked answers Poll.CheckDisk: the sender's disk has not lately completed a write.
	Unchecked bool
	// Returned marks a copy that the sender's host sent on the asker's own connection. The copy does not
	// show that the sender can dial the asker, as it must to answer a roll call and to acknowledge the call's entry.
	Returned bool

	Membership Membership // as the sender's log shows it
	Version    Version    // the cluster version at Commit

	Vouched  bool   // see HardState.Vouched
	Disk     DiskID // the sender's disk
	WentBack bool   // the sender's disk fell short of its watermark when the process started
	Copied   bool   // see HardState.Copied
	HeadTime int64  // the time of the sender's last entry, in Unix nanoseconds; only for an operator's eyes

	Contacts  SlotSet          // the slots that the sender has an address for; see [Replica.SetContacts] and survivorsFor
	Watermark Watermark        // what the sender's watermark holds, if its disk has no history
	LastWrite lineage.Standing // see [lineage.Branch]; only for an asker in another generation
	// HearsPrimary, for the same askers, says that a primary of the sender's generation is at work. The sender need not be following it.
	HearsPrimary bool
	Tenure       Tenure
	Readiness    Readiness
}

// StartViewChange asks for votes, like Raft's RequestVote.
type StartViewChange struct {
	View View
	Head Point // the candidate's last entry
}

// DoViewChange is a vote: its sender has durably left all earlier views. The candidate
// counts the vote only if Head is no better than its own last entry.
type DoViewChange struct {
	View         View
	Head, Commit Point
}

// SeatRequest asks the primary to seat its sender, which has caught up.
type SeatRequest struct {
	View View
	Disk DiskID // the sender's disk
}

// ChangeRequest asks the primary of a view to change the membership.
type ChangeRequest struct {
	View  View
	Nonce uint64 // echoed in the ChangeReply
	Change
}

// ChangeReply says whether the primary has accepted a ChangeRequest. The change has yet to commit.
type ChangeReply struct {
	Nonce uint64
	Refusal
}

// RollCall asks a replica to give up its seat and report what its disk holds.
type RollCall struct {
	View     View
	Founding bool // the call is to found the cluster
}

// RollAnswer answers a RollCall. Its sender has stored the call's view.
type RollAnswer struct {
	Caller Incarnation // the incarnation whose call this answers
	Report
}

// LogEnd answers Poll.CopyAfter with consecutive entries, which may not have committed.
type LogEnd struct {
	Head    Point // the sender's last entry, which may come after Entries
	Entries []*Entry
}

func (m Prepare) deliver(r *Replica, from Sender)         { r.onPrepare(from, m) }
func (m Progress) deliver(r *Replica, from Sender)        { r.onProgress(from, m) }
func (m PrepareOK) deliver(r *Replica, from Sender)       { r.onPrepareOK(from, m) }
func (m Stored) deliver(r *Replica, from Sender)          { r.onStored(from, m) }
func (m Keepalive) deliver(r *Replica, from Sender)       { r.onKeepalive(from, m) }
func (m KeepaliveOK) deliver(r *Replica, from Sender)     { r.onKeepaliveOK(from, m) }
func (m Resign) deliver(r *Replica, from Sender)          { r.onResign(from, m) }
func (m HeadRequest) deliver(r *Replica, from Sender)     { r.onHeadRequest(from, m) }
func (m HeadReply) deliver(r *Replica, from Sender)       { r.onHeadReply(from, m) }
func (m ReadRequest) deliver(r *Replica, from Sender)     { r.onReadRequest(from, m) }
func (m ReadReply) deliver(r *Replica, from Sender)       { r.onReadReply(from, m) }
func (m Poll) deliver(r *Replica, from Sender)            { r.onPoll(from, m) }
func (m Report) deliver(r *Replica, from Sender)          { r.onReport(from, m) }
func (m StartViewChange) deliver(r *Replica, from Sender) { r.onStartViewChange(from, m) }
func (m DoViewChange) deliver(r *Replica, from Sender)    { r.onDoViewChange(from, m) }
func (m SeatRequest) deliver(r *Replica, from Sender)     { r.onSeatRequest(from, m) }
func (m ChangeRequest) deliver(r *Replica, from Sender)   { r.onChangeRequest(from, m) }
func (m ChangeReply) deliver(r *Replica, _ Sender)        { r.onChangeReply(m) }
func (m RollCall) deliver(r *Replica, from Sender)        { r.onRollCall(from, m) }
func (m RollAnswer) deliver(r *Replica, from Sender)      { r.onRollAnswer(from, m) }
func (m LogEnd) deliver(r *Replica, from Sender)          { r.onLogEnd(from, m) }
