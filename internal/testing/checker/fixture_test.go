package checker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A fixture is a recording in memory. A test makes it with a correct fake cluster, may then mutate it,
// and finally writes and checks it.
type fixture struct {
	meta    recording.Meta
	calls   []recording.Call
	log     []recording.Record
	finals  [][]recording.Page // by slot
	tail    []recording.Page
	ending  recording.Statement
	events  []recording.Event
	samples []recording.Sample
	// elsewhere holds the calls of a second machine.
	elsewhere []recording.Call
}

const (
	startTime = int64(1_800_000_000 * time.Second)
	callGap   = int64(10 * time.Millisecond) // from one call to the next
)

func at(call int) int64 { return startTime + int64(call)*callGap }

// A fakeCluster answers calls correctly. It computes balances with its own code, so that the checker's
// model is tested too.
type fakeCluster struct {
	*fixture
	script   *recording.Script
	accounts map[recording.ID]*account
	first    map[uint64]recording.Record
}

type account struct{ Balance, Overdraft int64 }

// newFixture records some calls, each of which overlaps its neighbours.
func newFixture(calls int) *fixture {
	shape := recording.Shape{Seed: 7, Accounts: 40, Zipf: 1.1, RandomIDs: 0.4, CounterIDs: 0.2, Sessions: 9, MemoBytes: 12}
	n := fakeCluster{
		fixture:  &fixture{meta: recording.Meta{Shape: shape, Replicas: 5, ResumeWithin: time.Second, FailoverWithin: time.Second}},
		script:   recording.NewScript(shape),
		accounts: map[recording.ID]*account{},
		first:    map[uint64]recording.Record{},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range calls {
		call := recording.Call{Subject: uint64(i), Sent: at(i) - random.Int64N(2*callGap), Done: at(i) + 1 + random.Int64N(2*callGap)}
		switch roll := random.IntN(20); {
		case call.Subject < shape.Accounts || roll > 7:
		case roll <= 1:
			call.Subject, call.Retry, call.Body = shape.Accounts+random.Uint64N(uint64(i)-shape.Accounts+1), true, recording.Body(roll)
		case roll <= 3:
			call.Kind, call.Subject = recording.ReadBalance, random.Uint64N(shape.Accounts)
		case roll <= 5:
			call.Kind, call.Subject = recording.Lookup, random.Uint64N(uint64(i))
		case roll == 6:
			call.Status = recording.Refused
		case roll == 7:
			call.Status = recording.Unknown
		}
		if call.Status == recording.Answered {
			n.answer(&call, at(i))
		} else if call.Status == recording.Unknown && i%2 == 0 {
			n.answer(new(call), at(i))
		}
		n.calls = append(n.calls, call)
	}
	n.end(at(calls + 10))
	return n.fixture
}

func (n fakeCluster) answer(call *recording.Call, now int64) {
	record, found := n.first[call.Subject]
	switch call.Kind {
	case recording.GetHold, recording.ReadCut: // the fixture has no payments
	case recording.Write:
		if !found {
			record = recording.Record{Position: uint64(len(n.log) + 1), Time: now, Operation: call.Subject, Body: call.Body, Outcome: n.execute(call)}
			n.log, n.first[call.Subject] = append(n.log, record), record
		}
		call.Position, call.Time, call.Outcome, call.Duplicate = record.Position, record.Time, record.Outcome, found
		if record.Body != call.Body {
			call.Outcome, call.Duplicate = recording.IDConflict, false
		}
	case recording.Lookup:
		call.ReadAt, call.Found = uint64(len(n.log)), found
		call.Position, call.Time, call.Outcome, call.Body = record.Position, record.Time, record.Outcome, record.Body
	case recording.ReadBalance:
		call.ReadAt, call.Found, call.Balance = uint64(len(n.log)), true, n.accounts[n.script.ID(call.Subject)].Balance
	}
}

func (n fakeCluster) execute(call *recording.Call) recording.Outcome {
	var op recording.Op
	n.script.Operation(call.Subject, call.Body, &op)
	debit, credit := n.accounts[op.Debit], n.accounts[op.Credit]
	switch {
	case op.Opens:
		n.accounts[op.ID] = &account{Overdraft: op.Overdraft}
		return recording.Applied
	case op.Debit == op.Credit:
		return recording.SameAccount
	case debit == nil:
		return recording.UnknownDebitAccount
	case credit == nil:
		return recording.UnknownCreditAccount
	case debit.Balance-op.Amount > debit.Balance || credit.Balance+op.Amount < credit.Balance:
		return recording.Overflow
	case debit.Overdraft >= 0 && debit.Balance-op.Amount+debit.Overdraft < 0:
		return recording.InsufficientFunds
	}
	debit.Balance -= op.Amount
	credit.Balance += op.Amount
	return recording.Applied
}

func (n fakeCluster) end(now int64) {
	n.ending = recording.Statement{Sent: now, Done: now + callGap, ReadAt: uint64(len(n.log))}
	for number := range n.meta.Shape.Accounts {
		n.ending.Holdings = append(n.ending.Holdings, recording.Holding{Found: true, Balance: n.accounts[n.script.ID(number)].Balance})
	}
	for records := range slices.Chunk(n.log, 20) {
		n.tail = append(n.tail, recording.Page{From: records[0].Position, Records: slices.Clone(records), Done: records[len(records)-1].Time + callGap})
	}
	for slot := range n.meta.Replicas {
		n.finals = append(n.finals, []recording.Page{{From: 1, Records: slices.Clone(n.log), Done: now + 2*callGap}})
		for _, time := range []int64{startTime - 3*callGap, startTime - 2*callGap} {
			n.samples = append(n.samples, recording.Sample{
				Sent: time, Done: time + 1, Slot: slot, Incarnation: fmt.Sprint("first-", slot),
				Voter: true, Primary: slot == 0, View: 1, Applied: 1, Hash: "h",
			})
		}
	}
}

// find returns the first call in the second half that matches.
func (s *fixture) find(match func(*recording.Call) bool) *recording.Call {
	half := s.calls[len(s.calls)/2:]
	return &half[slices.IndexFunc(half, func(c recording.Call) bool { return match(&c) })]
}

func isNew(c *recording.Call) bool {
	return c.Kind == recording.Write && c.Status == recording.Answered && !c.Retry
}

// rewrite changes one position in every copy of the log.
func (s *fixture) rewrite(position uint64, change func(*recording.Record)) {
	for _, page := range slices.Concat(append(s.finals, s.tail)...) {
		if i := position - page.From; i < uint64(len(page.Records)) {
			change(&page.Records[i])
		}
	}
}

// extend adds a record to the end of every final log.
func (s *fixture) extend(r recording.Record) {
	r.Position = uint64(len(s.log) + 1)
	for _, pages := range s.finals {
		last := &pages[len(pages)-1]
		last.Records = append(last.Records, r)
	}
}

// expire drops the start of every final log.
func (s *fixture) expire(oldest uint64) {
	for slot, pages := range s.finals {
		done := pages[0].Done
		s.finals[slot] = []recording.Page{{From: 1, Oldest: oldest, Done: done}, {From: oldest, Records: pages[0].Records[oldest-1:], Done: done}}
	}
}

// postpone moves the end of the run, and returns the time that this frees.
func (s *fixture) postpone(by time.Duration) (from, to int64) {
	from = s.ending.Sent
	s.ending.Sent += int64(by) + callGap
	s.ending.Done += int64(by) + callGap
	for _, pages := range s.finals {
		pages[0].Done += int64(by) + callGap
	}
	return from, from + int64(by)
}

func (s *fixture) during(from, to int64, start, end recording.EventKind, slots ...int) {
	for _, slot := range slots {
		s.events = append(s.events, recording.Event{Time: from, Kind: start, Slot: slot}, recording.Event{Time: to, Kind: end, Slot: slot})
	}
}

func (s *fixture) check(t *testing.T) *Report {
	t.Helper()
	report, err := Check(s.write(t))
	must(t, err)
	return report
}

func (s *fixture) write(t testing.TB) string {
	dir := t.TempDir()
	journal, err := recording.Create(dir, s.meta)
	must(t, err)
	for _, e := range s.events {
		journal.Event(e)
	}
	for _, sample := range s.samples {
		journal.Sample(sample)
	}
	must(t, journal.Close())
	record := func(w recording.Witness, calls []recording.Call, pages []recording.Page) {
		r, err := recording.NewRecorder(dir, w)
		must(t, err)
		if w.Final {
			r.Statement(&s.ending)
		}
		for _, call := range calls {
			r.Call(&call)
		}
		for _, page := range pages {
			r.Page(&page)
		}
		must(t, r.Close())
	}
	record(recording.Witness{Name: "calls"}, s.calls, nil)
	record(recording.Witness{Name: "tail"}, nil, s.tail)
	if s.elsewhere != nil {
		record(recording.Witness{Name: "far-calls", Machine: "far"}, s.elsewhere, nil)
	}
	for slot, pages := range s.finals {
		if pages != nil {
			record(recording.Witness{Name: fmt.Sprint("replica-", slot), Final: true, Slot: slot}, nil, pages)
		}
	}
	return dir
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
