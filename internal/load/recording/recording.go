// Package recording writes and reads the record of what clients sent and received during a
// run. Linearizability checkers call such a record a history; here that word means the ledger's
// retained operations. The package internal/testing/checker checks a recording.
//
// The package imports none of the server's logic and has its own types, so that the checker
// cannot share a mistake with the server. Start reading at [Call] and [Script].
//
// A recording is a directory:
//
//	meta.json      the [Meta]: how operations were made, and what was promised
//	journal.jsonl  the faults, and what replicas said of themselves ([Journal])
//	*.trace        one file for each witness ([Recorder]): a load process's
//	               calls, a reader's tail, or a replica's final log and balances
//
// A recording does not store the operations' bodies, because the checker must hold a hundred
// million operations in memory. Instead, a [Script] derives each operation from its number, and
// encodes the number in the id. A witness decodes the number from each id that it receives,
// compares the body with the script's body at once, and writes only a few bytes.
package recording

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

// Unlimited is the overdraft of an account whose balance has no lower limit.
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

// An Outcome is the result of executing an operation. The numbers are the same as in the API.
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
	_
	idExpired // stored in place of [Call.Expired]

	idInDoubt Outcome = 24 // stored in place of [Call.InDoubt]

	lastOutcome Outcome = 28 // the schema's highest. Those of payments have no names here.
)

// Recordable reports whether a record in the log can have the outcome.
func (o Outcome) Recordable() bool {
	return o >= Applied && o <= lastOutcome && o != IDConflict && o != idExpired && o != idInDoubt
}

func (o Outcome) String() string {
	if o < Applied || o > IDConflict {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return [...]string{
		"applied", "insufficient funds", "unknown debit account", "unknown credit account",
		"currency mismatch", "overflow", "same account", "account exists", "id conflict",
	}[o-Applied]
}

// A Body says how an operation compares with the script's operation that has the same id.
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
	Declined  uint16 // the [Script.Party] for which a transaction was declined
}

// A CallKind is what a call asked for.
type CallKind uint8

// The kinds of call.
const (
	Write CallKind = iota
	ReadBalance
	Lookup
	GetHold
	ReadCut // all its pages
)

// A Status is how a call ended.
type Status uint8

// The statuses.
const (
	Answered Status = iota
	Refused         // certainly not committed by this call
	Unknown         // may have committed, or may yet
)

// A Call is one request and its final answer, however many attempts the client library made in
// between. A batch is recorded as one Call for each operation, in order.
type Call struct {
	Kind    CallKind
	Subject uint64 // the operation's number; for a balance read, the number of the account's opening
	Body    Body   // as sent by a write, or as found by a read
	Retry   bool   // a write whose id another call has sent
	Follows bool   // a write that was sent in one batch with the call before it

	Sent, Done int64 // by [Now]: before it was sent, and after the answer came
	Status     Status
	NoSpace    bool // the write was Refused because the cluster was short of disk space
	Expired    bool // the write or look-up is Unknown, because its id is dated in expired history
	InDoubt    bool // the write or look-up is Unknown, because the cluster may have forgotten its id

	Position  uint64  // of the operation that was written or found
	Time      int64   // the log's timestamp of that operation, in Unix nanoseconds
	Outcome   Outcome // the outcome of that operation
	Declined  uint16  // as in [Record]
	Duplicate bool    // the receipt said that the operation had already run

	ReadAt  uint64 // the position as of which a read was answered
	Found   bool
	Kept    bool // a look-up found only the kept receipt of an expired record, and so no body
	Balance int64

	End uint64 // the position of the record that ended a hold
	Sum Sum    // of a cut, or of a hold's two records; for a balance read, its [Holding.Standing]
}

// Record returns what the call's answer says about the log.
func (c *Call) Record() Record {
	return Record{c.Position, c.Time, c.Subject, c.Body, c.Outcome, c.Declined}
}

// Retention is how much history the cluster was told to keep; zero is all.
type Retention struct {
	Bytes int64         `json:"bytes,omitempty"`
	Age   time.Duration `json:"age_ns,omitempty"`
}

// Meta describes a run: how its operations were generated, and what the cluster promised.
type Meta struct {
	Shape    Shape `json:"shape"`
	Replicas int   `json:"replicas"`
	// ClusterVersion is the version whose rules the log follows. Zero allows the results of any version.
	ClusterVersion int `json:"cluster_version,omitempty"`
	// Members are the replicas that were members at the start. Zero means all of them.
	Members Slots `json:"members,omitempty"`
	// Preloaded operations were in the log from the start, number n at position n+1.
	Preloaded uint64 `json:"preloaded,omitempty"`
	// Before is the last position that other clients had written when the recording began. Shared says
	// that other clients may write during the recording.
	Before uint64 `json:"before,omitempty"`
	Shared bool   `json:"shared,omitempty"`
	// Retention is the shortest retention that was in force at any time.
	Retention Retention `json:"retention"`
	// Skew bounds the difference between the clocks of any two witnesses'
	// machines. Witnesses on one machine are compared exactly.
	Skew time.Duration `json:"skew_ns,omitempty"`
	// QuorumCarriesLoad says that the load is within the capacity of any quorum of sound replicas.
	// Off by default: see Scenario in internal/testing/lab.
	QuorumCarriesLoad bool `json:"quorum_carries_load,omitempty"`
	// ResumeWithin is how long a cluster with enough healthy replicas may leave
	// writes unanswered. The default is ten seconds.
	ResumeWithin time.Duration `json:"resume_within_ns,omitempty"`
	// FailoverWithin is how long writes may stop after a failure that status has allowed.
	// The default is five seconds.
	FailoverWithin time.Duration `json:"failover_within_ns,omitempty"`
}

// MaxPosition is the first position that is too high to record.
const MaxPosition = 1 << OperationBits

const metaFile = "meta.json"

func readMeta(dir string) (Meta, error) {
	var meta Meta
	data, err := os.ReadFile(filepath.Join(dir, metaFile))
	if err != nil {
		return meta, fmt.Errorf("%s is not a recording: %w", dir, err)
	}
	if err := json.Unmarshal(data, &meta); err != nil {
		return meta, fmt.Errorf("%s: %w", metaFile, err)
	}
	return meta, meta.validate()
}

func writeMeta(dir string, meta Meta) error {
	data, err := json.MarshalIndent(meta, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, metaFile), append(data, '\n'), 0o644)
}

// SetPace adds the pace to the recording in dir, once the load is about to begin.
func SetPace(dir string, pace Pace) error {
	return changeMeta(dir, func(m *Meta) { m.Shape.Pace = pace })
}

// SetClusterVersion sets [Meta.ClusterVersion] in a recording that has been created.
func SetClusterVersion(dir string, version int) error {
	return changeMeta(dir, func(m *Meta) { m.ClusterVersion = version })
}

func changeMeta(dir string, change func(*Meta)) error {
	meta, err := readMeta(dir)
	if err != nil {
		return err
	}
	change(&meta)
	return writeMeta(dir, meta)
}

func (m Meta) validate() error {
	switch {
	case m.Replicas < 1 || m.Replicas > MaxReplicas:
		return fmt.Errorf("a recording needs 1 to %d replicas, not %d", MaxReplicas, m.Replicas)
	case m.Preloaded >= MaxPosition || m.Before >= MaxPosition:
		return errors.New("the log is too long to check")
	case m.Preloaded > 0 && m.Before > 0:
		return errors.New("a preloaded log has nothing before it")
	}
	return m.Shape.Validate()
}
