package replica

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// dispatch sends one of the protocol's messages.
func (r *Replica) dispatch(send vsr.Send) {
	if r.relay(send) || r.replyToPoll(send) {
		return
	}
	// A read's messages are a large share of all packets. So they join the frames of the commit path, unless those may queue.
	lingers := vsr.ServesReads(send.Message) && r.sharesFrames(send.To)
	if !lingers && vsr.Urgent(send.Message) || r.overtakesForwards(send.Message) {
		frame := r.protocolFrame(send.From, send.Message)
		// The connection for urgent messages may be the very thing that this primary has resigned over.
		if _, resigns := send.Message.(vsr.Resign); resigns && r.health.BadLinks(r.now).Has(send.To) {
			r.env.Send(send.To, frame...)
		}
		r.env.SendUrgent(send.To, frame...)
		return
	}
	var room [4][]byte
	bulk := vsr.Encode(r.outbox.begin(send.To), send.Message, room[:0])
	r.outbox.add(envelope{to: send.To, from: send.From, channel: protocolChannel, timed: isTimed(send.Message), lingers: lingers}, bulk...)
}

// send sends a message that is not the protocol's: on the urgent connection, or else through the outbox.
func (r *Replica) send(to vsr.Slot, ch channel, urgent bool, walk func(*wire.Codec)) {
	if urgent {
		frame := newFrame(ch, r.state.Sender)
		walk(frame)
		r.env.SendUrgent(to, frame.Encoded())
		return
	}
	walk(r.outbox.begin(to))
	r.outbox.add(envelope{to: to, from: r.state.Sender, channel: ch})
}

// protocolFrame returns a frame for one message that does not pass through the outbox.
func (r *Replica) protocolFrame(from vsr.Sender, m vsr.Message) [][]byte {
	var reading clock.Reading
	if isTimed(m) {
		reading = r.clock.Reading()
	}
	frame := timedFrame(protocolChannel, from, reading)
	bulk := vsr.Encode(frame, m, nil)
	return append([][]byte{frame.Encoded()}, bulk...)
}

// isTimed reports whether a message's frame needs a reading of the clocks. The smallest messages have none: it would
// be over a third of their size, and with it keepalives took 7% of a link of 40 KB/s.
func isTimed(m vsr.Message) bool {
	switch m.(type) {
	case vsr.Stored, vsr.Keepalive:
		return false
	}
	return true
}

// A pollReply is the way back to a process that sent a poll, or to a stranger that sent any frame. That process may be a second one on
// its slot, at an address that nobody dials, and it needs to be told that the slot is taken.
// Or it may have been removed from the cluster, or be on another branch of the log, and needs to be told that.
type pollReply struct {
	to       vsr.Slot
	nonce    uint64
	stranger bool // it is not known to be on this branch, and is asked for its own report too
	send     func(parts ...[]byte)
}

func (p pollReply) carries(send vsr.Send) bool {
	switch m := send.Message.(type) {
	case vsr.Report:
		return p.to == send.To && p.nonce == m.Nonce
	case vsr.Poll:
		return p.to == send.To && p.stranger && m.Nonce == 0
	}
	return false
}

// replyToPoll sends a message's frame by a [pollReply], if one carries it, and reports whether that is all to do.
// A report from a replica without a primary may lead to a roll call, so it must also go the way that an answer would.
func (r *Replica) replyToPoll(send vsr.Send) (done bool) {
	i := slices.IndexFunc(r.pollReplies, func(reply pollReply) bool { return reply.carries(send) })
	if i < 0 {
		return false
	}
	report, _ := send.Message.(vsr.Report)
	invitesCall := report.Nonce != 0 && !report.InTouch && r.peers.Slots.Has(send.To)
	if invitesCall {
		report.Returned = true
		send.Message = report
	}
	r.pollReplies[i].send(r.protocolFrame(send.From, send.Message)...)
	return !invitesCall
}

// sharesFrames reports whether the connection for entries to a peer seems to have no queue.
func (r *Replica) sharesFrames(to vsr.Slot) bool { return r.unqueued.Has(to) && !r.streamIsLate(to) }

// streamIsLate reports whether entries or forwarded writes are known to be queued on their way to a peer.
func (r *Replica) streamIsLate(to vsr.Slot) bool {
	return r.protocol.Congested(to) || to == r.state.Primary && r.now < r.forwardsLateUntil
}

// overtakesForwards reports whether a message is an acknowledgement that might wait behind this
// gateway's forwarded writes. Commits may be waiting for the acknowledgement, and those writes for the
// commits. While writes are answered promptly, the two share a connection, and so often a packet.
func (r *Replica) overtakesForwards(m vsr.Message) bool {
	_, acknowledges := m.(vsr.PrepareOK)
	return acknowledges && r.now < r.forwardsLateUntil
}
