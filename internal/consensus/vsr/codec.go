package vsr

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// messages lists every message type. A type's index is its tag on the wire, so add new types
// only at the end.
var messages = []Message{
	Prepare{},
	Progress{},
	PrepareOK{},
	Resign{},
	ReadRequest{},
	ReadReply{},
	Poll{},
	Report{},
	StartViewChange{},
	DoViewChange{},
	SeatRequest{},
	RollCall{},
	RollAnswer{},
	Keepalive{},
	KeepaliveOK{},
	ChangeRequest{},
	ChangeReply{},
	LogEnd{},
	HeadRequest{},
	HeadReply{},
	Stored{},
}

// messageTypes has the type of each of messages.
var messageTypes = func() (types []reflect.Type) {
	for _, m := range messages {
		types = append(types, reflect.TypeOf(m))
	}
	return types
}()

// Encode writes a message's tag and record. It appends to bulk the parts that must follow those, in order.
// Each entry is a part of its own, so that entries are never copied.
func Encode(c *wire.Codec, m Message, bulk [][]byte) [][]byte {
	*c = wire.Encoder(append(c.Encoded(), byte(slices.Index(messageTypes, reflect.TypeOf(m)))))
	m.walk(c)
	c.End()
	var entries []*Entry
	switch m := m.(type) {
	case Prepare:
		entries = m.Entries
	case LogEnd:
		entries = m.Entries
	}
	for _, e := range entries {
		bulk = append(bulk, e.encoded)
	}
	return bulk
}

// Decode reads a whole message, whose entries alias b. It uses c as scratch space.
func Decode(c *wire.Codec, b []byte) (Message, error) {
	if len(b) == 0 || int(b[0]) >= len(messages) {
		return nil, fmt.Errorf("unknown protocol message: %w", wire.ErrMalformed)
	}
	*c = wire.Decoder(b[1:])
	m := messages[b[0]].walk(c)
	c.End()
	switch carrier := m.(type) {
	case Prepare:
		if c.Len() == 0 {
			break
		}
		entries, err := DecodeEntries(c.Rest())
		if err != nil {
			return nil, err
		}
		c.Require(entries[0].Follows(carrier.Previous) && entries[len(entries)-1].View <= carrier.View)
		carrier.Entries = entries
		m = carrier
	case LogEnd:
		entries, err := DecodeEntries(c.Rest())
		if err != nil {
			return nil, err
		}
		c.Require(len(entries) > 0 && !entries[len(entries)-1].Beats(carrier.Head))
		carrier.Entries = entries
		m = carrier
	}
	if err := c.Finish(); err != nil {
		return nil, fmt.Errorf("%T: %w", m, err)
	}
	return m, nil
}

// decoded is what a message's walk returns: the message if c is a decoder, and otherwise nil, which saves an allocation.
func decoded[M Message](c *wire.Codec, m M) Message {
	if c.Decoding() {
		return m
	}
	return nil
}

// Walk walks the fields of s but its slot, which the receiver takes from the connection's certificate.
// The receiver passes the result to [Replica.Identify].
func (s *Sender) Walk(c *wire.Codec) {
	wire.Number(c, 1, &s.Incarnation)
	c.Bool(2, &s.Voter)
	if c.Decoding() || !s.impliesLog() {
		wire.ID(c, 3, &s.Log)
	}
	wire.Number(c, 4, &s.Versions.Oldest)
	wire.Number(c, 5, &s.Versions.Newest)
	wire.Number(c, 6, &s.Standing.Generation)
	wire.Number(c, 7, &s.Standing.View)
	wire.Number(c, 8, &s.Standing.Index)
	var difference lineage.Generation // nearly always zero, and so not sent
	if !c.Decoding() {
		difference = s.Generation ^ s.Standing.Generation
	}
	wire.Number(c, 9, &difference)
	s.Generation = s.Standing.Generation ^ difference
	wire.String(c, 10, &s.Generations, lineage.MaxListBytes)
	c.Require(s.Generations.Valid())
}

// Walk walks m as a field of a message.
func (m *Membership) Walk(c *wire.Codec, field int) {
	c.Record(field, func() {
		wire.Number(c, 1, &m.Members)
		wire.Number(c, 2, &m.Standbys)
		wire.Number(c, 3, &m.Outgoing)
	})
}

// walk rejects a view so high that later views could overflow.
func (v *View) walk(c *wire.Codec, field int) { wire.Bounded(c, field, v, math.MaxInt64-1) }

// Walk encodes or decodes a point as a field of a message of another package.
func (p *Point) Walk(c *wire.Codec, field int) { p.walk(c, field) }

func (p *Point) walk(c *wire.Codec, field int) {
	c.Record(field, func() {
		wire.Number(c, 1, &p.Index)
		p.View.walk(c, 2)
		wire.ID(c, 3, &p.Hash)
	})
}

func (m Prepare) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	m.Previous.walk(c, 2)
	wire.Number(c, 3, &m.Commit)
	wire.Number(c, 4, &m.Oldest)
	wire.Number(c, 5, &m.Stream)
	wire.Number(c, 7, &m.Sent)
	c.Bool(8, &m.Beat)
	wire.List(c, 9, &m.Silences, MaxSlots, func(field int, silence *Silence) {
		c.Record(field, func() {
			wire.Bounded(c, 1, &silence.Slot, MaxSlots-1)
			wire.Number(c, 2, &silence.For)
			wire.Number(c, 3, &silence.Absence)
		})
	})
	c.Bool(10, &m.Halted)
	return decoded(c, m)
}

func (m *Progress) fields(c *wire.Codec) {
	m.View.walk(c, 1)
	m.Head.walk(c, 2)
	m.Durable.walk(c, 3)
	m.Commit.walk(c, 4)
	wire.Number(c, 5, &m.Sent)
	wire.Number(c, 6, &m.Gap)
	c.Bool(7, &m.Pulling)
	c.Bool(8, &m.Vouched)
	wire.Number(c, 9, &m.Hears)
	c.Bool(10, &m.Learns)
}

func (m Progress) walk(c *wire.Codec) Message {
	m.fields(c)
	return decoded(c, m)
}

func (m PrepareOK) walk(c *wire.Codec) Message {
	c.Record(1, func() { m.Progress.fields(c) })
	c.Bool(3, &m.Yields)
	return decoded(c, m)
}

func (m Stored) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	wire.Number(c, 2, &m.Index)
	return decoded(c, m)
}

func (m Keepalive) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	wire.Number(c, 2, &m.Sent)
	return decoded(c, m)
}

func (m KeepaliveOK) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	wire.Number(c, 2, &m.Sent)
	return decoded(c, m)
}

func (m Resign) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	m.Commit.walk(c, 2)
	wire.Number(c, 3, &m.Successor)
	return decoded(c, m)
}

func (m HeadRequest) walk(c *wire.Codec) Message {
	wire.Number(c, 1, &m.Ticket)
	return decoded(c, m)
}

func (m HeadReply) walk(c *wire.Codec) Message {
	wire.Number(c, 1, &m.Asker)
	wire.Number(c, 2, &m.Ticket)
	wire.Number(c, 3, &m.Head)
	return decoded(c, m)
}

func (m ReadRequest) walk(c *wire.Codec) Message {
	wire.Number(c, 1, &m.Ticket)
	return decoded(c, m)
}

func (m ReadReply) walk(c *wire.Codec) Message {
	wire.Number(c, 1, &m.Asker)
	wire.Number(c, 2, &m.Ticket)
	m.Commit.walk(c, 3)
	return decoded(c, m)
}

func (m Poll) walk(c *wire.Codec) Message {
	wire.Number(c, 1, &m.Nonce)
	m.View.walk(c, 2)
	c.Bool(3, &m.Blank)
	c.Bool(4, &m.Deaf)
	c.Bool(5, &m.CheckDisk)
	m.CopyAfter.walk(c, 6)
	wire.Number(c, 7, &m.Doubted)
	c.Bool(8, &m.CatchUp)
	return decoded(c, m)
}

func (m *Report) fields(c *wire.Codec) {
	wire.Number(c, 1, &m.Nonce)
	m.View.walk(c, 2)
	wire.ID(c, 3, &m.Log)
	m.Head.walk(c, 4)
	m.Commit.walk(c, 5)
	c.Bool(6, &m.History)
	c.Bool(7, &m.InTouch)
	c.Bool(8, &m.Leading)
	c.Bool(9, &m.Taken)
	c.Bool(10, &m.Vouched)
	c.Bool(11, &m.WentBack)
	m.Membership.Walk(c, 12)
	wire.Number(c, 13, &m.HeadTime)
	wire.Number(c, 14, &m.Disk)
	wire.Number(c, 15, &m.Version)
	c.Bool(16, &m.Unchecked)
	wire.Number(c, 17, &m.Contacts)
	c.Record(18, func() {
		wire.ID(c, 1, &m.Watermark.Log)
		m.Watermark.View.walk(c, 2)
		m.Watermark.Stored.walk(c, 3)
		wire.Number(c, 4, &m.Watermark.Generation)
	})
	c.Record(19, func() {
		wire.Number(c, 1, &m.LastWrite.Generation)
		wire.Number(c, 2, &m.LastWrite.View)
		wire.Number(c, 3, &m.LastWrite.Index)
	})
	c.Bool(20, &m.HearsPrimary)
	wire.Number(c, 21, &m.Tenure.Voter)
	wire.Number(c, 22, &m.Tenure.Doubted)
	c.Bool(23, &m.Returned)
	wire.Number(c, 24, &m.Readiness)
	c.Bool(25, &m.Copied)
}

func (m Report) walk(c *wire.Codec) Message {
	m.fields(c)
	return decoded(c, m)
}

func (m StartViewChange) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	m.Head.walk(c, 2)
	return decoded(c, m)
}

func (m DoViewChange) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	m.Head.walk(c, 2)
	m.Commit.walk(c, 3)
	return decoded(c, m)
}

func (m SeatRequest) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	wire.Number(c, 2, &m.Disk)
	return decoded(c, m)
}

func (m ChangeRequest) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	wire.Number(c, 2, &m.Nonce)
	wire.Number(c, 3, &m.Epoch)
	wire.Number(c, 4, &m.Add)
	wire.Number(c, 5, &m.Remove)
	wire.Number(c, 6, &m.Promote)
	wire.Number(c, 7, &m.Demote)
	c.Bool(8, &m.AllowSiteMajority)
	c.Bool(9, &m.AllowUnvouched)
	c.Bool(10, &m.DryRun)
	wire.Number(c, 11, &m.Version)
	c.Bool(12, &m.AllowAbsent)
	c.Bool(13, &m.AllowOldDisks)
	return decoded(c, m)
}

func (m ChangeReply) walk(c *wire.Codec) Message {
	wire.Number(c, 1, &m.Nonce)
	wire.Number(c, 2, &m.Reason)
	wire.Number(c, 3, &m.Slots)
	return decoded(c, m)
}

func (m RollCall) walk(c *wire.Codec) Message {
	m.View.walk(c, 1)
	c.Bool(2, &m.Founding)
	return decoded(c, m)
}

func (m RollAnswer) walk(c *wire.Codec) Message {
	wire.Number(c, 1, &m.Caller)
	c.Record(2, func() { m.Report.fields(c) })
	return decoded(c, m)
}

func (m LogEnd) walk(c *wire.Codec) Message {
	m.Head.walk(c, 1)
	return decoded(c, m)
}
