package replica

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// With Config.Relay, the primary sends its entries to each other site once. The
// site's first follower passes them on to the rest.

// A Relay is a Prepare for another follower. If Own is set, it is the start of a
// Prepare for the relay itself, which has the same entries.
type Relay struct {
	To                   vsr.Slot
	Own, Theirs, Entries []byte
}

// Relayed is a frame that the primary sent by way of a relay.
type Relayed struct {
	Origin vsr.Slot
	Frame  []byte
}

func (r *Replica) relayFor(to vsr.Slot) vsr.Slot {
	sites := r.config.Sites
	for slot := range to {
		p := &r.gossip.peers[slot]
		if sites[slot] == sites[to] && sites[to] != sites[r.config.Slot] &&
			p.Role == status.Follower && r.now-p.heard < r.tuning.Election/2 {
			return slot
		}
	}
	return to
}

func (r *Replica) dispatchRelaying(sends []vsr.Send) {
	carried := make([]bool, len(sends))
	for i, send := range slices.Backward(sends) {
		prepare, ok := send.Message.(vsr.Prepare)
		if via := r.relayFor(send.To); ok && via != send.To && len(prepare.Entries) > 0 {
			if j := slices.IndexFunc(sends[:i], func(s vsr.Send) bool { return sameEntries(s, via, prepare) }); j >= 0 {
				carried[j] = true
			}
		}
	}
	for i, send := range sends {
		prepare, ok := send.Message.(vsr.Prepare)
		via := r.relayFor(send.To)
		if carried[i] {
			continue
		} else if !ok || via == send.To {
			r.dispatch(send)
			continue
		}
		var own []byte
		if j := slices.IndexFunc(sends[:i], func(s vsr.Send) bool { return sameEntries(s, via, prepare) }); j >= 0 && carried[j] {
			own = vsr.Encode(header(protocolChannel, send.From), sends[j].Message)[0]
		}
		parts := vsr.Encode(header(protocolChannel, send.From), prepare)
		parts[0] = wire.AppendBytes(wire.AppendBytes(append(header(relayChannel, send.From), byte(send.To)), own), parts[0])
		r.env.Send(via, parts...)
	}
}

func sameEntries(send vsr.Send, to vsr.Slot, other vsr.Prepare) bool {
	prepare, ok := send.Message.(vsr.Prepare)
	return ok && send.To == to && slices.Equal(prepare.Entries, other.Entries)
}

func (r *Replica) onRelay(origin vsr.Slot, m Relay) {
	r.env.Send(m.To, append(header(relayedChannel, r.state.Sender), byte(origin)), m.Theirs, m.Entries)
	if len(m.Own) > 0 {
		r.Receive(origin, slices.Concat(m.Own, m.Entries), nil)
	}
}
