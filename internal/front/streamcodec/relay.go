package streamcodec

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the formats of VERB_RELAY. A request is a list of calls. A response is the position and time of the
// latest record that any result shows, and then a result for each call. Each call and each result has a checksum
// of its own, which guards it for as long as it is apart from its batch.
//
// A response that has a [ResultLater] is partial. Its other results are final, and the last response repeats them.

// MaxRelayOverhead bounds the bytes that a [RelayedCall] adds to its payload.
const MaxRelayOverhead = 256

// A Caller is the holder of the certificate on whose behalf a front calls.
type Caller struct{ Role, Name string }

// A RelayedCall is one client's call, as a front passes it on.
type RelayedCall struct {
	Caller Caller
	// Verb is that of a write, of a read by ids, or of a page, whose payload is a StreamRequest. VERB_PING asks for the [Policy].
	Verb     pb.Verb
	Count    int             // of operations or ids. For a page of the log, the most records, or zero for any number.
	Since    ledger.Position // the position after the caller's "after", or zero
	Space    ledger.Party    // whose ids a look-up or a read of holds has
	Unproven bool            // Since may be untrue of some operations
	Small    bool            // the page will be shown as protobuf messages, and so must be small
	Timeout  time.Duration   // that the caller had left when the front passed the call on; zero for none
	Seen     *pb.Seen        // nil, or what a read's caller has seen
	Payload  []byte
	Checksum ledger.Checksum // of Payload, from where the front received it
}

const (
	callUnproven = 1 << iota
	callSmall
	callHasSeen
	callHasSpace
)

// Items returns the call's weight in a batch, which may hold [MaxOps] items of writes, or [MaxIDs] of reads.
func (c *RelayedCall) Items() int {
	switch c.Verb {
	case pb.Verb_VERB_SUBMIT, pb.Verb_VERB_BALANCES, pb.Verb_VERB_LOOKUPS:
		return max(c.Count, 1)
	case pb.Verb_VERB_HOLDS:
		return c.Count * (MaxIDs / MaxHoldIDs)
	default:
		return 1
	}
}

// Append encodes the call.
func (c *RelayedCall) Append(b []byte) []byte {
	start := len(b)
	b = append(append(b, byte(len(c.Caller.Role))), c.Caller.Role...)
	b = append(append(b, byte(len(c.Caller.Name))), c.Caller.Name...)
	b = append(b, byte(c.Verb), byte(bit(c.Unproven)*callUnproven|bit(c.Small)*callSmall|bit(c.Seen != nil)*callHasSeen|bit(c.Space != 0)*callHasSpace))
	b = wire.AppendUvarints(b, uint64(c.Count), uint64(c.Since), uint64((c.Timeout+time.Microsecond-1)/time.Microsecond))
	if c.Space != 0 {
		b = binary.AppendUvarint(b, uint64(c.Space))
	}
	if s := c.Seen; s != nil {
		b = wire.AppendUvarints(b, s.GetPosition(), s.GetRecordPosition(), uint64(s.GetRecordTime()), s.GetReadPosition(), uint64(s.GetReadTime()))
	}
	return wire.AppendBytes(binary.LittleEndian.AppendUint32(b, uint32(c.Checksum.Extend(b[start:]))), c.Payload)
}

// Decode reads the first call of a list, and returns the rest. The payload aliases the list, and names come from intern.
// intact is false if the call does not match its checksum.
func (c *RelayedCall) Decode(list []byte, intern func([]byte) string) (rest []byte, intact bool, _ error) {
	const maxTimeoutMicros = 1 << 32
	in := wire.NewReader(list)
	*c = RelayedCall{Caller: Caller{Role: intern(in.Take(int(in.Byte()))), Name: intern(in.Take(int(in.Byte())))}, Verb: pb.Verb(in.Byte())}
	flags := in.Byte()
	c.Unproven, c.Small = flags&callUnproven != 0, flags&callSmall != 0
	c.Count, c.Since = int(min(in.Uvarint(), 1<<30)), ledger.Position(in.Uvarint())
	c.Timeout = time.Duration(min(in.Uvarint(), maxTimeoutMicros)) * time.Microsecond
	if flags&callHasSpace != 0 {
		c.Space = ledger.Party(in.Uvarint())
	}
	if flags&callHasSeen != 0 {
		c.Seen = &pb.Seen{
			Position: in.Uvarint(), RecordPosition: in.Uvarint(), RecordTime: int64(in.Uvarint()), ReadPosition: in.Uvarint(), ReadTime: int64(in.Uvarint()),
		}
	}
	in.Require(flags < callHasSpace<<1 && len(c.Caller.Name) <= ledger.MaxWriterBytes)
	header := list[:len(list)-in.Len()]
	claimed := ledger.Checksum(in.Uint32())
	c.Payload = in.Bytes()
	c.Checksum = ledger.ChecksumOf(c.Payload)
	return list[len(list)-in.Len():], c.Checksum.Extend(header) == claimed, in.Err()
}

// A ResultKind says what the body of a [RelayedResult] is.
type ResultKind byte

// The kinds of result.
const (
	ResultFailure  ResultKind = iota // a Failure
	ResultReceipts                   // a packed list of receipts
	ResultRead                       // a packed list of accounts or records, a StreamResponse with a page, or a policy
	ResultLater                      // nothing: the result is in another response
)

// A RelayedResult is the answer to one [RelayedCall].
type RelayedResult struct {
	Kind     ResultKind
	Items    int             // of the call
	Position ledger.Position // at which a read by ids was answered
	Body     []byte

	encoded  []byte // all but the checksum
	checksum ledger.Checksum
}

// Append encodes the result of a call whose payload had the given checksum.
func (r *RelayedResult) Append(b []byte, ofCall ledger.Checksum) []byte {
	start := len(b)
	b = wire.AppendUvarints(append(b, byte(r.Kind)), uint64(r.Items), uint64(r.Position))
	b = wire.AppendBytes(b, r.Body)
	return binary.LittleEndian.AppendUint32(b, uint32(ofCall.Extend(b[start:])))
}

// Decode reads the first result of a list, and returns the rest. The body aliases the list.
func (r *RelayedResult) Decode(list []byte) (rest []byte, _ error) {
	in := wire.NewReader(list)
	r.Kind = ResultKind(in.Byte())
	r.Items, r.Position = int(min(in.Uvarint(), MaxOps)), ledger.Position(in.Uvarint())
	r.Body = in.Bytes()
	r.encoded = list[:len(list)-in.Len()]
	r.checksum = ledger.Checksum(in.Uint32())
	return list[len(list)-in.Len():], in.Err()
}

// Answers reports whether a decoded result is unchanged, and belongs to a call whose payload has the given checksum.
// Call it once the body has been unpacked and sealed, so that some checksum covers every moment.
func (r *RelayedResult) Answers(ofCall ledger.Checksum) bool {
	var again RelayedResult
	if ofCall.Extend(r.encoded) != r.checksum {
		return false
	}
	_, _ = again.Decode(r.encoded) // fails only for lack of the checksum
	return again.Kind == r.Kind && again.Position == r.Position
}

// A RelayedAnswer is what the Go client hands to a front for one call. It is valid only during the callback.
type RelayedAnswer struct {
	RelayedResult
	// InDoubt says that another copy of the write may have committed, whatever this result says.
	InDoubt bool
	// Ran reports whether some copy of this very call ran its i-th operation, although the result calls that a duplicate.
	// It is nil unless InDoubt is set.
	Ran func(i int) bool
	// Reached is a confirmed position, at or after that of any read in the batch, and WrittenBy is a time in Unix
	// nanoseconds by which Reached had been written, or zero.
	Reached   ledger.Position
	WrittenBy int64
}
