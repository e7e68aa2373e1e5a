package main

import (
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

const second = time.Second

func membership(epoch uint64, members, standbys []int) Membership {
	m := Membership{Epoch: epoch}
	for _, slot := range members {
		m.Members = append(m.Members, Location{Slot: slot, Site: firstSites[slot]})
	}
	for _, slot := range standbys {
		m.Standbys = append(m.Standbys, Location{Slot: slot, Site: firstSites[slot]})
	}
	return m
}

var (
	founded = membership(0, []int{0, 1, 2, 3, 4}, []int{6})
	swapped = membership(1, []int{0, 1, 2, 3, 6}, []int{4})
)

func pay(id string, debit, credit int, amount int64) Op {
	return Op{ID: id, Debit: fmt.Sprint("g.", debit), Credit: fmt.Sprint("g.", credit), Amount: amount}
}

// sound is a record of five writes, a balance and a look-up, one after another, a second apart. The second and the third
// write are a batch. Then a retry is answered and a new write is refused for lack of space. A full page and an
// empty one are read. Two callers without rights fail, and a rival body is told of a conflict. A swap succeeds at its second attempt.
func sound() *Record {
	r, g := &Record{Began: time.Unix(0, 0), Replicas: 5}, group{}
	add := func(c Call) {
		c.Start = time.Duration(len(r.Calls)) * second
		if c.Answer == "" {
			c.Answer = answered
		}
		c.End = c.Start + time.Millisecond
		r.Calls = append(r.Calls, c)
	}
	var log []Entry
	for i, op := range []Op{opening("g.0", 100), opening("g.1", 0), pay("x", 0, 1, 60), pay("y", 0, 1, 60), pay("z", 1, 0, 10)} {
		log = append(log, Entry{Position: uint64(i + 1), Op: op, Outcome: g.apply(op, 0), Time: int64(i) * int64(second)})
		add(Call{Kind: write, Op: op, Position: log[i].Position, Entry: log[i]})
	}
	r.Calls[2].Batch, r.Calls[3].Batch, r.Calls[3].Index = 1, 1, 1
	add(Call{Kind: balance, Op: Op{ID: "g.1"}, Position: 5, Found: true, Balance: 50, Entry: Entry{Op: log[1].Op}})
	add(Call{Kind: lookup, Op: Op{ID: "z"}, Position: 5, Found: true, Entry: log[4]})
	add(Call{Kind: write, Op: log[4].Op, Position: 5, Entry: log[4], Duplicate: true})
	add(Call{Kind: write, Op: pay("w", 0, 1, 1), Answer: refused, Error: pb.Reason_REASON_NO_SPACE.String()})
	add(Call{Kind: spoilt, Op: pay("v", 0, 1, 1), Answer: refused})
	add(Call{Kind: page, From: 2, Position: 4})
	add(Call{Kind: page, From: 6})
	add(Call{Kind: intruder, Op: pay("u", 0, 1, 1), Answer: unknown})
	add(Call{Kind: revoked, Op: pay("t", 0, 1, 1), Answer: refused})
	add(Call{Kind: rival, Op: pay("z", 1, 0, 11), Answer: refused, Error: pb.Reason_REASON_ID_CONFLICT.String(), Position: 5, Entry: log[4]})
	r.Limits = []Limit{{Accounts: 1}, {Accounts: 2, Start: second / 2, End: second / 2}, {Accounts: 1, Start: second * 6 / 10, End: second * 6 / 10, Exit: 1}}
	for i := range r.Replicas + 1 {
		r.Logs = append(r.Logs, Log{Final: i < r.Replicas, Entries: slices.Clone(log), Digests: make([]uint64, 6)})
	}
	r.Notes = []Note{
		{At: 1, Kind: able},
		{At: 2, Kind: prompt},
		{At: 3, Kind: spared},
		{At: 4, Kind: calm},
		{At: 4500 * time.Millisecond, Kind: light},
		{At: 4600 * time.Millisecond, Kind: cramped},
		{At: 9 * second, Kind: light},
		{At: 10 * second, Kind: dark},
		{At: 10 * second, Kind: blind},
		{At: 0, Kind: steady},
		{At: 14 * second, Kind: unsteady},
	}
	r.Statuses = []Status{{Start: second, End: second, Available: true}, {Start: 8 * second, End: 8 * second, NoSpace: true, Exit: 1}}
	r.Changes = []Change{{Verb: "swap", Slots: []int{4, 6}, Before: founded, Attempts: []Attempt{{Exit: 1, After: founded}, {After: swapped}}}}
	r.Memberships = []Membership{founded, swapped}
	r.Exits = []Exit{{Code: 4, Excuses: []string{removed}}}
	for _, rule := range observed {
		r.observe(rule, 0, 0, "")
	}
	return r
}

// observed lists the rules that compare one observation with its documented value.
var observed = []string{
	"crash", "emptied", "exit-code", "init", "late-copy", "member", "readyz", "rebuild", "removal", "resume", "salvage", "sigterm", "standbys", "swap",
	"unsafe-change", "verify", "watermark", "wrong-log", "slow-link", "failover", "old-batch", "set-aside", "unanswered", "finalize",
	"late-retry", "denied", "replaced-disk", "copy-starts", "both-serve", "copied", "branch-kept",
	"cut", "cut-digest", "expiry", "old-reader", "archive", "party",
}

func everyLog(r *Record, change func([]Entry) []Entry) {
	for i := range r.Logs {
		r.Logs[i].Entries = change(r.Logs[i].Entries)
	}
}

// delay makes the writes from the second on come later.
func delay(by time.Duration) func(*Record) {
	return func(r *Record) {
		for i := 1; i < len(r.Calls); i++ {
			r.Calls[i].Start += by
			r.Calls[i].End += by
		}
	}
}

var (
	dated       = datedID(time.Unix(4, 0))
	toldExpired = Call{Kind: write, Answer: unknown, Error: idExpired}
)

// late gives the last write another id, and adds a call about that write an hour later. History lasts for a minute.
func late(r *Record, id string, c Call) *Call {
	rename := func(op *Op) {
		if op.ID == "z" {
			op.ID = id
		}
	}
	c.Op, c.Start, c.End, r.Retention = r.Calls[4].Op, time.Hour, time.Hour, time.Minute
	r.Calls = append(r.Calls, c)
	for i := range r.Calls {
		rename(&r.Calls[i].Op)
		rename(&r.Calls[i].Entry.Op)
	}
	everyLog(r, func(l []Entry) []Entry { rename(&l[4].Op); return l })
	r.Notes = append(r.Notes, Note{At: time.Minute, Kind: light})
	return &r.Calls[len(r.Calls)-1]
}

func keptReceipt(r *Record) Call {
	c := r.Calls[6]
	c.Entry.Op = Op{ID: c.Op.ID}
	return c
}

func operatorActs(r *Record, at time.Duration) {
	r.Notes = append(r.Notes, Note{At: at, Kind: awaited})
}

type plant struct {
	check  string
	change func(*Record)
}

func plants() []plant {
	stale := func(r *Record) { r.Calls[5].Position, r.Calls[5].Balance = 4, 60 }
	early := func(r *Record) { r.Calls[3].Start, r.Calls[3].End = 1500*time.Millisecond, 1600*time.Millisecond }
	list := []plant{
		{"lost-write", func(r *Record) { everyLog(r, func(l []Entry) []Entry { return l[:4] }) }},
		{"lost-write", func(r *Record) { r.Calls[3].Entry.Outcome = pb.Outcome_OUTCOME_APPLIED }},
		{"logs-differ", func(r *Record) { r.Logs[2].Entries = r.Logs[2].Entries[:4] }},
		{"logs-differ", func(r *Record) { r.Logs[5].Digests[3]++ }},
		{"retention", func(r *Record) { r.Logs[2].Oldest, r.Logs[2].Entries = 3, r.Logs[2].Entries[2:] }},
		{"retention", func(r *Record) {
			r.Retention, r.Logs[2].Began, r.Logs[2].Oldest, r.Logs[2].Entries = 10*second, 10*second, 3, r.Logs[2].Entries[2:]
		}},
		{"gap", func(r *Record) { r.Logs[5].Faults = []string{"4 came in place of 3"} }},
		{"id-twice", func(r *Record) { everyLog(r, func(l []Entry) []Entry { return append(l, l[4]) }) }},
		{"id-twice", func(r *Record) { r.Calls[7].Duplicate = false }},
		{"id-twice", func(r *Record) { r.Calls[7].Kind = conflict }},
		{"phantom", func(r *Record) { r.Calls[3].Kind, r.Calls[3].Answer = spoilt, refused }},
		{"refused", func(r *Record) { r.Calls[3].Answer = refused }},
		{"refused", func(r *Record) { r.Calls[4].Answer = refused }}, // it was read before its retry began
		{"gone-back", func(r *Record) { r.Calls[8].Error = pb.Reason_REASON_WRONG_LOG.String() }},
		{"spoilt", func(r *Record) { r.Calls[9].Answer = answered }},
		{"batch", func(r *Record) { r.Calls[2].Index = 2 }},
		{"batch", func(r *Record) { r.Calls[8].Answer, r.Calls[8].Error = unknown, errMalformed.Error() }},
		{"time", func(r *Record) { everyLog(r, func(l []Entry) []Entry { l[3].Time = 0; return l }) }},
		{"time", func(r *Record) { r.Began = r.Began.Add(-second) }},
		{"time", func(r *Record) { r.Began = r.Began.Add(second / 5) }},
		{"time", func(r *Record) { r.Began, r.Steps = r.Began.Add(2*second), []Step{{-1, -second}} }},
		{"served", func(r *Record) { amongManyServed(r, Call{Answer: unknown}) }},
		{"served", func(r *Record) { amongManyServed(r, Call{Via: viaGRPC + strconv.Itoa(harmedFront), Answer: unknown}) }},
		{"served", func(r *Record) { amongManyServed(r, Call{Answer: unknown, Deadline: second}) }},
		{"served", func(r *Record) {
			r.Calls = append(r.Calls, Call{Kind: balance, Answer: unknown, Start: second, End: second})
		}},
		{"served", func(r *Record) {
			amongManyServed(r, Call{Via: viaGRPC + "3", Answer: refused, Error: pb.Reason_REASON_NOT_READY.String()})
		}},
		{"time", func(r *Record) { // the write has no receipt
			r.Calls[3].Answer = unknown
			r.Calls = append(r.Calls, Call{Kind: tailed, Answer: answered, Position: 4, Start: 3 * second, End: 3 * second})
			everyLog(r, func(l []Entry) []Entry { l[3].Time += int64(second / 2); return l })
		}},
		{"revoked", func(r *Record) { r.Calls[13].Answer, r.Calls[13].Error = unknown, idExpired }},
		{"served", func(r *Record) { amongManyServed(r, Call{Answer: refused, Error: pb.Reason_REASON_NOT_READY.String()}) }},
		{"time", func(r *Record) { r.Began, r.Steps = r.Began.Add(-2*second), []Step{{-1, second}} }},
		{"time", func(r *Record) { r.Began, r.Steps = r.Began.Add(-second), []Step{{3 * second, second}} }},
		{"stale-read", stale},
		{"empty-page", func(r *Record) { r.Calls[11].From = 5 }},
		{"empty-page", func(r *Record) { r.Calls[11].From = 0 }},
		{"short-page", func(r *Record) { r.Calls[10].HadRoom = true }},
		{"porcupine", stale},
		{"porcupine", early},
		{"real-time", early},
		{"replay", func(r *Record) {
			everyLog(r, func(l []Entry) []Entry { l[3].Outcome = pb.Outcome_OUTCOME_APPLIED; return l })
		}},
		{"wrong-read", func(r *Record) { r.Calls[5].Balance++ }},
		{"wrong-read", func(r *Record) { r.Calls[5].Entry.Op.Currency = "USD" }},
		{"wrong-read", func(r *Record) { r.Calls[6].Entry.Op.Memo = "another" }},
		{"denied", func(r *Record) { r.Calls[6].Found = false }},
		{"denied", func(r *Record) { late(r, dated, Call{Kind: lookup, Answer: answered, Position: 5}) }},
		{"wrong-read", func(r *Record) { c := keptReceipt(r); c.Entry.Time++; late(r, "z", c) }},
		{"retention", func(r *Record) { late(r, "z", keptReceipt(r)); r.Retention = 2 * time.Hour }},
		{"id-twice", func(r *Record) {
			late(r, "z", Call{Kind: write, Answer: unknown})
			everyLog(r, func(l []Entry) []Entry { return append(l, Entry{Position: 6, Op: l[4].Op, Time: int64(time.Hour)}) })
		}},
		{"expired", func(r *Record) { late(r, "z", toldExpired) }},
		{"expired", func(r *Record) { late(r, randomID(), toldExpired) }},
		{"expired", func(r *Record) { late(r, "z", Call{Kind: write, Answer: unknown, Error: idInDoubt}) }},
		{"expired", func(r *Record) { late(r, datedID(time.Unix(3590, 0)), toldExpired) }},
		{"expired", func(r *Record) { late(r, dated, toldExpired); r.Retention = 0 }},
		{"expired", func(r *Record) { late(r, "z", Call{Kind: lookup, Answer: unknown, Error: idExpired}) }},
		{"expired", func(r *Record) { late(r, "z", Call{Kind: write, Answer: unknown, Error: batchExpired}) }},
		{"expired", func(r *Record) { // it runs afterwards
			c := late(r, datedID(time.Unix(0, 0)), toldExpired)
			r.Began, c.Start, c.End = r.Began.Add(time.Hour), 0, 1
		}},
		{"invites", func(r *Record) {
			late(r, dated, Call{Kind: write, Answer: refused, Error: pb.Reason_REASON_STALE.String()})
		}},
		{"invites", func(r *Record) {
			late(r, "z", Call{Kind: write, Answer: refused, Error: pb.Reason_REASON_ID_CONFLICT.String()})
		}},
		{"lost-write", func(r *Record) { // a caller that did not ask for that outcome would take it for a decline
			late(r, dated, Call{Kind: write, Answer: answered, Duplicate: true, Entry: Entry{Outcome: pb.Outcome_OUTCOME_ID_EXPIRED}})
		}},
		{"copy-halts", func(r *Record) { r.Notes[1].Kind = unhalted; delay(5 * second)(r) }},
		{"liveness", func(r *Record) { operatorActs(r, 3*second); delay(13 * second)(r) }},
		{"liveness", func(r *Record) { operatorActs(r, 11*second); delay(12 * second)(r) }},
		{"progress", func(r *Record) { operatorActs(r, 3*second); delay(5 * second)(r) }},
		{"no-quorum", func(r *Record) { r.Notes[7].At = 3500 * time.Millisecond }},
		{"no-quorum", func(r *Record) { r.Notes[7].At = 4700 * time.Millisecond }}, // only a balance
		{"no-quorum", func(r *Record) { r.Notes[7].At = 5500 * time.Millisecond }}, // only a look-up
		{"no-quorum", func(r *Record) { // only a tail
			r.Calls = append(r.Calls[:4], Call{Kind: write, Op: r.Calls[4].Op, Start: 4 * second, End: 4 * second, Answer: unknown},
				Call{Kind: tailed, End: 4100 * time.Millisecond, Answer: answered, Position: 5})
			r.Notes[7].At = 3500 * time.Millisecond
		}},
		{"forgetful-quorum", func(r *Record) { r.Notes[8].At = 3500 * time.Millisecond }},
		{"steady", delay(10 * second)},
		{"steady", func(r *Record) { r.Notes[10].At += time.Minute }},
		{"roles", func(r *Record) { r.Calls[12].Answer = answered }},
		{"roles", func(r *Record) { r.Calls[3].Kind, r.Calls[3].Answer = intruder, unknown }},
		{"revoked", func(r *Record) { r.Calls[13].Answer = answered }},
		{"revoked", func(r *Record) { r.Calls[3].Kind, r.Calls[3].Answer = revoked, unknown }},
		{"spoilt", func(r *Record) { r.Calls[3].Kind, r.Calls[3].Answer = spoilt, unknown }},
		{"conflict", func(r *Record) { r.Calls[14].Op.Amount-- }},
		{"conflict", func(r *Record) { r.Calls[14].Op.ID = "s" }},
		{"conflict", func(r *Record) { r.Calls[14].Entry.Time++ }},
		{"id-twice", func(r *Record) { r.Calls[14].Answer = answered }},
		{"limit", func(r *Record) { r.Limits[1].Exit = 1 }},
		{"limit", func(r *Record) { r.Limits[2].Exit = 0 }},
		{"limit", func(r *Record) { r.Limits[1].Start, r.Limits[1].End = 2*second, 2*second }},
		{"limit", func(r *Record) {
			r.Limits = nil
			everyLog(r, func(l []Entry) []Entry { l[1].Outcome = pb.Outcome_OUTCOME_TOO_MANY_ACCOUNTS; return l })
		}},
		{"retention", func(r *Record) { r.Retention, r.Calls[10].Answer, r.Calls[10].Oldest = time.Hour, refused, 2 }},
		{"real-time", func(r *Record) {
			r.Calls = append(r.Calls, Call{Kind: tailed, End: second, Answer: answered, Position: 5})
		}},
		{"lost-write", func(r *Record) { r.Calls[3].Entry.Time++ }},
		{"logs-differ", func(r *Record) { r.Logs[0].Entries[0].Op.Amount++ }},
		{"logs-differ", func(r *Record) { r.Logs = r.Logs[1:] }},
		{"refused", func(r *Record) { r.Calls[3].Via, r.Calls[3].Answer = viaCommands, refused }},
		{"liveness", delay(10 * second)},
		{"liveness", func(r *Record) { r.note(broken, "replica 2 is still recovering") }},
		{"unseated", func(r *Record) { r.note(unseated, "") }},
		{"replaced-awaited", func(r *Record) { operatorActs(r, 3*second) }},
		{"standby-awaited", func(r *Record) { r.Notes[0].Kind = unaided; delay(10 * second)(r) }},
		{"progress", delay(5 * second)},
		{"spares", delay(5 * second)},
		{"served", func(r *Record) { r.Notes[4].At, r.Notes[5].At = 8500*time.Millisecond, 8600*time.Millisecond }},
		{"space", func(r *Record) { r.Calls[8].Error = pb.Reason_REASON_OVERLOADED.String() }},
		{"space", func(r *Record) { r.Calls[5].Answer = refused }},
		{"space", func(r *Record) { r.Calls[7].Answer = refused }},
		{"space", func(r *Record) { r.Statuses[1].NoSpace = false }},
		{"status", func(r *Record) { r.Statuses[1].Exit = 0 }},
		{"status", func(r *Record) { r.Statuses[1].Exit, r.Statuses[1].Available = 0, true }},
		{"status", func(r *Record) {
			for i := range 100 {
				at := 20*second + time.Duration(i)*second/10
				r.Calls = append(r.Calls, Call{Kind: write, Answer: answered, Op: Op{ID: newID()}, Start: at, End: at})
			}
			r.Statuses = append(r.Statuses, Status{Start: 24 * second, End: 24 * second, Exit: 1}, Status{Start: 25 * second, End: 25 * second, Exit: 1})
		}},
		{"member", func(r *Record) { r.Changes[0].Attempts[0].After = swapped }},
		{"member", func(r *Record) { r.Changes[0].Attempts[1].After = founded }},
		{"member", func(r *Record) { r.Changes[0].Attempts[1].DryRun = true }},
		{"member", func(r *Record) { r.Changes[0].Attempts[1].After.Epoch = 2 }},
		{"member", func(r *Record) { slices.Reverse(r.Memberships) }},
		{"site-majority", func(r *Record) { r.Memberships[1] = membership(1, []int{0, 1, 2, 3, 5}, nil) }},
		{"front", func(r *Record) { r.Entrances = []Entrance{{r.Calls[0].Op.ID, frontName(harmedFront)}} }},
		{"crash", func(r *Record) { r.Exits[0].Code = 2 }},
		{"crash", func(r *Record) { r.Exits[0].Excuses = nil }},
	}
	for i, rule := range observed {
		list = append(list, plant{rule, func(r *Record) { r.Observations[i].Got = "1" }})
	}
	return slices.Concat(list, paymentPlants(), pastPlants())
}

func TestASoundRecordPasses(t *testing.T) {
	if v := check(sound()); len(v.violations) > 0 || v.acknowledged != 5 || v.reads != 2 {
		t.Fatalf("%+v", v)
	}
}

func TestAStepOfTheTimeOfDayExplainsTheDatesAfterIt(t *testing.T) {
	r := sound()
	r.Began, r.Steps = r.Began.Add(-20*second), []Step{{-1, 20 * second}, {4500 * time.Millisecond, 0}}
	if v := check(r); len(v.violations) > 0 {
		t.Fatalf("%+v", v)
	}
}

func TestTheDocumentedAnswersToLateCallsPass(t *testing.T) {
	for name, change := range map[string]func(*Record){
		"the original receipt":  func(r *Record) { late(r, randomID(), r.Calls[7]) },
		"a kept receipt":        func(r *Record) { late(r, "z", keptReceipt(r)) },
		"an old UUIDv7":         func(r *Record) { late(r, dated, toldExpired) },
		"a look-up of the same": func(r *Record) { late(r, dated, Call{Kind: lookup, Answer: unknown, Error: idExpired}) },
		"a replica that is away": func(r *Record) {
			late(r, "z", Call{Kind: write, Answer: refused, Error: pb.Reason_REASON_NOT_READY.String()})
		},
		"a batch with an old UUIDv7": func(r *Record) {
			other := *late(r, dated, Call{Kind: write, Answer: unknown, Error: batchExpired})
			other.Op = r.Calls[3].Op
			r.Calls = append(r.Calls, other)
		},
	} {
		r := sound()
		change(r)
		if v := check(r); len(v.violations) > 0 {
			t.Errorf("%s: %v", name, v.violations)
		}
	}
}

// amongManyServed adds a write that fails to the calm spell, and a hundred that are served.
func amongManyServed(r *Record, failed Call) {
	retry := r.Calls[0]
	retry.Start, retry.End, retry.Duplicate = second, second, true
	failed.Kind, failed.Op, failed.Start, failed.End = write, pay("s", 0, 1, 1), second, second
	r.Calls = append(append(r.Calls, failed), slices.Repeat([]Call{retry}, 100)...)
}

func TestAnExcusedReplicaMaySendItsClientsToOneThatServes(t *testing.T) {
	r := sound()
	r.Notes[3].Text = "[1 3]"
	amongManyServed(r, Call{Via: viaGRPC + "3", Answer: refused, Error: pb.Reason_REASON_NOT_READY.String()})
	if v := check(r); len(v.violations) > 0 {
		t.Error(v.violations)
	}
}

func TestAStepBackOfTheTimeOfDayExplainsEarlyDates(t *testing.T) {
	r := sound()
	r.Began, r.Steps = r.Began.Add(20*second), []Step{{-1, -20 * second}}
	if v := check(r); len(v.violations) > 0 {
		t.Error(v.violations)
	}
}

func TestTheTimeToResumeCountsFromTheOperatorsStep(t *testing.T) {
	r := sound()
	operatorActs(r, 3*second)
	delay(11 * second)(r)
	if v := check(r); len(v.violations["liveness"]) > 0 {
		t.Error(v.violations["liveness"])
	}
}

func TestTheModelGivesEveryOutcome(t *testing.T) {
	var g group
	for _, step := range []struct {
		op   Op
		want pb.Outcome
	}{
		{pay("a", 0, 0, 1), pb.Outcome_OUTCOME_SAME_ACCOUNT},
		{pay("b", 0, 1, 1), pb.Outcome_OUTCOME_UNKNOWN_DEBIT_ACCOUNT},
		{opening("g.0", unlimited), pb.Outcome_OUTCOME_APPLIED},
		{opening("g.0", unlimited), pb.Outcome_OUTCOME_ACCOUNT_EXISTS},
		{pay("c", 0, 1, 1), pb.Outcome_OUTCOME_UNKNOWN_CREDIT_ACCOUNT},
		{opening("g.1", 5), pb.Outcome_OUTCOME_APPLIED},
		{Op{ID: "g.2", Currency: "USD"}, pb.Outcome_OUTCOME_APPLIED},
		{pay("d", 0, 2, 1), pb.Outcome_OUTCOME_CURRENCY_MISMATCH},
		{pay("e", 1, 0, 6), pb.Outcome_OUTCOME_INSUFFICIENT_FUNDS},
		{pay("f", 0, 1, math.MaxInt64), pb.Outcome_OUTCOME_APPLIED},
		{pay("g", 0, 1, 1), pb.Outcome_OUTCOME_OVERFLOW},
	} {
		if got := g.apply(step.op, 0); got != step.want {
			t.Errorf("%+v: got %v, want %v", step.op, got, step.want)
		}
	}
}

func TestEachPlantedViolationIsFound(t *testing.T) {
	for i, plant := range plants() {
		r := sound()
		plant.change(r)
		if v := check(r); len(v.violations[plant.check]) == 0 {
			t.Errorf("plant %d: %s found nothing; the others found %v", i, plant.check, v.violations)
		}
	}
}

func TestEveryRuleIsPlantedAndEveryRuleAndEpisodeIsInTheReadme(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	names := slices.AppendSeq(episodeNames(), maps.Keys(drills))
	files, _ := filepath.Glob("*.go") // the pattern is valid
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`\.(?:fail|observe|failAt|checkResumption|checkSilence)\((?:[\w.]+, )?"([a-z-]+)"`).FindAllSubmatch(source, -1) {
			rule := string(match[1])
			names = append(names, rule)
			if !slices.ContainsFunc(plants(), func(p plant) bool { return p.check == rule }) {
				t.Errorf("no falsified record shows that %s can fail", rule)
			}
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if !strings.Contains(string(readme), "`"+name+"`") {
			t.Errorf("README.md does not mention `%s`", name)
		}
	}
}
