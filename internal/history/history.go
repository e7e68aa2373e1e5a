// Package history records what clients sent and got, and checks that record
// against the ledger's promises.
//
// It trusts the server for nothing and imports none of its logic: it has its
// own types and its own model of the ledger.
//
// A history is a directory:
//
//	meta.json      the [Meta]: how operations were made, and what was promised
//	journal.jsonl  the faults, and what replicas said of themselves ([Journal])
//	*.trace        one file for each witness ([Recorder]): a load process's
//	               calls, a reader's tail, or a replica's final log and balances
//
// A hundred million operations must fit in memory, so none is stored. A [Script]
// derives each from its number, and hides the number in the id. A witness turns
// what it receives back into a number, compares the body with the script's on
// the spot, and writes down a few bytes.
package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// An ID names an account or a transfer.
type ID = [16]byte

// Unlimited is the overdraft of an account that may go any way below zero.
const Unlimited = -1

// An Op opens an account or makes a transfer.
type Op struct {
	Opens bool // otherwise it is a transfer
	ID    ID

	Debit, Credit ID
	Amount        int64
	Memo          []byte

	Currency  [3]byte
	Overdraft int64
}

// An Outcome is what the ledger made of an operation, numbered as in the API.
type Outcome uint8

// The outcomes.
const (
	Applied Outcome = iota + 1
	InsufficientFunds
	UnknownDebitAccount
	UnknownCreditAccount
	CurrencyMismatch
	Overflow
	SameAccount
	AccountExists
	IDConflict
)

func (o Outcome) String() string {
	if o < Applied || o > IDConflict {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return [...]string{
		"applied", "insufficient funds", "unknown debit account", "unknown credit account",
		"currency mismatch", "overflow", "same account", "account exists", "id conflict",
	}[o-Applied]
}

// A Body says how an operation compares with the script's of the same id.
type Body uint8

// The bodies. Clients send only the first two.
const (
	Original Body = iota
	Changed       // the same id with another amount, as a faulty retry would send
	Garbled       // the script's id with a body that nobody sent
	Foreign       // not the script's id; the number is only a fingerprint
)

// A Record is an operation at its place in the log.
type Record struct {
	Position  uint64
	Time      int64 // the log's own timestamp
	Operation uint64
	Body      Body
	Outcome   Outcome
}

// A CallKind is what a call asked for.
type CallKind uint8

// The kinds of call.
const (
	Write CallKind = iota
	ReadBalance
	Lookup
)

// A Status is how a call ended.
type Status uint8

// The statuses.
const (
	Answered Status = iota
	Refused         // certainly not committed by this call
	Unknown         // may have committed, or may yet
)

// A Call is one request and its final answer, however often the client library
// tried in between. A batch is recorded as one Call for each operation, in order.
type Call struct {
	Kind    CallKind
	Subject uint64 // the number of the operation, or of the one that opened the account
	Body    Body   // as sent by a write, or as found by a read
	Retry   bool   // a write whose id another call has sent
	Follows bool   // a write that was sent in one batch with the call before it

	Sent, Done int64 // by [Now]: before it was sent, and after the answer came
	Status     Status
	NoSpace    bool // a write was Refused for want of disk space

	Position  uint64  // of the operation that was written or found
	Time      int64   // likewise
	Outcome   Outcome // likewise
	Duplicate bool

	ReadAt  uint64 // the position as of which a read was answered
	Found   bool
	Balance int64
}

// Retention is how much history the cluster was told to keep; zero is all.
type Retention struct {
	Bytes int64         `json:"bytes,omitempty"`
	Age   time.Duration `json:"age_ns,omitempty"`
}

// Meta is what the checker must know beforehand.
type Meta struct {
	Shape    Shape `json:"shape"`
	Replicas int   `json:"replicas"`
	// Preloaded operations were in the log from the start, number n at position n+1.
	Preloaded uint64 `json:"preloaded,omitempty"`
	// Before is the last position that others had written when this history
	// began. Shared says that they may go on writing.
	Before uint64 `json:"before,omitempty"`
	Shared bool   `json:"shared,omitempty"`
	// Retention is the tightest that was in force at any time.
	Retention Retention `json:"retention"`
	// Skew bounds the difference between the clocks of any two witnesses'
	// machines. Witnesses on one machine are compared exactly.
	Skew time.Duration `json:"skew_ns,omitempty"`
	// ResumeWithin is how long a cluster with enough healthy replicas may leave
	// writes unanswered. The default is ten seconds.
	ResumeWithin time.Duration `json:"resume_within_ns,omitempty"`
}

const metaFile = "meta.json"

func readMeta(dir string) (Meta, error) {
	var meta Meta
	data, err := os.ReadFile(filepath.Join(dir, metaFile))
	if err != nil {
		return meta, fmt.Errorf("%s is not a recorded history: %w", dir, err)
	}
	if err := json.Unmarshal(data, &meta); err != nil {
		return meta, fmt.Errorf("%s: %w", metaFile, err)
	}
	return meta, meta.validate()
}

func (m Meta) validate() error {
	switch {
	case m.Replicas < 1 || m.Replicas > maxReplicas:
		return fmt.Errorf("a history needs 1 to %d replicas, not %d", maxReplicas, m.Replicas)
	case m.Preloaded >= maxPosition || m.Before >= maxPosition:
		return errors.New("the log is too long to check")
	case m.Preloaded > 0 && m.Before > 0:
		return errors.New("a preloaded log has nothing before it")
	}
	return m.Shape.Validate()
}
