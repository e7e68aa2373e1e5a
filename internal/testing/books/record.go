package books

import "fmt"

// An ID names an account or an operation.
type ID = [16]byte

// A Kind is what an operation does. Each is its letter in a cut's digest.
type Kind byte

// The kinds. Only the cluster writes the last two.
const (
	Opening     Kind = 'o'
	Transfer    Kind = 't'
	Transaction Kind = 'x'
	Resolve     Kind = 'r'
	Amend       Kind = 'a'
	Cut         Kind = 'c'
	Adjust      Kind = 'j'
	Guarded     Kind = 'g'
	Assign      Kind = 's'
	Expiry      Kind = 'e'
	HoldEnd     Kind = 'n'
)

// An Outcome has its number in the schema.
type Outcome uint8

// The outcomes that a record can have.
const (
	Applied Outcome = iota + 1
	InsufficientFunds
	UnknownDebitAccount
	UnknownCreditAccount
	CurrencyMismatch
	Overflow
	SameAccount
	AccountExists
	_
	TooManyAccounts
	_
	DebitsBlocked
	CreditsBlocked
	AccountClosed
	AccountNotEmpty
	UnknownAccount
	VersionConflict
	UnknownHold
	HoldPosted
	HoldVoided
	HoldExpired
	TooManyHolds
	TooManyCuts
	_
	ExceedsHold
	HoldNotAdjustable
	ConditionFailed
	NotOwner
)

// Unlimited is the overdraft of an account whose balance has no lower limit.
const Unlimited = -1

// A Leg is one movement of money.
type Leg struct {
	Debit, Credit ID
	Amount        int64
}

// An Op is an operation of any kind. The fields of other kinds are zero.
type Op struct {
	Kind  Kind
	ID    ID    // for an Expiry or a HoldEnd, the hold's
	Party Party // in whose space the id lies
	Memo  string

	Currency  [3]byte // of an Opening
	Overdraft *int64  // of an Opening or an Amend

	Legs      []Leg // of a Transaction or a Guarded; a Transfer has one
	Expires   int64 // in Unix nanoseconds, if the Transaction is a hold
	Reference string
	RefersTo  ID

	Conditions []Condition // of a Guarded
	Sweep      *Sweep

	Changes []Change // of an Adjust
	Finish  bool
	Until   int64 // its deadline in Unix nanoseconds, or zero

	Hold      ID     // that a Resolve or an Adjust names
	HoldParty *Party // of that hold, if the operation gives it
	Post      bool   // the Resolve posts its hold, and otherwise voids it

	Account                       ID // that an Amend or an Assign changes
	AssignedTo                    Party
	IfVersion                     *uint64
	DebitsBlocked, CreditsBlocked *bool
	Close                         bool
}

// A Record is an operation as the log has it.
type Record struct {
	Op
	Position uint64
	Time     int64 // in Unix nanoseconds
	Writer   string
	Result
	Details
}

// Details are what the ledger has computed for an applied record.
type Details struct {
	HoldLegs      []Leg
	HoldReference string
	Remainder     *Remainder // that an Adjust has left; in a cut, that of an open hold
	Swept         int64
}

// A Result is an outcome, and for a declined transaction the account that failed.
type Result struct {
	Outcome         Outcome
	DeclinedAccount ID
}

func (r Result) String() string {
	if r.DeclinedAccount == (ID{}) {
		return fmt.Sprintf("outcome %d", r.Outcome)
	}
	return fmt.Sprintf("outcome %d for account %x", r.Outcome, r.DeclinedAccount)
}

// An Account is what a read shows of an account.
type Account struct {
	ID                                    ID
	Currency                              [3]byte
	Overdraft, Balance, Held              int64
	Version                               uint64
	DebitsBlocked, CreditsBlocked, Closed bool
	Party                                 Party
}
