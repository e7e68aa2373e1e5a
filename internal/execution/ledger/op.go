package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
)

const (
	// MaxOpBytes bounds an encoded operation.
	MaxOpBytes = opHeaderBytes + maxTransactionBytes + MaxGuardBytes
	// MaxTransferBytes bounds an encoded transfer.
	MaxTransferBytes = opHeaderBytes + 2*idBytes + 9 + 2 + MaxMemoBytes
	// MinOpBytes is the size of the shortest encoded operation.
	MinOpBytes = opHeaderBytes

	idBytes       = len(ID{})
	opHeaderBytes = 1 + idBytes
)

// An Op is one thing that a client asks of the ledger.
//
// An opening, a transfer and a cut are written as literals. The other kinds keep their terms encoded, so that
// an Op stays small and decoding allocates nothing: see [NewTransaction], [NewResolve] and [NewAmend].
type Op struct {
	Kind Kind
	// ID is the idempotency key: the operation happens once however often it is sent. For
	// OpenAccount it is also the account's id, so accounts and transfers share
	// one space of ids.
	ID ID
	// Party is that of the operation's writer, and so says in which space the id lies. It is no part of the operation's
	// encoding: the decoders of the log and of history take it from the writer's tag.
	Party Party

	// Transaction and Guarded only.
	shortLegs bool   // the terms have the short form
	legsBytes uint16 // how much of the terms the legs take

	// OpenAccount only.
	Currency  Currency
	Overdraft int64 // how far below zero the balance may go, or Unlimited

	// Transfer only.
	Debit, Credit ID
	Amount        int64 // in minor units; positive

	Memo  []byte // of any kind that has one
	terms []byte // of the kinds that keep them encoded, up to the memo
}

func newOp(kind Kind, id ID, terms, memo []byte) (Op, error) {
	op := Op{Kind: kind, ID: id, terms: terms, Memo: memo}
	return op, op.Validate()
}

// Detach gives the operation its own copy of the bytes that it was decoded from.
func (op *Op) Detach() { op.Memo, op.terms = bytes.Clone(op.Memo), bytes.Clone(op.terms) }

// ErrMalformed reports bytes that [Op.Append] would not have written.
var ErrMalformed = errors.New("malformed operation")

// Validate reports what is wrong with an operation, in words for the client
// that sent it. Whatever depends on the ledger's state is an [Outcome] instead.
func (op *Op) Validate() error {
	if err := op.validateID(); err != nil {
		return err
	}
	return op.validateTerms()
}

func (op *Op) validateID() error {
	if op.ID == (ID{}) {
		return errors.New("the id is missing or all zeros: choose a unique 128-bit id, such as a UUID")
	}
	return nil
}

// CheckAccounts reports whether a valid operation, in its long form, names an account by the zero id.
// That is an error in a new request. It is apart from [Op.Validate], because logs hold such operations.
func (op *Op) CheckAccounts() error {
	zero := op.Kind == Transfer && (op.Debit == ID{} || op.Credit == ID{})
	if op.Kind.HasLegs() {
		count, legs, _ := uvarint(op.terms)
		var leg Leg
		for ; count > 0 && !zero; count-- {
			legs = leg.decode(legs)
			zero = leg.Debit == ID{} || leg.Credit == ID{}
		}
	}
	if zero {
		return errors.New("the id of a debit or credit account is missing or all zeros")
	}
	return nil
}

// Equal reports whether two valid operations have the same id and the same body.
func (op *Op) Equal(other *Op) bool {
	return op.Kind == other.Kind && op.ID == other.ID && op.sameTerms(other)
}

// Append encodes a valid operation as its kind, its id and its terms, which the kind's file describes.
// The encoding delimits itself, so a batch is its operations joined, and equal operations have equal encodings.
func (op *Op) Append(b []byte) []byte {
	return op.appendTerms(appendID(append(b, byte(op.Kind)), &op.ID))
}

// DecodeOp decodes the operation at the front of b into op and returns what
// follows it. It accepts only valid operations. The operation aliases b.
func DecodeOp(b []byte, op *Op) (rest []byte, err error) {
	opcount.Parsed()
	if len(b) < MinOpBytes {
		return nil, ErrMalformed
	}
	*op = Op{}
	op.Kind, op.ID = Kind(b[0]), ID(b[1:])
	rest, ok := op.decodeTerms(b[opHeaderBytes:])
	if !ok || op.ID == (ID{}) {
		return nil, ErrMalformed
	}
	return rest, nil
}

// uvarint reads a varint, and refuses any form but the shortest.
func uvarint(b []byte) (v uint64, rest []byte, ok bool) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), b[1:], true
	}
	v, n := longUvarint(b)
	if n <= 0 || b[n-1] == 0 {
		return 0, nil, false
	}
	return v, b[n:], true
}

// shortBytes reads a length of one byte, and then that many bytes.
func shortBytes(b []byte, limit int) (value, rest []byte, ok bool) {
	if len(b) == 0 || int(b[0]) > min(len(b)-1, limit) {
		return nil, nil, false
	}
	return b[1:][:b[0]], b[1:][b[0]:], true
}

func appendOptionalID(b []byte, id ID) []byte {
	if id == (ID{}) {
		return append(b, 0)
	}
	return append(append(b, byte(idBytes)), id[:]...)
}

func optionalID(b []byte) (id ID, rest []byte, ok bool) {
	value, rest, ok := shortBytes(b, idBytes)
	if len(value) == 0 {
		return ID{}, rest, ok
	}
	if len(value) < idBytes || ID(value) == (ID{}) {
		return ID{}, nil, false
	}
	return ID(value), rest, true
}

// keepTerms takes the part of b before memo as the operation's terms, and decodes the memo. Every reader in
// this file returns no rest if it fails, so a failure anywhere in the terms makes keepTerms fail.
func (op *Op) keepTerms(b, memo []byte) (rest []byte, ok bool) {
	size := len(b) - len(memo)
	op.terms = b[:size:size]
	return op.decodeMemo(memo)
}

func (op *Op) validateMemo() error {
	if len(op.Memo) > MaxMemoBytes {
		return fmt.Errorf("the memo has %d bytes: shorten it to %d", len(op.Memo), MaxMemoBytes)
	}
	return nil
}

func (op *Op) appendMemo(b []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(op.Memo))), op.Memo...)
}

func (op *Op) decodeMemo(b []byte) (rest []byte, ok bool) {
	size, rest, ok := uvarint(b)
	if !ok || size > uint64(min(len(rest), MaxMemoBytes)) {
		return nil, false
	}
	if size > 0 {
		op.Memo = rest[:size:size]
	}
	return rest[size:], true
}

// CountLogged returns the number of operations in a batch, which may be in short form, and whether any is a post. It
// returns an error if any of them is malformed, or is of a kind that only the cluster writes. Only a primary adds [Afters].
func CountLogged(b []byte) (count int, hasPost bool, err error) {
	var op Op
	for ; len(b) > 0; count++ {
		hasAfters := HasAfters(b)
		_, b, err = DecodeLogged(b, &op)
		if err != nil || op.Kind.EndsHold() || hasAfters {
			return 0, false, fmt.Errorf("operation %d: %w", count, ErrMalformed)
		}
		hasPost = hasPost || op.IsPost()
	}
	return count, hasPost, nil
}

// Split yields the index and the encoding of each operation in a batch, in short form or not.
// It stops at the first operation that is malformed.
func Split(b []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var op Op
		for place := 0; len(b) > 0; place++ {
			_, rest, err := DecodeLogged(b, &op)
			if err != nil || !yield(place, b[tagBytes(b):len(b)-len(rest)]) {
				return
			}
			b = rest
		}
	}
}

// tagBytes returns the size of the writer's tag at the front of a valid batch, or zero if it has none.
func tagBytes(b []byte) int {
	if len(b) == 0 || b[0] < writerTag {
		return 0
	}
	rest, _ := new(WriterRef).decode(b)
	return len(b) - len(rest)
}

// Filter returns the part of one request, in the log's form, that has the operations to keep. It also returns their number,
// and a checksum that is computed from the request and not from the copy.
func Filter(request []byte, keep func(place int) bool) (kept []byte, count int, sum Checksum) {
	tag := request[:tagBytes(request)]
	kept, sum = append(make([]byte, 0, len(request)), tag...), ChecksumOf(tag)
	from, to := len(tag), len(tag) // of a run of operations to keep, which are copied together
	for place, op := range Split(request) {
		if keep(place) {
			to, count = to+len(op), count+1
			continue
		}
		if to > from {
			kept, sum = append(kept, request[from:to]...), sum.Extend(request[from:to])
		}
		from, to = to+len(op), to+len(op)
	}
	kept, sum = append(kept, request[from:to]...), sum.Extend(request[from:to])
	if count == 0 {
		return nil, 0, 0
	}
	return kept, count, sum
}

// IDOf returns the id of an encoded operation.
func IDOf(op []byte) ID { return ID(op[1:]) }
