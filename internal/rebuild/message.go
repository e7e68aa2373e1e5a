package rebuild

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/rebuild/rate"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// A receiver sends three kinds of request, and each has its own kind of reply. Only replies
// with data travel on the bulk connection. So a poll waits in the link's queue, which it is
// meant to measure, but not in the donor's queue of data.
const (
	kindPoll byte = iota + 1
	kindInventory
	kindPieceRequest
	kindPieceReply
	kindLogRequest
	kindLogReply
)

// A inventoryRequest asks a peer for its inventory, and measures the round-trip time.
type inventoryRequest struct {
	Sent          time.Duration      // by the receiver's clock
	Rate          int64              // bytes a second for the data already requested; zero changes nothing
	AtSpeed       bool               // the receiver is copying at well above its minimum rate
	NewCheckpoint checkpointRequest  // only a primary acts on this
	Lease         storage.Checkpoint // the checkpoint to keep for the receiver, or noCheckpoint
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
	Entries []byte // encoded, starting with First; empty if the donor lacks that entry
}

func appendNumbers[N ~int64 | ~uint64](b []byte, numbers ...N) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// readNumber rejects numbers of 2^62 or more, so that adding two numbers can't overflow.
func readNumber[N ~int64 | ~uint64](r *wire.Reader) N {
	n := r.Uvarint()
	r.Require(n < 1<<62)
	return N(n)
}

func (m inventoryRequest) encode() []byte {
	b := appendNumbers([]byte{kindPoll}, int64(m.Sent), m.Rate)
	b = wire.AppendBool(b, m.AtSpeed)
	b = append(b, byte(m.NewCheckpoint))
	return m.Lease.Append(b)
}

func readPoll(r *wire.Reader) inventoryRequest {
	return inventoryRequest{
		Sent:          readNumber[time.Duration](r),
		Rate:          readNumber[int64](r),
		AtSpeed:       r.Bool(),
		NewCheckpoint: checkpointRequest(r.Byte()),
		Lease:         storage.ReadCheckpoint(r),
	}
}

func (m inventory) encode() []byte {
	b := append(make([]byte, 0, 256), kindInventory)
	b = appendNumbers(b, m.Sent)
	b = appendNumbers(b, m.First, m.Last)
	b = m.Checkpoint.Append(b)
	b = m.Leased.Append(b)
	b = m.Membership.Append(b)
	b = appendNumbers(b, m.LogRate, m.MaxRate)
	for _, flag := range [...]bool{m.Leading, m.Copying, m.CommitsSlow, m.OutsideQuorum} {
		b = wire.AppendBool(b, flag)
	}
	return b
}

func readInventory(r *wire.Reader) (m inventory) {
	m.Sent = readNumber[time.Duration](r)
	m.First = readNumber[vsr.Index](r)
	m.Last = readNumber[vsr.Index](r)
	m.Checkpoint = storage.ReadCheckpoint(r)
	m.Leased = storage.ReadCheckpoint(r)
	m.Membership = vsr.ReadMembership(r)
	m.LogRate = readNumber[int64](r)
	m.MaxRate = readNumber[int64](r)
	m.Leading = r.Bool()
	m.Copying = r.Bool()
	m.CommitsSlow = r.Bool()
	m.OutsideQuorum = r.Bool()
	return m
}

func (h requestHeader) encode(kind byte) []byte {
	return appendNumbers(append(make([]byte, 0, 80), kind), int64(h.Number), int64(h.Sent), h.Rate)
}

func readRequestHeader(r *wire.Reader) requestHeader {
	id := rate.RequestID{Number: readNumber[uint64](r), Sent: readNumber[time.Duration](r)}
	return requestHeader{RequestID: id, Rate: readNumber[int64](r)}
}

// encode encodes the request under the given kind. A reply starts with a copy of its request,
// so the kind may also be the reply's.
func (m pieceRequest) encode(kind byte) []byte {
	return binary.AppendVarint(m.Blob.Append(m.requestHeader.encode(kind)), int64(m.Piece))
}

func readPieceRequest(r *wire.Reader) pieceRequest {
	m := pieceRequest{requestHeader: readRequestHeader(r), Blob: blob.ReadRef(r), Piece: int(r.Varint())}
	r.Require(m.Piece >= tablePiece && m.Piece < m.Blob.Chunks())
	return m
}

// header encodes all of the reply but its data, which is sent as a separate part.
func (m pieceReply) header() []byte {
	return wire.AppendBool(wire.AppendBool(m.encode(kindPieceReply), m.Held), m.Compressed)
}

func readPieceReply(r *wire.Reader) pieceReply {
	m := pieceReply{readPieceRequest(r), r.Bool(), r.Bool(), r.Take(r.Len())}
	r.Require(!m.Compressed || m.Piece != tablePiece)
	return m
}

func (m logRequest) encode(kind byte) []byte {
	return appendNumbers(appendNumbers(m.requestHeader.encode(kind), m.First, m.Last), m.Bytes)
}

func readLogRequest(r *wire.Reader) logRequest {
	m := logRequest{requestHeader: readRequestHeader(r), First: readNumber[vsr.Index](r), Last: readNumber[vsr.Index](r), Bytes: readNumber[int64](r)}
	r.Require(0 < m.First && m.First <= m.Last && m.Bytes <= 2*maxRangeBytes)
	return m
}

func decode(payload []byte) (m any, err error) {
	r := wire.NewReader(payload)
	switch r.Byte() {
	case kindPoll:
		m = readPoll(r)
	case kindInventory:
		m = readInventory(r)
	case kindPieceRequest:
		m = readPieceRequest(r)
	case kindPieceReply:
		m = readPieceReply(r)
	case kindLogRequest:
		m = readLogRequest(r)
	case kindLogReply:
		m = logReply{readLogRequest(r), r.Take(r.Len())}
	default:
		r.Fail()
	}
	return m, r.Finish()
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
	}
	return fmt.Sprint(err)
}
