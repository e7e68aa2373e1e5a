package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/clock"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A frame between replicas is a channel, its sender, and that channel's message.
// The protocol's messages and beacons come after a reading of the sender's clocks, so a
// primary has always read the clocks of the quorum that elected it.
// The transport's handshake carries the version of all this.
type channel byte

const (
	protocolChannel channel = iota + 1
	forwardChannel
	resultChannel
	beaconChannel
	rebuildChannel
)

// An Attempt names one sending of one batch of a replica's clients' writes.
type Attempt struct {
	Session uint64 // the process that sent it
	Batch   uint64
	Serial  uint64 // rises with everything that the session sends
}

// Forward asks the primary to put a batch in the log.
type Forward struct {
	Attempt
	To      vsr.Incarnation // nobody else may take it, or refuse it
	View    vsr.View        // it may be proposed in no other
	Horizon ledger.Position // it may run only while all from here on is retained
	Kind    vsr.Kind
	Count   int // of operations
	Body    []byte
}

// A Verdict is what became of an attempt.
type Verdict byte

// The verdicts. Only the first can follow a proposal.
const (
	Committed Verdict = iota
	Overloaded
	NotPrimary
	Stale // its horizon is doomed
	NoSpace
)

// Result answers a Forward.
type Result struct {
	Attempt
	Verdict  Verdict
	Horizon  ledger.Position // the primary's own
	Receipts []ledger.Receipt
}

// A Beacon is what replicas tell each other several times a second. Nothing that
// commits an entry or votes depends on it.
type Beacon struct {
	Sent, Echo  time.Duration // Echo is the peer's last Sent, plus the time since it came
	Role        status.Role
	Eligible    bool          // it could lead now
	Reach       time.Duration // its round trip to the nearest quorum
	Applied     vsr.Index
	Backlogged  bool // what it has executed is not all written
	Position    ledger.Position
	Hashes      Marks // of the running state hash
	Checkpoints Marks // of its checkpoints' manifests
	Space       SpaceReport
	Rebuild     *status.Rebuild // its progress, while it copies, so that any replica can show it
	Revocations RevocationDigest
}

// Rebuild is a message between rebuild agents.
type Rebuild []byte

func header(c channel, from vsr.Sender) []byte {
	return from.Append(append(make([]byte, 0, 128), byte(c)))
}

// timedHeader begins a frame on a channel that carries a reading of the clocks.
func (r *Replica) timedHeader(c channel, from vsr.Sender) []byte {
	return r.clock.Reading().Append(header(c, from))
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func (a Attempt) append(b []byte) []byte { return appendNumbers(b, a.Session, a.Batch, a.Serial) }

func readAttempt(r *wire.Reader) Attempt { return Attempt{r.Uvarint(), r.Uvarint(), r.Uvarint()} }

func (m Forward) append(b []byte) []byte {
	return appendNumbers(m.Attempt.append(b), uint64(m.To), uint64(m.View), uint64(m.Horizon), uint64(m.Kind))
}

// readForward checks the body too: what enters the log must be executable.
func readForward(r *wire.Reader) Forward {
	m := Forward{Attempt: readAttempt(r), To: vsr.Incarnation(r.Uvarint()), View: vsr.View(r.Uvarint())}
	m.Horizon, m.Kind = ledger.Position(r.Uvarint()), vsr.Kind(r.Byte())
	m.Body = r.Take(r.Len())
	var err error
	switch m.Kind {
	case vsr.KindOperations:
		m.Count, err = ledger.CountLogged(m.Body)
	case vsr.KindSettings:
		_, err = statemachine.DecodeSettings(m.Body)
	default:
		r.Require(m.Kind == vsr.KindCheckpoint && len(m.Body) == 0)
	}
	r.Require(err == nil && len(m.Body) <= MaxRequestBytes)
	return m
}

const duplicateFlag = 0x80

// append writes each receipt as its difference from the last: three bytes, mostly.
func (m Result) append(b []byte) []byte {
	b = appendNumbers(m.Attempt.append(b), uint64(m.Verdict), uint64(m.Horizon), uint64(len(m.Receipts)))
	var last ledger.Receipt
	for _, receipt := range m.Receipts {
		outcome := byte(receipt.Outcome)
		if receipt.Duplicate {
			outcome |= duplicateFlag
		}
		b = binary.AppendVarint(append(b, outcome), int64(receipt.Position-last.Position))
		b = binary.AppendVarint(b, receipt.Time-last.Time)
		last = receipt
	}
	return b
}

func readResult(r *wire.Reader) Result {
	m := Result{Attempt: readAttempt(r), Verdict: Verdict(r.Byte()), Horizon: ledger.Position(r.Uvarint())}
	r.Require(m.Verdict <= NoSpace)
	m.Receipts = make([]ledger.Receipt, r.Count(3))
	var last ledger.Receipt
	for i := range m.Receipts {
		outcome := r.Byte()
		last.Outcome, last.Duplicate = ledger.Outcome(outcome&^duplicateFlag), outcome&duplicateFlag != 0
		last.Position += ledger.Position(r.Varint())
		last.Time += r.Varint()
		m.Receipts[i] = last
	}
	return m
}

func (m Beacon) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBytes(b, []byte(m.Role)), m.Eligible)
	b = appendNumbers(b, uint64(m.Sent), uint64(m.Echo), uint64(m.Reach), uint64(m.Position))
	b = m.Checkpoints.append(m.Hashes.append(b))
	b = wire.AppendBool(appendNumbers(b, uint64(m.Applied)), m.Backlogged)
	b = m.Space.append(b)
	b = appendNumbers(b, m.Revocations.SettingsVersion, m.Revocations.ListHash)
	b = wire.AppendBool(b, m.Rebuild != nil)
	if m.Rebuild != nil {
		b = appendProgress(b, m.Rebuild)
	}
	return b
}

func readBeacon(r *wire.Reader) Beacon {
	m := Beacon{Role: status.Role(r.Bytes()), Eligible: r.Bool()}
	r.Require(len(m.Role) <= 32)
	m.Sent, m.Echo, m.Reach = time.Duration(r.Uvarint()), time.Duration(r.Uvarint()), time.Duration(r.Uvarint())
	m.Position, m.Hashes, m.Checkpoints = ledger.Position(r.Uvarint()), readMarks(r), readMarks(r)
	m.Applied, m.Backlogged = vsr.Index(r.Uvarint()), r.Bool()
	m.Space = readSpaceReport(r)
	m.Revocations = RevocationDigest{r.Uvarint(), r.Uvarint()}
	if r.Bool() {
		m.Rebuild = readProgress(r)
	}
	return m
}

func (m Marks) append(b []byte) []byte {
	return appendNumbers(b, uint64(m.Latest.Index), m.Latest.Hash, uint64(m.Confirmed.Index), m.Confirmed.Hash)
}

func readMarks(r *wire.Reader) Marks {
	return Marks{Latest: Mark{vsr.Index(r.Uvarint()), r.Uvarint()}, Confirmed: Mark{vsr.Index(r.Uvarint()), r.Uvarint()}}
}

func appendProgress(b []byte, p *status.Rebuild) []byte {
	b = wire.AppendBool(wire.AppendBytes(b, []byte(p.Phase)), p.FallingBehind)
	b = appendNumbers(b, uint64(p.BytesDone), uint64(p.BytesLeft), uint64(p.BytesPerSecond), uint64(p.TimeLeft), uint64(len(p.BytesByDonor)))
	for _, bytes := range p.BytesByDonor {
		b = appendNumbers(b, uint64(bytes))
	}
	return b
}

func readProgress(r *wire.Reader) *status.Rebuild {
	p := &status.Rebuild{Phase: status.Phase(r.Bytes()), FallingBehind: r.Bool()}
	p.BytesDone, p.BytesLeft, p.BytesPerSecond = int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
	p.TimeLeft = time.Duration(r.Uvarint())
	donors := r.Count(1)
	r.Require(len(p.Phase) <= 32 && donors <= vsr.MaxSlots)
	for range min(donors, vsr.MaxSlots) {
		p.BytesByDonor = append(p.BytesByDonor, int64(r.Uvarint()))
	}
	return p
}

// DecodeFrame reads a frame from a slot. The message is a [vsr.Message], or a
// [Forward], [Result], [Beacon] or [Rebuild], and aliases the frame.
func DecodeFrame(slot vsr.Slot, frame []byte) (from vsr.Sender, message any, err error) {
	from, _, message, err = decodeFrame(slot, frame)
	return from, message, err
}

func decodeFrame(slot vsr.Slot, frame []byte) (from vsr.Sender, reading clock.Reading, message any, err error) {
	r := wire.NewReader(frame)
	c, from := channel(r.Byte()), vsr.ReadSender(r, slot)
	if c == protocolChannel || c == beaconChannel {
		reading = clock.Decode(r)
	}
	switch c {
	case protocolChannel:
		if message, err = vsr.Decode(r.Take(r.Len())); err != nil {
			return from, reading, nil, err
		}
	case forwardChannel:
		message = readForward(r)
	case resultChannel:
		message = readResult(r)
	case beaconChannel:
		message = readBeacon(r)
	case rebuildChannel:
		message = Rebuild(r.Take(r.Len()))
	default:
		r.Fail()
	}
	if err := r.Finish(); err != nil {
		return from, reading, nil, fmt.Errorf("frame on channel %d: %w", c, err)
	}
	return from, reading, message, nil
}

// A reply is the way back to whoever sent a poll. That may be a second process
// on its slot, at an address that nobody dials, and it needs to be told so.
type reply struct {
	to    vsr.Slot
	nonce uint64
	send  func(parts ...[]byte)
}

// Receive handles a frame from the process that proved it holds a slot. back, if
// not nil, sends a frame to that very process.
func (r *Replica) Receive(slot vsr.Slot, frame []byte, back func(parts ...[]byte)) {
	if int(slot) >= len(r.config.Sites) || slot == r.config.Slot || r.Err() != nil {
		return
	}
	r.readClock()
	from, reading, message, err := decodeFrame(slot, frame)
	if errors.Is(err, wire.ErrUnknownFormat) && !r.belongsElsewhere(from) {
		r.fail(fmt.Errorf("a message from replica %d: %w", slot, err))
		return
	}
	if m, ok := message.(vsr.Message); ok {
		if poll, ok := m.(vsr.Poll); ok && back != nil && !from.Voter {
			r.replies = append(r.replies, reply{slot, poll.Nonce, back})
		}
		r.clock.Observe(int(slot), uint64(from.Incarnation), reading)
		r.protocol.Receive(from, m)
		return
	}

	sameLog := from.Log == r.protocol.Self().Log && from.Log != vsr.LogID{}
	switch m := message.(type) {
	case Beacon:
		r.observeBeaconClock(from, reading, m.Echo)
		r.onBeacon(slot, m, sameLog)
	case Forward:
		if sameLog {
			r.onForward(slot, m)
		}
	case Result:
		r.onResult(m)
	case Rebuild:
		if sameLog {
			err = r.agent.Receive(r.now, r.local(), slot, m)
		}
	}
	if peer := &r.gossip.peers[slot]; err != nil && r.now >= peer.nextComplaint {
		peer.nextComplaint = r.now + 10*time.Second
		r.logger.Warn("dropped a malformed frame", "peer", slot, "error", err)
	}
}

// belongsElsewhere reports whether a sender is known to keep a different log.
func (r *Replica) belongsElsewhere(from vsr.Sender) bool {
	own := r.protocol.Self().Log
	return own != vsr.LogID{} && from.Log != vsr.LogID{} && from.Log != own
}

func (r *Replica) dispatch(send vsr.Send) {
	parts := vsr.Encode(r.timedHeader(protocolChannel, send.From), send.Message)
	if report, ok := send.Message.(vsr.Report); ok {
		for _, reply := range r.replies {
			if reply.to == send.To && reply.nonce == report.Nonce {
				reply.send(parts...)
				return
			}
		}
	}
	if vsr.Urgent(send.Message) {
		r.env.SendUrgent(send.To, parts...)
	} else {
		r.env.Send(send.To, parts...)
	}
}
