package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// A Record is everything that was seen from outside, on one monotonic clock.
type Record struct {
	Began        time.Time
	Replicas     int           // at the end, standbys included
	Retention    time.Duration // the age at which history may expire; 0 if it never does
	Restored     time.Duration // when a restore began a new log; 0 if none did
	Shared       bool          // the log may have other clients' operations
	Archived     bool          `json:",omitempty"` // an archive has all history
	Calls        []Call
	Logs         []Log
	Notes        []Note
	Statuses     []Status
	Changes      []Change
	Memberships  []Membership
	Limits       []Limit
	Exits        []Exit
	Observations []Observation
	Steps        []Step
	Versions     []VersionSpell
	EarlierBuild []Spell    `json:",omitempty"` // when some replica ran the earlier build
	Entrances    []Entrance `json:",omitempty"`

	mu sync.Mutex
}

// An Entrance is the front that a record named, or "" if it named none.
type Entrance struct{ ID, Front string }

// A Spell is a span of time.
type Spell struct{ From, Until time.Duration }

// A VersionSpell is a time throughout which the cluster's version is known.
type VersionSpell struct {
	Version     int
	From, Until time.Duration
}

// An Op is a transfer, or with no Debit the opening of account ID with Amount as its overdraft.
// An operation of any other kind has only an ID and a Body.
type Op struct {
	ID, Debit, Credit string
	Amount            int64
	Memo, Currency    string `json:",omitempty"`
	Body              string `json:",omitempty"` // the schema's Operation, as JSON
}

func opening(id string, overdraft int64) Op { return Op{ID: id, Amount: overdraft, Currency: "EUR"} }

// transferOf returns a transfer with a new id.
func transferOf(debit, credit string, amount int64) Op {
	return Op{ID: newID(), Debit: debit, Credit: credit, Amount: amount}
}

// The kinds of call.
const (
	write    = "write"
	conflict = "conflict" // an acknowledged id with another body
	rival    = "rival"    // one of two bodies that race for a new id
	spoilt   = "spoilt"   // a new write in a request that is invalid, or that names another log
	intruder = "intruder" // a new write by a caller without the role
	revoked  = "revoked"  // a new write with a certificate that has been revoked
	balance  = "balance"
	lookup   = "lookup"
	getHold  = "hold"
	readCut  = "cut"    // all its pages
	page     = "page"   // of the log
	tailed   = "tailed" // a page of a tail, which need not reach the end of the log

	statement   = "statement" // all its pages
	pastBalance = "past-balance"
	activity    = "activity" // its first pages
)

// What a call may be told.
const (
	answered = "answered"
	refused  = "refused" // this attempt certainly committed nothing
	unknown  = "unknown"
)

// A Call is one attempt at one operation. The calls of one request have the same Start and End.
type Call struct {
	Kind, Via  string
	Caller     string `json:",omitempty"` // the name in its certificate
	Start, End time.Duration
	Op         Op            // a read has only the ID
	Deadline   time.Duration `json:",omitempty"` // if the replica was told of a shorter one than the client's patience
	Batch      uint64        `json:",omitempty"` // shared by the new writes that are always sent together
	Index      int           `json:",omitempty"` // in the batch
	Answer     string
	Error      string `json:",omitempty"`
	Position   uint64 // of the receipt, or at which it was read
	Entry      Entry  `json:",omitzero"` // the receipt, what a look-up found, or in Op the opening that an account shows
	Duplicate  bool   `json:",omitempty"`
	Found      bool   `json:",omitempty"`
	Balance    int64  `json:",omitempty"`
	Terms      Terms  `json:",omitzero"`  // of the account that was read
	Ending     *Entry `json:",omitempty"` // of the hold in Entry
	Cut        *Cut   `json:",omitempty"`
	Past       *Past  `json:",omitempty"`
	From       uint64 `json:",omitempty"` // where a page was to begin
	HadRoom    bool   `json:",omitempty"` // the page was far from full, or was longer when it was read again
	Oldest     uint64 `json:",omitempty"` // the first position that the replica had, if From had expired
}

// An Entry is an operation as history has it.
type Entry struct {
	Position uint64
	Op       Op
	Outcome  pb.Outcome
	Time     int64
	Declined string `json:",omitempty"` // the account for which a transaction was declined
	Writer   string `json:",omitempty"`
	Details  string `json:",omitempty"` // what the ledger has computed, as JSON
	Party    uint32 `json:",omitempty"` // in whose space the id lies
}

// Terms are what holds and amendments have made of an account.
type Terms struct {
	Held                                  int64
	Version                               uint64
	DebitsBlocked, CreditsBlocked, Closed bool
	Party                                 uint32 `json:",omitempty"`
}

// readsState reports whether a call is a read that is answered as of a position.
func (c *Call) readsState() bool { return c.Kind == balance || c.Kind == lookup || c.Kind == getHold }

// show fills in the answer to a read of an account, which may be nil.
func (c *Call) show(a *pb.Account) {
	c.Found, c.Balance = a != nil, a.GetBalance()
	c.Entry.Op = Op{ID: a.GetId(), Amount: a.GetOverdraft(), Currency: a.GetCurrency()}
	c.Terms = Terms{a.GetHeld(), a.GetVersion(), a.GetDebitsBlocked(), a.GetCreditsBlocked(), a.GetClosed(), a.GetParty()}
}

// account returns what show was given.
func (c *Call) account() books.Account {
	op, t := c.Entry.Op, c.Terms
	return books.Account{
		ID: idOf(op.ID), Currency: currencyOf(op.Currency), Overdraft: op.Amount, Balance: c.Balance,
		Held: t.Held, Version: t.Version, DebitsBlocked: t.DebitsBlocked, CreditsBlocked: t.CreditsBlocked, Closed: t.Closed, Party: books.Party(t.Party),
	}
}

// A Log is what one reader saw: a replica's final log, or a tail that moved between replicas.
type Log struct {
	Name    string
	Final   bool   // it is one replica's, and was read at the end
	Oldest  uint64 // the first position that the replica had, if earlier ones had expired
	Began   time.Duration
	Entries []Entry  // only this run's
	Digests []uint64 // for each, a digest of all since the entry before, other clients' operations too
	Faults  []string // gaps, or failure to reach the end
}

// The kinds of note.
const (
	dark     = "dark"   // from now until the next light, no quorum may form
	blind    = "blind"  // as dark, but a quorum would form if a disk that has forgotten were counted
	steady   = "steady" // from now until the next unsteady, a quorum is healthy
	unsteady = "unsteady"
	cramped  = "cramped"  // from now until the next light, the disks are nearly full
	calm     = "calm"     // from now until the next light, a quorum can carry all that is offered
	light    = "light"    // the dark, cramped or calm spell may end
	able     = "able"     // enough replicas are back, so writes must resume
	unaided  = "unaided"  // as able, but the silent members and standbys together could be a quorum of members
	prompt   = "prompt"   // a quorum of voters has survived a fault, so writes must resume promptly
	spared   = "spared"   // as many have been stopped as status allowed, so writes must resume promptly
	awaited  = "awaited"  // a cold start waits because of a replaced disk, as documented, and the operator acts
	unhalted = "unhalted" // a copy has met the cluster, and writes must go on
	mended   = "mended"   // the harmed front has had time to recover, and must serve until its next fault
	unseated = "unseated" // some replica has not regained its seat
	broken   = "broken"   // replicas have not come back
	episode  = "episode"
	fault    = "fault"
	role     = "role"
)

// A Note is something that was done to the cluster, or noticed about it.
type Note struct {
	At         time.Duration
	Kind, Text string
}

// A Status is one run of `ledgerlog status --json`.
type Status struct {
	Start, End time.Duration
	Exit       int
	Available  bool
	NoSpace    bool `json:"no_space"`
	Spare      int
	Members    []Member
}

// A Member is one replica in a Status.
type Member struct {
	Slot            int
	Role            string
	Counts, Lagging bool
}

// A Membership is an answer to GetMembership.
type Membership struct {
	At                time.Duration
	Epoch             uint64 `json:",string"`
	Members, Standbys []Location
}

// A Location is where the cluster says that a replica runs.
type Location struct {
	Slot       int
	Site, Peer string
}

// A Change is a `ledgerlog member` command, which was run again until it succeeded or was given up.
type Change struct {
	Verb       string // add, remove, swap, promote, demote or set
	Slots      []int
	Site, Peer string // for set
	Swappable  bool   // the primary may have swapped a standby in by itself meanwhile
	Before     Membership
	Attempts   []Attempt
}

// An Attempt is one run of a Change's command, and the membership that was read after it.
type Attempt struct {
	At     time.Duration
	DryRun bool
	Exit   int // -1 if it was interrupted
	Output string
	After  Membership
}

// A Limit is one run of `ledgerlog set max-accounts`. The first stands for the setting in the cluster file.
type Limit struct {
	Start, End     time.Duration
	Accounts, Exit int
}

// An Exit is the end of a replica's process that was not killed.
type Exit struct {
	At            time.Duration
	Process, Code int
	Excuses       []string // why it was allowed to stop, if it was
	LastWords     string
}

// An Observation is one fact for which the documents give the right value.
type Observation struct {
	At                    time.Duration
	Rule, What, Want, Got string
}

// A Step is a jump of this machine's time of day, which came between two readings of the clock.
type Step struct {
	After  time.Duration // the first of those readings
	Offset time.Duration // from then on, of the time of day against the record's clock
}

// watchClock records the steps of the time of day, until the context ends. Only one may run at a time.
func (r *Record) watchClock(ctx context.Context) {
	const noticed = 50 * time.Millisecond
	var known time.Duration
	if len(r.Steps) > 0 {
		known = r.Steps[len(r.Steps)-1].Offset
	}
	previous := r.now()
	stepped := func() (time.Duration, bool) {
		now := time.Now()
		offset := now.Round(0).Sub(r.Began) - now.Sub(r.Began)
		return offset, (offset - known).Abs() > noticed
	}
	for ; ctx.Err() == nil; time.Sleep(pause) {
		at := r.now()
		if _, once := stepped(); once {
			if offset, twice := stepped(); twice { // the thread may have been preempted between its two clocks
				add(r, &r.Steps, Step{previous, offset})
				known = offset
			}
		}
		previous = at
	}
}

// latestTimeOfDay returns the highest time of day that the machine had shown by a time on the record's clock.
func (r *Record) latestTimeOfDay(at time.Duration) time.Time {
	var latest, offset time.Duration
	for _, step := range r.Steps {
		if step.After <= at {
			latest, offset = max(latest, step.After+offset), step.Offset
		}
	}
	return r.Began.Round(0).Add(max(latest, at+offset))
}

// earliestTimeOfDay returns a time on the record's clock as a time of day, by the lowest setting that the machine's clock had in the run.
func (r *Record) earliestTimeOfDay(at time.Duration) time.Time {
	var offset time.Duration
	for _, step := range r.Steps {
		offset = min(offset, step.Offset)
	}
	return r.Began.Round(0).Add(at + offset)
}

// add appends to one of the record's lists.
func add[T any](r *Record, list *[]T, items ...T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, items...)
}

func (r *Record) observe(rule string, want, got any, format string, args ...any) {
	add(r, &r.Observations, Observation{r.now(), rule, fmt.Sprintf(format, args...), fmt.Sprint(want), fmt.Sprint(got)})
}

func (r *Record) now() time.Duration { return time.Since(r.Began) }

func (r *Record) note(kind, format string, args ...any) {
	add(r, &r.Notes, Note{r.now(), kind, fmt.Sprintf(format, args...)})
}

func (r *Record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

func readRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, json.NewDecoder(packed).Decode(r)
}
