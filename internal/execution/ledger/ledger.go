// Package ledger holds the rules of money: what a client may ask, what can come of it, and the
// accounts that it acts on. No other package knows what an operation means.
//
// The package knows nothing of logs, replicas or disks, and does no deduplication. Its caller hands
// it each new operation once, in the agreed order, and every replica then reaches the same balances.
//
// Start with [Op] and execute.go. Each kind of operation has its terms and its rules in one file, and
// kinds.go dispatches to those files. An operation has three encodings: the client's (op.go), the
// log's short form (short.go) and history's (record.go).
// The other files keep millions of accounts in memory, and copy them to and from checkpoints.
package ledger

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

// An ID is an operation's idempotency key, and also the name of the account that an operation
// opens. The client chooses it. It is never zero.
type ID [16]byte

// String formats the id as a UUID.
func (id ID) String() string { return string(id.AppendUUID(make([]byte, 0, IDTextBytes))) }

// IDTextBytes is the length of a UUID as text.
const IDTextBytes = 36

// AppendUUID appends what [ID.String] returns.
func (id ID) AppendUUID(b []byte) []byte {
	var text [IDTextBytes]byte
	for i, at := range [idBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34} {
		const digits = "0123456789abcdef"
		text[at], text[at+1] = digits[id[i]>>4], digits[id[i]&15]
	}
	text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
	return append(b, text[:]...)
}

// A Position is an operation's sequence number in the one total order.
type Position = order.Position

// A Currency is a code of three capital letters or digits, such as USD.
type Currency [3]byte

func (c Currency) String() string { return string(c[:]) }

func (c Currency) valid() bool {
	for _, letter := range c {
		if (letter < 'A' || letter > 'Z') && (letter < '0' || letter > '9') {
			return false
		}
	}
	return true
}

// An Outcome is what came of an operation. A refusal is as final as a success:
// it takes a position, and a retry gets the same answer.
//
// A transfer is checked in this order: NotOwner, SameAccount, UnknownDebitAccount,
// UnknownCreditAccount, CurrencyMismatch, AccountClosed, DebitsBlocked, CreditsBlocked, Overflow, InsufficientFunds.
type Outcome uint8

// The outcomes. Their numbers are stored on disk.
const (
	Applied              Outcome = iota + 1
	InsufficientFunds            // the debit account would pass its overdraft
	UnknownDebitAccount          // it was never opened
	UnknownCreditAccount         // it was never opened
	CurrencyMismatch             // the two accounts hold different currencies
	Overflow                     // a balance would not fit in 64 bits
	SameAccount                  // debit and credit are one account
	AccountExists                // it was opened by an operation that has since expired
	// IDConflict answers an operation whose id was first used with another body.
	// It moves nothing, takes no position, and is never recorded.
	IDConflict
	// TooManyAccounts refuses an opening when the ledger holds as many as it may.
	TooManyAccounts
	// IDExpired answers an operation whose id is dated in expired history. This attempt moves nothing and no later
	// attempt will, but an earlier one may have. It takes no position, and is never recorded.
	IDExpired

	DebitsBlocked   // the debit account is blocked, and the writer is no admin
	CreditsBlocked  // the credit account is blocked
	AccountClosed   // an amendment has closed the account for good
	AccountNotEmpty // an account can't close while it has a balance, or an open hold names it
	UnknownAccount  // the account to amend was never opened
	VersionConflict // the account does not have the version that the amendment names
	UnknownHold     // no hold with that id is open, and history retains no ending of one
	HoldPosted      // an earlier Resolve has posted the hold
	HoldVoided      // an earlier Resolve has voided the hold
	HoldExpired     // the log's time has reached the hold's deadline
	TooManyHolds    // the ledger has as many open holds as it may
	TooManyCuts     // the previous cut was too recent for a ledger of this size

	// IDInDoubt answers an id that may be among those which the log has forgotten. This attempt moves nothing, but an earlier one
	// may have, and a later one whose "after" proves the id new will run. It takes no position, and is never recorded.
	IDInDoubt

	ExceedsHold       // an adjustment would take more from a leg than remains, or names a leg that the hold lacks
	HoldNotAdjustable // an account both pays and is paid in the hold, or the hold has no legs
	ConditionFailed   // a condition of a guarded transaction is false
	NotOwner          // a party would debit or test an account that is not its own, or lacks the right to change a hold

	// LastOutcome is the highest.
	LastOutcome = NotOwner
)

// Unknown reports whether an outcome says that the log cannot tell if an id has run.
func (o Outcome) Unknown() bool { return o == IDExpired || o == IDInDoubt }

func (o Outcome) String() string {
	if o < Applied || o > LastOutcome {
		return fmt.Sprintf("outcome-%d", uint8(o))
	}
	return [...]string{
		"applied", "insufficient-funds", "unknown-debit-account", "unknown-credit-account",
		"currency-mismatch", "overflow", "same-account", "account-exists", "id-conflict", "too-many-accounts", "id-expired",
		"debits-blocked", "credits-blocked", "account-closed", "account-not-empty", "unknown-account", "version-conflict",
		"unknown-hold", "hold-posted", "hold-voided", "hold-expired", "too-many-holds", "too-many-cuts", "id-in-doubt",
		"exceeds-hold", "hold-not-adjustable", "condition-failed", "not-owner",
	}[o-Applied]
}

// A Receipt is the answer to an operation. For a retry, and for an IDConflict,
// the position and time are those of the first operation with that id.
type Receipt struct {
	Position  Position
	Time      int64 // of the log entry, in Unix nanoseconds
	Outcome   Outcome
	Duplicate bool   // the same id and body were seen before; false for an IDConflict
	Check     uint32 // see [Receipt.Seal]
	// DeclinedAccount is that of the operation's record. It is zero for an IDConflict, and once the record is no longer held.
	DeclinedAccount ID
}

// ForUsedID returns the receipt for an operation whose id was first used by the operation with this receipt.
func (r Receipt) ForUsedID(sameBody bool) Receipt {
	r.Duplicate = sameBody
	if !sameBody {
		r.Outcome, r.DeclinedAccount = IDConflict, ID{}
	}
	return r
}

// A Record is an operation as history keeps it.
type Record struct {
	Position Position
	Time     int64 // of the log entry, in Unix nanoseconds
	Outcome  Outcome
	Op       Op
	// Writer is the writer of the first attempt. It is zero before cluster version 5, and if the ledger wrote the record itself.
	Writer Writer
	// DeclinedAccount is the first account that failed a check of a [Transaction], a [Guarded] or an [Adjust]. Otherwise it is zero.
	DeclinedAccount ID
	// HoldLegs are what remained of the hold just before an applied [Resolve] or [Adjust], or an [Expiry].
	HoldLegs []Leg
	// HoldReference is that hold's reference, from cluster version 7.
	HoldReference string
	// Remainder is what an applied [Adjust] has left of its hold. A read of open holds also sets it in the record of a hold that has been adjusted.
	Remainder *Remainder
	Swept     int64 // by the sweep of an applied [Guarded], in minor units

	spent *[]Leg // see [HoldRules.NamesSpentLegs]; only a [Sight] reads their accounts
}

// Receipt returns the receipt that the record's operation got.
func (r *Record) Receipt() Receipt {
	return Receipt{Position: r.Position, Time: r.Time, Outcome: r.Outcome, DeclinedAccount: r.DeclinedAccount}
}

// VariableBytes returns about how many bytes the record's fields of variable length take, with ids of 16 bytes.
func (r *Record) VariableBytes() int {
	legs := len(r.HoldLegs)
	if r.Remainder != nil {
		legs += 2 * len(r.Remainder.Legs) // and as many may have moved
	}
	return len(r.Op.Memo) + len(r.Op.terms) + len(r.Writer.Name) + len(r.Writer.Front) + len(r.HoldReference) + legs*MaxLegBytes
}

// An Account holds money in one currency.
type Account struct {
	ID        ID
	Currency  Currency
	Overdraft int64 // how far below zero the balance may go, or Unlimited
	Balance   int64
	Held      int64  // the part of the balance that open holds have reserved
	Version   uint64 // how many amendments have been applied
	Party     Party  // to which the account is assigned, or zero

	DebitsBlocked, CreditsBlocked, Closed bool
}
