package rebuild

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/wire"
)

// There are three questions, each with its answer. Only the data travels on the
// bulk connection, so a probe meets the link's queue but not the donor's.
const (
	kindProbe byte = iota + 1
	kindOffer
	kindPieceRequest
	kindPieceReply
	kindLogRequest
	kindLogReply
)

// A probe asks a peer what it holds, and times the path.
type probe struct {
	Sent  time.Duration
	Rate  int64 // at which the asker wants the data that it awaits; 0 changes nothing
	Hard  bool  // the asker is copying at well above its floor
	Urge  urge
	Lease storage.Checkpoint // to keep for the asker, if not zero
}

// An urge says how much the asker would like the primary to call for a checkpoint.
type urge uint8

const (
	noUrge  urge = iota
	welcome      // it would have less log to execute
	needed       // it is stuck, and none of those that exist would help
)

// An offer answers a probe.
type offer struct {
	Sent        time.Duration // the probe's
	First, Last vsr.Index     // the committed entries that it can serve
	Checkpoint  storage.Checkpoint
	Leased      storage.Checkpoint // the one that it is keeping, for whomever
	Live        int64              // how fast its log grows, in bytes a second
	Ceiling     int64              // the most that it will send the asker; 0 is no limit
	Leading     bool
	Copying     bool // it is itself being rebuilt
	Strained    bool // its commits have slowed since the copying began
	Resting     bool // it is the primary, and takes fewer writes so that a replica can catch up
	Bystander   bool // it is so far from the primary that commits go without it
}

// A ticket goes out with a request and comes back with the reply.
type ticket struct {
	Number uint64
	Sent   time.Duration
	Rate   int64 // at which the asker wants data; 0 is no limit
}

// tablePiece is the number by which a blob's table is asked for, as if it were a chunk.
const tablePiece = -1

type pieceRequest struct {
	ticket
	Blob  blob.Ref
	Piece int
}

type pieceReply struct {
	pieceRequest
	Held   bool
	Packed bool
	Data   []byte
}

// A logRequest asks for the entries from First to Last, or as many as fit in Bytes.
type logRequest struct {
	ticket
	First, Last vsr.Index
	Bytes       int64
}

type logReply struct {
	logRequest
	Entries []byte // none if the donor lacks the first
}

func appendNumbers[N ~int64 | ~uint64](b []byte, numbers ...N) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// readNumber leaves room above what it accepts, so that no sum overflows.
func readNumber[N ~int64 | ~uint64](r *wire.Reader) N {
	n := r.Uvarint()
	r.Require(n < 1<<62)
	return N(n)
}

func (m probe) encode() []byte {
	b := appendNumbers([]byte{kindProbe}, int64(m.Sent), m.Rate)
	return m.Lease.Append(append(wire.AppendBool(b, m.Hard), byte(m.Urge)))
}

func readProbe(r *wire.Reader) probe {
	return probe{Sent: readNumber[time.Duration](r), Rate: readNumber[int64](r), Hard: r.Bool(), Urge: urge(r.Byte()), Lease: storage.ReadCheckpoint(r)}
}

func (m offer) encode() []byte {
	b := appendNumbers(append(make([]byte, 0, 256), kindOffer), m.Sent)
	b = m.Leased.Append(m.Checkpoint.Append(appendNumbers(b, m.First, m.Last)))
	b = appendNumbers(b, m.Live, m.Ceiling)
	b = wire.AppendBool(wire.AppendBool(b, m.Leading), m.Copying)
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(b, m.Strained), m.Resting), m.Bystander)
}

func readOffer(r *wire.Reader) offer {
	return offer{
		Sent: readNumber[time.Duration](r), First: readNumber[vsr.Index](r), Last: readNumber[vsr.Index](r),
		Checkpoint: storage.ReadCheckpoint(r), Leased: storage.ReadCheckpoint(r),
		Live: readNumber[int64](r), Ceiling: readNumber[int64](r),
		Leading: r.Bool(), Copying: r.Bool(), Strained: r.Bool(), Resting: r.Bool(), Bystander: r.Bool(),
	}
}

func (t ticket) encode(kind byte) []byte {
	return appendNumbers(append(make([]byte, 0, 80), kind), int64(t.Number), int64(t.Sent), t.Rate)
}

func readTicket(r *wire.Reader) ticket {
	return ticket{Number: readNumber[uint64](r), Sent: readNumber[time.Duration](r), Rate: readNumber[int64](r)}
}

// encode also starts the reply, which repeats the request before its data.
func (m pieceRequest) encode(kind byte) []byte {
	return binary.AppendVarint(m.Blob.Append(m.ticket.encode(kind)), int64(m.Piece))
}

func readPieceRequest(r *wire.Reader) pieceRequest {
	m := pieceRequest{ticket: readTicket(r), Blob: blob.ReadRef(r), Piece: int(r.Varint())}
	r.Require(m.Piece >= tablePiece && m.Piece < m.Blob.Chunks())
	return m
}

func (m pieceReply) header() []byte {
	return wire.AppendBool(wire.AppendBool(m.encode(kindPieceReply), m.Held), m.Packed)
}

func readPieceReply(r *wire.Reader) pieceReply {
	m := pieceReply{readPieceRequest(r), r.Bool(), r.Bool(), r.Take(r.Len())}
	r.Require(!m.Packed || m.Piece != tablePiece)
	return m
}

func (m logRequest) encode(kind byte) []byte {
	return appendNumbers(appendNumbers(m.ticket.encode(kind), m.First, m.Last), m.Bytes)
}

func readLogRequest(r *wire.Reader) logRequest {
	m := logRequest{ticket: readTicket(r), First: readNumber[vsr.Index](r), Last: readNumber[vsr.Index](r), Bytes: readNumber[int64](r)}
	r.Require(0 < m.First && m.First <= m.Last && m.Bytes <= 2*maxSpanBytes)
	return m
}

func decode(payload []byte) (m any, err error) {
	r := wire.NewReader(payload)
	switch r.Byte() {
	case kindProbe:
		m = readProbe(r)
	case kindOffer:
		m = readOffer(r)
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
	case probe:
		return fmt.Sprintf("probe at %d B/s, lease on %d", m.Rate, m.Lease.Base.Index)
	case offer:
		return fmt.Sprintf("offer of entries %d to %d, checkpoint %d, lease on %d", m.First, m.Last, m.Checkpoint.Base.Index, m.Leased.Base.Index)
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
