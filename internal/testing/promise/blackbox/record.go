// Package blackbox is a second, independent checker of the ledger's promises. It starts real
// ledgerlog processes, calls them through the public API while it injects faults, and checks a
// record of every request and response.
//
// It imports nothing from the server or from the lab's checker. Its model of the ledger was written
// from docs/api.md, and it trusts only its own clock. So it is unlikely to share a misunderstanding
// with the server and the lab.
//
// Start reading at [Run], which makes a [Record], and at [Check], which turns a Record into a
// [Report].
package blackbox

import "time"

// A Record is everything that the clients sent and received in one run, and the
// faults that were injected. All its times are measured from the start of the run.
type Record struct {
	RetainAge time.Duration // the duplicate window; zero if nothing expires
	LoadEnded time.Duration

	Calls         []Call
	Pages         []Page
	FinalLogs     []FinalLog
	Faults        []Fault
	Limits        []LimitChange
	Verifications []Verification
}

// An Op opens an account if it has a Currency, and is a transfer otherwise.
type Op struct {
	ID        string
	Debit     string `json:",omitempty"`
	Credit    string `json:",omitempty"`
	Amount    int64  `json:",omitempty"`
	Memo      string `json:",omitempty"`
	Currency  string `json:",omitempty"`
	Overdraft int64  `json:",omitempty"`
}

// A Receipt is the response to one Op.
type Receipt struct {
	Position  uint64 // zero for an id conflict that a single call reported as an error
	UnixNanos int64
	Outcome   string
	Duplicate bool `json:",omitempty"`
}

// An Entry is an operation as the log keeps it.
type Entry struct {
	Position  uint64
	UnixNanos int64
	Outcome   string
	Op        Op
}

// An Account is the response to a balance read. The zero value means that there is no such account.
type Account struct {
	Currency  string
	Overdraft int64
	Balance   int64
}

// An Ending says what a caller may conclude from a call.
type Ending string

// The endings, as docs/guarantees.md defines them.
const (
	Answered Ending = "answered"
	Refused  Ending = "refused" // this call committed nothing
	Unknown  Ending = "unknown" // it may have committed, or may yet
)

// A Call is one request and its response. Exactly one of Ops, BalanceOf and LookupOf is set.
type Call struct {
	Via        string // the protocol, and the replica if the caller chose one
	Sent, Done time.Duration
	Ending     Ending
	Error      string `json:",omitempty"`
	// Forbidden names the rule under which the call must fail. It is empty for a proper call.
	Forbidden Rule `json:",omitempty"`

	Ops      []Op      `json:",omitempty"`
	Receipts []Receipt `json:",omitempty"`

	BalanceOf string  `json:",omitempty"`
	Account   Account `json:",omitzero"`
	LookupOf  string  `json:",omitempty"`
	Found     Entry   `json:",omitzero"`
	ReadAt    uint64  `json:",omitempty"` // the position at which the read was made
}

// A Page is one response to a reader of the log.
type Page struct {
	Via     string
	Final   bool          // it was read after the last fault, as part of a FinalLog
	From    uint64        // the position that was asked for; zero asks for the oldest
	Current bool          // it is a successful response of ReadLog, so it claims to be current
	Sent    time.Duration // if it is Current
	Done    time.Duration
	Entries []Entry
	Oldest  uint64 // if From had expired, the oldest position that was retained
}

// A FinalLog says how far one replica's log reached at the end of the run.
type FinalLog struct {
	Slot  int
	Began time.Duration
	Last  uint64
}

// A Fault is one injected failure. It was in full force from Injected until Undoing.
type Fault struct {
	Name     string
	Slots    []int
	Began    time.Duration
	Injected time.Duration `json:"Struck"`
	Undoing  time.Duration `json:"Mending"`
	Ended    time.Duration
	// Silence names the rule under which the cluster must answer nothing while
	// the fault is in force. It is empty if a quorum of voters remains.
	Silence Rule `json:",omitempty"`
	// Unrecovered describes the cluster if some replica did not vote again afterwards.
	Unrecovered string `json:",omitempty"`
}

// A LimitChange is a call that sets max_accounts. The first stands for the cluster's initial setting.
type LimitChange struct {
	Accounts   int
	Sent, Done time.Duration
	Ending     Ending
}

// A Verification is the result of `ledgerlog verify` on a stopped replica.
type Verification struct {
	Slot      int
	Complaint string // empty if the directory is sound
}
