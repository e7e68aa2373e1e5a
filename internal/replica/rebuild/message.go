package rebuild

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// An inventoryRequest asks a peer for its inventory, and measures the round-trip time.
type inventoryRequest struct {
	Sent          time.Duration      // by the receiver's clock
	Rate          int64              // bytes a second for the data already requested; zero changes nothing
	AtSpeed       bool               // the receiver is copying at well above its minimum rate
	NewCheckpoint checkpointRequest  // only a primary acts on this
	Lease         storage.Checkpoint // the checkpoint to keep for the receiver, or noCheckpoint
	// LackedSegments is how many of that checkpoint's segments to keep too, from the newest.
	LackedSegments int
	// LackedEntry is the first entry that the receiver has yet to fetch after a pinned or installed checkpoint, or zero.
	LackedEntry vsr.Index
	// ListedPosition is a position whose posting list the receiver wants, or zero.
	ListedPosition storage.Position
}

// A checkpointRequest says how much a receiver wants the cluster to make a new checkpoint.
type checkpointRequest uint8

const (
	noCheckpointRequest checkpointRequest = iota
	checkpointWanted                      // the receiver would have less log to execute
	checkpointNeeded                      // the receiver is blocked, and no existing checkpoint helps
)

// An inventory answers a poll. It lists what the donor can serve, and reports the donor's condition.
type inventory struct {
	First, Last vsr.Index          // the range of committed entries
	Checkpoint  storage.Checkpoint // the donor's newest
	Leased      storage.Checkpoint // the checkpoint that the donor keeps for any receiver, or noCheckpoint
	Membership  vsr.Membership     // as the donor's log shows it
	// LeaseLacksRoom says that the donor has given up the segments of Leased, to spare its disk.
	LeaseLacksRoom bool
	// SpareBytes is the free space that the donor has gained since its disk was last tight.
	SpareBytes int64
	// List is the donor's posting list for the poll's ListedPosition, if it has one. An older build offers none, and so gets no [listRequest].
	List postings.Descriptor
	rate.Report
}

// A requestHeader starts every request for data, and comes back with the reply.
type requestHeader struct {
	rate.RequestID
	Rate int64 // bytes a second at which the receiver wants data; zero for no limit
}

// tablePiece is the piece number of a blob's table of chunk hashes.
const tablePiece = -1

// A pieceRequest asks for one chunk of a blob, or for the blob's table.
type pieceRequest struct {
	requestHeader
	Blob  blob.Ref
	Piece int // the chunk's number, or tablePiece
}

type pieceReply struct {
	pieceRequest
	Held       bool // false if the donor has no good copy of the piece
	Compressed bool // Data is compressed with S2
	Data       []byte
}

// A logRequest asks for the entries from First to Last, or for as many as fit in about Bytes.
type logRequest struct {
	requestHeader
	First, Last vsr.Index
	Bytes       int64
}

type logReply struct {
	logRequest
	// LaterEntryBytes is the mean size of the donor's entries after these. It serves only the estimate of what
	// is left, and is zero if too little is left to matter.
	LaterEntryBytes int64
	Entries         []byte // encoded, starting with First; empty if the donor lacks that entry
}

// A listRequest asks for one piece of a posting list.
type listRequest struct {
	requestHeader
	List  postings.Descriptor
	Piece int
}

type listReply struct {
	listRequest
	Data []byte // empty if the donor has no good copy of the piece
}

// number rejects numbers of 2^62 or more, so that adding two numbers can't overflow.
func number[N ~int64 | ~uint64](c *wire.Codec, field int, n *N) { wire.Bounded(c, field, n, 1<<62-1) }

func walkCheckpoint(c *wire.Codec, field int, checkpoint *storage.Checkpoint) {
	wire.Stored(c, field, checkpoint, storage.Checkpoint.Append, storage.ReadCheckpoint)
}

func walkList(c *wire.Codec, field int, list *postings.Descriptor) {
	c.Record(field, func() {
		number(c, 1, &list.First)
		number(c, 2, &list.Last)
		wire.Number(c, 3, &list.Stamp)
		wire.Number(c, 4, &list.Digest)
		wire.Bounded(c, 5, &list.RowPages, math.MaxInt32)
	})
}

// A message walks its fields with a codec, and returns itself as it then is. Data is not a
// field: the sender adds it as a separate part, and the receiver finds it after the fields.
type message interface{ walk(c *wire.Codec) message }

// messages lists every type of message. A type's index is its first byte on the wire, so add
// new types only at the end.
//
// A receiver sends four kinds of request, and each has its own kind of reply. Only replies
// with data travel on the bulk connection. So a poll waits in the link's queue, which it is
// meant to measure, but not in the donor's queue of data.
var messages = []message{inventoryRequest{}, inventory{}, pieceRequest{}, pieceReply{}, logRequest{}, logReply{}, listRequest{}, listReply{}}

func encode(m message) []byte {
	kind := slices.IndexFunc(messages, func(o message) bool { return reflect.TypeOf(o) == reflect.TypeOf(m) })
	c := wire.Encoder(append(make([]byte, 0, 128), byte(kind)))
	m.walk(&c)
	return c.Encoded()
}

func decode(payload []byte) (message, error) {
	if len(payload) == 0 || int(payload[0]) >= len(messages) {
		return nil, wire.ErrMalformed
	}
	c := wire.Decoder(payload[1:])
	m := messages[payload[0]].walk(&c)
	return m, c.Finish()
}

func (m inventoryRequest) walk(c *wire.Codec) message {
	number(c, 1, &m.Sent)
	number(c, 2, &m.Rate)
	c.Bool(3, &m.AtSpeed)
	wire.Number(c, 4, &m.NewCheckpoint)
	walkCheckpoint(c, 5, &m.Lease)
	wire.Bounded(c, 6, &m.LackedSegments, storage.AllSegments)
	number(c, 7, &m.LackedEntry)
	number(c, 8, &m.ListedPosition)
	c.End()
	return m
}

func (m inventory) walk(c *wire.Codec) message {
	number(c, 1, &m.Sent)
	number(c, 2, &m.First)
	number(c, 3, &m.Last)
	walkCheckpoint(c, 4, &m.Checkpoint)
	walkCheckpoint(c, 5, &m.Leased)
	m.Membership.Walk(c, 6)
	number(c, 7, &m.LogRate)
	number(c, 8, &m.MaxRate)
	c.Bool(9, &m.Leading)
	c.Bool(10, &m.Copying)
	c.Bool(11, &m.CommitsSlow)
	c.Bool(12, &m.OutsideQuorum)
	c.Bool(13, &m.LeaseLacksRoom)
	number(c, 14, &m.SpareBytes)
	walkList(c, 15, &m.List)
	c.End()
	return m
}

func (h *requestHeader) fields(c *wire.Codec) {
	number(c, 1, &h.Number)
	number(c, 2, &h.Sent)
	number(c, 3, &h.Rate)
}

func (m *pieceRequest) fields(c *wire.Codec) {
	c.Record(1, func() { m.requestHeader.fields(c) })
	wire.Stored(c, 2, &m.Blob, blob.Ref.Append, blob.ReadRef)
	wire.Number(c, 3, &m.Piece)
}

func (m pieceRequest) valid() bool { return m.Piece >= tablePiece && m.Piece < m.Blob.Chunks() }

func (m pieceRequest) walk(c *wire.Codec) message {
	m.fields(c)
	c.End()
	c.Require(m.valid())
	return m
}

func (m pieceReply) walk(c *wire.Codec) message {
	c.Record(1, func() { m.fields(c) })
	c.Bool(2, &m.Held)
	c.Bool(3, &m.Compressed)
	c.End()
	m.Data = c.Rest()
	c.Require(m.valid() && (!m.Compressed || m.Piece != tablePiece))
	return m
}

func (m *logRequest) fields(c *wire.Codec) {
	c.Record(1, func() { m.requestHeader.fields(c) })
	number(c, 2, &m.First)
	number(c, 3, &m.Last)
	wire.Bounded(c, 4, &m.Bytes, 2*maxRangeBytes)
	c.Require(0 < m.First && m.First <= m.Last)
}

func (m logRequest) walk(c *wire.Codec) message {
	m.fields(c)
	c.End()
	return m
}

func (m logReply) walk(c *wire.Codec) message {
	m.fields(c)
	wire.Bounded(c, 5, &m.LaterEntryBytes, vsr.MaxEntryBytes)
	c.End()
	m.Entries = c.Rest()
	return m
}

func (m *listRequest) fields(c *wire.Codec) {
	c.Record(1, func() { m.requestHeader.fields(c) })
	walkList(c, 2, &m.List)
	wire.Number(c, 3, &m.Piece)
}

func (m listRequest) valid() bool { return m.Piece >= 0 && m.Piece < m.List.Pieces() }

func (m listRequest) walk(c *wire.Codec) message {
	m.fields(c)
	c.End()
	c.Require(m.valid())
	return m
}

func (m listReply) walk(c *wire.Codec) message {
	c.Record(1, func() { m.fields(c) })
	c.End()
	m.Data = c.Rest()
	c.Require(m.valid())
	return m
}

// Describe renders a message for a trace.
func Describe(payload []byte) string {
	m, err := decode(payload)
	switch m := m.(type) {
	case inventoryRequest:
		return fmt.Sprintf("poll at %d B/s, lease on %d", m.Rate, m.Lease.Base.Index)
	case inventory:
		return fmt.Sprintf("inventory of entries %d to %d, checkpoint %d, lease on %d", m.First, m.Last, m.Checkpoint.Base.Index, m.Leased.Base.Index)
	case pieceRequest:
		return fmt.Sprintf("request for piece %d of %.4x", m.Piece, m.Blob.Hash[:])
	case pieceReply:
		return fmt.Sprintf("piece %d of %.4x, held %t", m.Piece, m.Blob.Hash[:], m.Held)
	case logRequest:
		return fmt.Sprintf("request for entries %d to %d", m.First, m.Last)
	case logReply:
		return fmt.Sprintf("entries from %d, %d bytes", m.First, len(m.Entries))
	case listRequest:
		return fmt.Sprintf("request for piece %d of the list of %v", m.Piece, m.List.Range)
	case listReply:
		return fmt.Sprintf("piece %d of the list of %v, %d bytes", m.Piece, m.List.Range, len(m.Data))
	}
	return fmt.Sprint(err)
}
