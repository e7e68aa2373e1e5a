package client

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
)

// Limits on one call.
const (
	MaxBatch      = streamcodec.MaxOps          // operations
	MaxBatchBytes = streamcodec.MaxPayloadBytes // counting 64 bytes and the memo for each
	MaxRead       = streamcodec.MaxIDs          // ids
	MaxMemoBytes  = ledger.MaxMemoBytes
)

// Unlimited is the overdraft of an account that may go below zero without limit.
const Unlimited = -1

// A call that fails matches exactly one of these two errors.
var (
	// ErrRefused means that no attempt made for this call has committed, or ever will.
	ErrRefused = errors.New("refused, not committed")
	// ErrUnknown means that the operations may have committed, or may yet. To
	// learn their outcome, submit them again with the same ids.
	ErrUnknown = errors.New("outcome unknown, retry with the same id")
)

// It may also match one of these causes, or the error of its context.
var (
	ErrOverloaded = errors.New("overloaded")
	ErrNoSpace    = errors.New("the cluster is out of disk space")
	ErrInvalid    = errors.New("invalid request")
	ErrDenied     = errors.New("access denied")
	ErrWrongLog   = errors.New("wrong log")
	ErrIDConflict = errors.New("the id was already used with another body")
	ErrFounded    = errors.New("the cluster is already founded")
	ErrClosed     = errors.New("the client is closed")
)

// An ExpiredError reports a position that the cluster no longer retains.
type ExpiredError struct {
	Oldest uint64 // the first that it does
}

func (e *ExpiredError) Error() string {
	return fmt.Sprintf("that position has expired: the oldest retained is %d", e.Oldest)
}

// An ID names an account or a transfer; the two share one space. Any 128 bits
// but all zeros will do.
type ID [16]byte

// NewID returns a UUIDv7. Its first bits are the time, which makes it cheaper for
// the cluster to check than a random id.
func NewID() ID {
	var id ID
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	rand.Read(id[6:])
	id[6], id[8] = 0x70|id[6]&0x0f, 0x80|id[8]&0x3f
	return id
}

// ParseID reads a UUID, or a name of 1 to 16 letters, digits and ".:_-", which
// stands for its own bytes padded with zeros.
func ParseID(text string) (ID, error) {
	id, err := streamcodec.ParseID(text)
	return ID(id), err
}

// String returns what [ParseID] reads.
func (id ID) String() string { return streamcodec.FormatID(ledger.ID(id)) }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// A Currency is three capital letters or digits, such as EUR.
type Currency [3]byte

// ParseCurrency reads a currency's code.
func ParseCurrency(code string) (Currency, error) {
	if len(code) != len(Currency{}) {
		return Currency{}, fmt.Errorf("currency %.16q is not three capital letters or digits: use a code such as USD", code)
	}
	return Currency([]byte(code)), nil
}

func (c Currency) String() string { return string(c[:]) }

// A Kind says what an operation does.
type Kind uint8

// The kinds.
const (
	KindOpenAccount = Kind(ledger.OpenAccount)
	KindTransfer    = Kind(ledger.Transfer)
)

func (k Kind) String() string { return ledger.Kind(k).String() }

// An Op is one operation of either kind.
type Op struct {
	Kind Kind
	// ID makes the operation happen once, however often it is sent. When it opens
	// an account, it is also the account's id.
	ID ID

	// KindTransfer only.
	Debit, Credit ID
	Amount        int64
	Memo          []byte

	// KindOpenAccount only.
	Currency  Currency
	Overdraft int64 // how far below zero the balance may go, or Unlimited
}

// A Transfer moves money from one account to another.
type Transfer struct {
	// ID makes the transfer happen once. Store it before the first attempt if
	// another process may have to retry.
	ID            ID
	Debit, Credit ID    // who pays, and who is paid
	Amount        int64 // in minor units; positive
	Memo          []byte
}

// Op returns the transfer as a member of a batch.
func (t Transfer) Op() Op {
	return Op{Kind: KindTransfer, ID: t.ID, Debit: t.Debit, Credit: t.Credit, Amount: t.Amount, Memo: t.Memo}
}

// An Outcome is what came of an operation. A refusal by the ledger is committed
// like a success: it takes a position, and a retry gets the same answer.
type Outcome uint8

// The outcomes.
const (
	Applied              = Outcome(ledger.Applied)
	InsufficientFunds    = Outcome(ledger.InsufficientFunds)
	UnknownDebitAccount  = Outcome(ledger.UnknownDebitAccount)
	UnknownCreditAccount = Outcome(ledger.UnknownCreditAccount)
	CurrencyMismatch     = Outcome(ledger.CurrencyMismatch)
	Overflow             = Outcome(ledger.Overflow) // a balance would not fit in 64 bits
	SameAccount          = Outcome(ledger.SameAccount)
	AccountExists        = Outcome(ledger.AccountExists)   // opened by an operation that has since expired
	TooManyAccounts      = Outcome(ledger.TooManyAccounts) // not opened: the ledger holds as many as it may
	IDConflict           = Outcome(ledger.IDConflict)      // the id was first used with another body; nothing moved
)

func (o Outcome) String() string { return ledger.Outcome(o).String() }

// A Receipt is the answer to an operation. Its position and time are those of
// the first operation with that id.
type Receipt struct {
	Position uint64 // in the one total order, from 1
	Time     int64  // in Unix nanoseconds
	Outcome  Outcome
	// Duplicate reports that the operation had already committed, perhaps through
	// an earlier attempt of this very call.
	Duplicate bool
}

// A Record is an operation as history keeps it.
type Record struct {
	Position uint64
	Time     int64 // in Unix nanoseconds
	Outcome  Outcome
	Op       Op
}

// An Account holds money in one currency.
type Account struct {
	ID        ID
	Currency  Currency
	Overdraft int64
	Balance   int64
}

func (op *Op) internal() ledger.Op {
	return ledger.Op{
		Kind: ledger.Kind(op.Kind), ID: ledger.ID(op.ID),
		Debit: ledger.ID(op.Debit), Credit: ledger.ID(op.Credit), Amount: op.Amount, Memo: op.Memo,
		Currency: ledger.Currency(op.Currency), Overdraft: op.Overdraft,
	}
}

func publicRecord(r *ledger.Record) Record {
	return Record{Position: uint64(r.Position), Time: r.Time, Outcome: Outcome(r.Outcome), Op: Op{
		Kind: Kind(r.Op.Kind), ID: ID(r.Op.ID),
		Debit: ID(r.Op.Debit), Credit: ID(r.Op.Credit), Amount: r.Op.Amount, Memo: r.Op.Memo,
		Currency: Currency(r.Op.Currency), Overdraft: r.Op.Overdraft,
	}}
}
