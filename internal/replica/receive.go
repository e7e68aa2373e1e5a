package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/archiver"
	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
	"github.com/ledgerlog/ledgerlog/internal/replica/hedge"
	"github.com/ledgerlog/ledgerlog/internal/replica/integrity"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild"
)

// Receive handles a frame from a process that has proved that it holds a slot. back, if it is
// not nil, sends a frame to that same process.
func (r *Replica) Receive(slot vsr.Slot, frame []byte, back func(parts ...[]byte)) {
	if slot >= vsr.MaxSlots || slot == r.config.Slot || r.Err() != nil {
		return
	}
	r.readClock()
	from, reading := vsr.Sender{Slot: slot}, clock.Reading{}
	ch, body, err := decodeHeader(frame, &from, &reading)
	switch {
	case err != nil:
		r.warnOfFrame(slot, err)
	case ch != bundleChannel:
		r.receiveMessage(from, reading, ch, body, len(frame), back)
	default:
		headerBytes := len(frame) - len(body)
		for ch, message := range Bundle(body).messages() {
			if r.Err() == nil {
				r.receiveMessage(from, reading, ch, message, headerBytes+bundlePrefixBytes+len(message), back)
			}
			headerBytes = 0
		}
	}
}

// receiveMessage decodes one message, and passes it to the part that it is for. The message took wireBytes on the link.
func (r *Replica) receiveMessage(from vsr.Sender, reading clock.Reading, ch channel, body []byte, wireBytes int, back func(parts ...[]byte)) {
	slot := from.Slot
	message, err := decodeMessage(&r.decoder, ch, body)
	from, identified := r.protocol.Identify(from)
	if errors.Is(err, wire.ErrUnknownFormat) && identified && !r.belongsElsewhere(from) {
		r.fail(fmt.Errorf("a message from replica %d: %w", slot, err))
		return
	}
	if err == nil && r.turnsAway(from) {
		return
	}
	if m, ok := message.(vsr.Message); ok {
		r.onProtocolMessage(from, identified, reading, m, back)
	}
	if m, ok := message.(Relayed); ok {
		err = r.onRelayed(slot, m)
	}
	sameLog, stranger := r.relationTo(from, identified)
	if stranger {
		r.noteStranger(slot, message, back)
		return
	}
	if r.dir.logCheck.waiting || r.isSecondProcess(from) && describesSender(message) {
		return
	}
	r.health.FrameHeard(r.now, slot, wireBytes)
	if travelsWithEntries(message) {
		r.health.StreamHeard(r.now, slot)
	}
	switch m := message.(type) {
	case health.Beacon:
		r.screenBeacon(from, reading, &m)
		r.clocks.onBeacon(from, reading, &m)
		r.onBeacon(slot, m, sameLog)
	case health.Probe:
		if m.Kind == health.ProbeReply {
			r.health.CanaryAnswered(r.now, slot, m)
		}
		r.progress.onProbe(slot, m)
	case gateway.Forward:
		if sameLog {
			r.progress.receivedBytes += int64(len(m.Body))
			r.sequencer.OnForward(slot, m)
		}
	case clock.Mark:
		if sameLog {
			r.onMark(from, reading, m)
		}
	case gateway.Result:
		r.gateway.OnResult(r.now, &r.state, m)
	case gateway.Usage:
		if sameLog {
			r.gateway.OnUsage(r.now, slot, m)
		}
	case integrity.HashRequest, integrity.HashReply, integrity.AbsenceRequest, integrity.AbsenceReply, hedge.Question, hedge.Answer:
		if sameLog {
			r.onIntegrityMessage(from, m)
		}
	case archiver.Message:
		if sameLog {
			r.archiver.Receive(slot, m)
		}
	case Rebuild:
		if sameLog {
			err = r.agent.Receive(r.now, r.local(), from, m)
		}
		if offer, ok := errors.AsType[rebuild.LaterVersionError](err); ok {
			r.dir.label.onOffer(offer.Version)
			return
		}
	}
	if err != nil {
		r.warnOfFrame(slot, err)
	}
}

func (r *Replica) warnOfFrame(slot vsr.Slot, err error) {
	if r.now >= r.nextFrameWarnAt[slot] {
		r.nextFrameWarnAt[slot] = r.now + 10*time.Second
		r.logger.Warn("dropped a malformed frame", "peer", slot, "error", err)
	}
}

// screenBeacon dates a beacon, and clears the parts that are not meant for this process.
func (r *Replica) screenBeacon(from vsr.Sender, reading clock.Reading, m *health.Beacon) {
	m.Sent = reading.Monotonic
	if m.EchoOf != 0 && !slices.Contains(r.clocks.beaconsSentAs[:], m.EchoOf) {
		m.Echo = 0 // the peer has heard another process in this slot
	}
	if m.Directory != "" && r.protocol.OutsideWatermark(from) {
		m.Directory = "" // those are the addresses of a copy or of a restore drill
	}
}

func (r *Replica) onIntegrityMessage(from vsr.Sender, message any) {
	switch m := message.(type) {
	case integrity.HashRequest:
		r.crossCheck.OnRequest(from, m)
	case integrity.HashReply:
		r.crossCheck.OnReply(from.Slot, m)
	case hedge.Question:
		r.hedge.OnQuestion(from, m)
	case hedge.Answer:
		r.hedge.OnAnswer(from.Slot, m)
	case integrity.AbsenceRequest:
		r.absence.OnRequest(from, m)
	case integrity.AbsenceReply:
		r.absence.OnReply(from.Slot, m)
	}
}

// relationTo reports whether a sender is on this branch of this log, and whether it may be on another branch or log.
// Such a stranger may share its slot with a sound peer, and must not pass for that peer, so only the protocol hears it.
func (r *Replica) relationTo(from vsr.Sender, identified bool) (sameLog, stranger bool) {
	sameLog = r.protocol.Related(from)
	return sameLog, !identified || !sameLog && from.Log != vsr.LogID{} && r.protocol.Self().Log != vsr.LogID{}
}

// isSecondProcess reports whether the roster seats another process in a sender's slot, and that process is alive.
// The holder counts as alive for less time than it counts as reachable, so a successor is heard with no gap.
func (r *Replica) isSecondProcess(from vsr.Sender) bool {
	holder := r.state.Roster.Seats[from.Slot]
	if holder == 0 || holder == from.Incarnation {
		return false
	}
	return r.clocks.beaconFrom[from.Slot] == health.FingerprintOf(holder) && r.health.Alive(r.now, from.Slot)
}

// describesSender reports whether a message, once the protocol has seen it, serves only to show how its sender is doing.
func describesSender(message any) bool {
	switch message.(type) {
	case vsr.Message, health.Beacon, health.Probe, gateway.Usage:
		return true
	}
	return false
}

// onProtocolMessage gives the protocol a message, and notes the way back to a sender that its slot's address may not reach.
func (r *Replica) onProtocolMessage(from vsr.Sender, identified bool, reading clock.Reading, m vsr.Message, back func(parts ...[]byte)) {
	if identified {
		otherBranch := r.state.Forked.Has(from.Slot) && reading != (clock.Reading{}) && !r.protocol.Related(from)
		speaksForSlot := !otherBranch && !r.belongsElsewhere(from) && !r.isSecondProcess(from)
		if reading != (clock.Reading{}) && speaksForSlot {
			r.clocks.onMessage(from, reading, m)
		}
		if report, ok := m.(vsr.Report); ok && !report.Returned {
			r.noteDirectReport(from.Slot, report)
		}
		r.protocol.Receive(from, m)
	}
	_, stranger := r.relationTo(from, identified)
	poll, polls := m.(vsr.Poll)
	// A machine that was replaced while it was cut off still calls itself a voter.
	seated := from.Voter && r.state.Roster.Has(from.Slot, from.Incarnation)
	unlisted := polls && (!seated || !r.peers.Slots.Has(from.Slot))
	// A replica that is about to call the roll must hear the report by the way that the answers will come.
	if back != nil && !poll.CheckDisk && (stranger || unlisted) {
		r.pollReplies = append(r.pollReplies, pollReply{from.Slot, poll.Nonce, stranger, back})
	}
}

// noteStranger has a stranger asked for its branch on its own connection, because its slot's address may lead to another machine.
func (r *Replica) noteStranger(slot vsr.Slot, message any, back func(parts ...[]byte)) {
	r.health.StrangerHeard(r.now, slot)
	if _, bulk := message.(Rebuild); back != nil && !bulk {
		r.pollReplies = append(r.pollReplies, pollReply{to: slot, stranger: true, send: back})
	}
}

// travelsWithEntries reports whether a message shows that its sender's connection for entries works.
// These are the probes that test that connection, and the messages that can hold those probes up.
func travelsWithEntries(message any) bool {
	switch m := message.(type) {
	case vsr.Prepare, gateway.Forward:
		return true
	case health.Probe:
		return m.Kind != health.ProbeLoad && !m.IsReceipt()
	}
	return false
}

// belongsElsewhere reports whether a sender is known to keep a different log.
func (r *Replica) belongsElsewhere(from vsr.Sender) bool {
	own := r.protocol.Self().Log
	return own != vsr.LogID{} && from.Log != vsr.LogID{} && from.Log != own
}
