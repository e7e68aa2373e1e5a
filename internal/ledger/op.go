package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

// A Kind says what an operation does.
type Kind uint8

// The kinds of operation.
const (
	OpenAccount Kind = iota + 1
	Transfer
)

func (k Kind) String() string {
	switch k {
	case OpenAccount:
		return "open-account"
	case Transfer:
		return "transfer"
	}
	return fmt.Sprintf("kind-%d", uint8(k))
}

const (
	// MaxMemoBytes bounds a transfer's memo.
	MaxMemoBytes = 1024
	// MaxOpBytes bounds an encoded operation.
	MaxOpBytes = transferFixedBytes + 9 + 2 + MaxMemoBytes
	// MinOpBytes is the size of the shortest encoded operation.
	MinOpBytes = openFixedBytes + 1

	// Unlimited is the overdraft of an account that may go below zero without limit.
	Unlimited = -1

	idBytes            = len(ID{})
	openFixedBytes     = 1 + idBytes + len(Currency{})
	transferFixedBytes = 1 + 3*idBytes
)

// An Op is one thing that a client asks of the ledger.
type Op struct {
	Kind Kind
	// ID is the idempotency key: the operation happens once however often it is sent. For
	// OpenAccount it is also the account's id, so accounts and transfers share
	// one space of ids.
	ID ID

	// Transfer only.
	Debit, Credit ID
	Amount        int64 // in minor units; positive
	Memo          []byte

	// OpenAccount only.
	Currency  Currency
	Overdraft int64 // how far below zero the balance may go, or Unlimited
}

// ErrMalformed reports bytes that [Op.Append] would not have written.
var ErrMalformed = errors.New("malformed operation")

// Validate reports what is wrong with an operation, in words for the client
// that sent it. Whatever depends on the ledger's state is an [Outcome] instead.
func (op *Op) Validate() error {
	if op.ID == (ID{}) {
		return errors.New("the id is missing or all zeros: choose a unique 128-bit id, such as a UUID")
	}
	switch op.Kind {
	case OpenAccount:
		return op.validateOpen()
	case Transfer:
		return op.validateTransfer()
	}
	return errors.New("an operation must either open an account or be a transfer")
}

func (op *Op) validateOpen() error {
	switch {
	case !op.Currency.valid():
		return fmt.Errorf("currency %q is not three capital letters or digits: use a code such as USD", string(op.Currency[:]))
	case op.Overdraft < Unlimited:
		return fmt.Errorf("overdraft %d is negative: give how far below zero the balance may go", op.Overdraft)
	case op.Debit != ID{} || op.Credit != ID{} || op.Amount != 0 || len(op.Memo) != 0:
		return errors.New("opening an account takes no debit, credit, amount or memo")
	}
	return nil
}

func (op *Op) validateTransfer() error {
	switch {
	case op.Amount <= 0:
		return fmt.Errorf("amount %d is not positive: to move money the other way, swap debit and credit", op.Amount)
	case len(op.Memo) > MaxMemoBytes:
		return fmt.Errorf("the memo has %d bytes: shorten it to %d", len(op.Memo), MaxMemoBytes)
	case op.Currency != Currency{} || op.Overdraft != 0:
		return errors.New("a transfer takes no currency or overdraft: those belong to its accounts")
	}
	return nil
}

// Equal reports whether two operations have the same id and the same body.
func (op *Op) Equal(other *Op) bool {
	return op.Kind == other.Kind && op.ID == other.ID &&
		op.Debit == other.Debit && op.Credit == other.Credit && op.Amount == other.Amount &&
		op.Currency == other.Currency && op.Overdraft == other.Overdraft && bytes.Equal(op.Memo, other.Memo)
}

// Append encodes a valid operation. The encoding delimits itself, so a batch is
// its operations joined, and equal operations have equal encodings.
//
//	open account: kind, id, currency, uvarint(overdraft+1)
//	transfer:     kind, id, debit, credit, uvarint(amount), uvarint(len(memo)), memo
func (op *Op) Append(b []byte) []byte {
	b = append(append(b, byte(op.Kind)), op.ID[:]...)
	if op.Kind == OpenAccount {
		return binary.AppendUvarint(append(b, op.Currency[:]...), uint64(op.Overdraft)+1)
	}
	return op.appendTail(append(append(b, op.Debit[:]...), op.Credit[:]...))
}

func (op *Op) appendTail(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(op.Amount))
	return append(binary.AppendUvarint(b, uint64(len(op.Memo))), op.Memo...)
}

// DecodeOp decodes the operation at the front of b into op and returns what
// follows it. It accepts only valid operations. The memo aliases b.
func DecodeOp(b []byte, op *Op) (rest []byte, err error) {
	if len(b) < MinOpBytes {
		return nil, ErrMalformed
	}
	op.Kind, op.ID = Kind(b[0]), ID(b[1:])
	ok := false
	switch op.Kind {
	case OpenAccount:
		rest, ok = op.decodeOpen(b)
	case Transfer:
		rest, ok = op.decodeTransfer(b)
	}
	if !ok || op.ID == (ID{}) {
		return nil, ErrMalformed
	}
	return rest, nil
}

func (op *Op) decodeOpen(b []byte) (rest []byte, ok bool) {
	limit, rest, ok := uvarint(b[openFixedBytes:])
	*op = Op{Kind: OpenAccount, ID: op.ID, Currency: Currency(b[1+idBytes:]), Overdraft: int64(limit - 1)}
	return rest, ok && limit <= 1<<63 && op.Currency.valid()
}

func (op *Op) decodeTransfer(b []byte) (rest []byte, ok bool) {
	if len(b) < transferFixedBytes {
		return nil, false
	}
	op.Debit, op.Credit = ID(b[1+idBytes:]), ID(b[1+2*idBytes:])
	op.Currency, op.Overdraft, op.Memo = Currency{}, 0, nil
	return op.decodeTail(b[transferFixedBytes:])
}

func (op *Op) decodeTail(b []byte) (rest []byte, ok bool) {
	amount, rest, _ := uvarint(b)
	size, rest, ok := uvarint(rest)
	op.Amount = int64(amount)
	if !ok || op.Amount <= 0 || size > uint64(min(len(rest), MaxMemoBytes)) {
		return nil, false
	}
	if size > 0 {
		op.Memo = rest[:size:size]
	}
	return rest[size:], true
}

// uvarint reads a varint, and refuses any form but the shortest.
func uvarint(b []byte) (v uint64, rest []byte, ok bool) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), b[1:], true
	}
	v, n := binary.Uvarint(b)
	if n <= 0 || b[n-1] == 0 {
		return 0, nil, false
	}
	return v, b[n:], true
}

// CountOps returns the number of operations in a client's batch, or an error if any
// of them is malformed.
func CountOps(b []byte) (int, error) { return countOps(b, false) }

// CountLogged is CountOps for operations that may be in short form.
func CountLogged(b []byte) (int, error) { return countOps(b, true) }

func countOps(b []byte, allowShort bool) (count int, err error) {
	var op Op
	for ; len(b) > 0; count++ {
		var named Parties
		if named, b, err = DecodeLogged(b, &op); err != nil || named.Known() && !allowShort {
			return 0, fmt.Errorf("operation %d: %w", count, ErrMalformed)
		}
	}
	return count, nil
}

// Split yields the index and the encoding of each operation in a batch, in short form or not.
// It stops at the first operation that is malformed.
func Split(b []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var op Op
		for place := 0; len(b) > 0; place++ {
			_, rest, err := DecodeLogged(b, &op)
			if err != nil || !yield(place, b[:len(b)-len(rest)]) {
				return
			}
			b = rest
		}
	}
}

// IDOf returns the id of an encoded operation.
func IDOf(op []byte) ID { return ID(op[1:]) }
