package replica

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

// A post is judged by f+1 readings of clocks that were taken after it reached the cluster. It does not matter who asks for those.
// So a gateway asks as it forwards the post: it shows the batch's [clock.Mark] to the primary and to some witnesses, and
// each witness repeats the mark to the primary. Unless the gateway is at the primary's site, the readings arrive with the post.
//
// The choice of witnesses affects only speed, since the primary asks for whatever it lacks. The model is spec/posts.m.
// Journal: journal/ask-the-clocks-after-a-post-arrives.md.

// chooseWitnesses returns the members whose readings reach the primary soonest by way of this gateway, and
// that make f+1 with those two. It returns false if too few members are sound.
func (r *Replica) chooseWitnesses() (witnesses vsr.SlotSet, enough bool) {
	members, primary := r.state.Membership.Members, r.state.Primary
	ends := vsr.SetOf(r.config.Slot, primary)
	var room [vsr.MaxSlots]vsr.Slot
	sound := room[:0]
	for slot := range (members & r.unqueued &^ ends).All {
		if peer := r.health.Peer(slot); peer.Eligible && !peer.BadLinks.Has(primary) {
			sound = append(sound, slot)
		}
	}
	// A neighbour of either end is on the way.
	onTheWay := r.health.Neighbours(primary) | r.health.Neighbours(r.config.Slot)
	detour := func(slot vsr.Slot) int64 {
		if onTheWay.Has(slot) {
			return 0
		}
		return int64(r.health.Peer(slot).RTT())
	}
	slices.SortStableFunc(sound, func(a, b vsr.Slot) int { return cmp.Compare(detour(a), detour(b)) })
	needed := r.state.Membership.Quorum() - (members & ends).Len()
	if needed > len(sound) {
		return 0, false
	}
	return vsr.SetOf(sound[:max(needed, 0)]...), true
}

// showMark must precede the forwarding of a batch with posts. Without a mark, the primary asks the members itself.
func (r *Replica) showMark(a gateway.Attempt) {
	witnesses, enough := r.chooseWitnesses()
	if !enough {
		return
	}
	mark := markOf(r.config.Slot, a)
	for slot := range witnesses.All {
		r.sendMark(slot, mark)
	}
	if r.state.Leading {
		r.clock.ObserveMark(int(r.config.Slot), 0, mark)
	} else {
		r.sendMark(r.state.Primary, mark)
	}
}

func markOf(origin vsr.Slot, a gateway.Attempt) clock.Mark {
	return clock.Mark{Gateway: origin, Process: a.GatewayID, Serial: a.Serial}
}

// sendMark lets a gateway's marks wait for a frame that leaves anyway, which also spaces them. A witness repeats a
// mark at once, since its next frame would wait for its disk.
func (r *Replica) sendMark(to vsr.Slot, mark clock.Mark) {
	mark.Walk(r.outbox.begin(to))
	r.outbox.add(envelope{to: to, from: r.state.Sender, channel: markChannel, timed: true, lingers: mark.Gateway == r.config.Slot})
}

// onMark takes in the reading that came with a mark, and repeats a gateway's own mark to the primary.
func (r *Replica) onMark(from vsr.Sender, reading clock.Reading, mark clock.Mark) {
	if reading == (clock.Reading{}) || r.isSecondProcess(from) {
		return
	}
	r.clock.Observe(int(from.Slot), uint64(from.Incarnation), reading)
	r.clock.ObserveMark(int(from.Slot), uint64(from.Incarnation), mark)
	if mark.Gateway == from.Slot && r.state.Primary != r.config.Slot {
		r.probe("witness repeats a gateway's mark")
		r.sendMark(r.state.Primary, mark)
	}
}

// questionFor returns the question whose answers judge a batch that has just arrived.
// It has the members asked only if the batch's gateway has not asked its witnesses.
func (r *Replica) questionFor(origin vsr.Slot, a gateway.Attempt) clock.Question {
	mark := markOf(origin, a)
	if !r.clock.WasShown(mark) {
		r.protocol.BeginRead()
	}
	return clock.Question{Ticket: r.protocol.NextTicket(), At: r.now, Mark: mark}
}
