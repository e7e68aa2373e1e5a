package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A story is a history in memory: made by a faultless cluster, then perhaps
// doctored, then written out and checked.
type story struct {
	meta    Meta
	calls   []Call
	log     []Record
	finals  [][]Page // by slot
	tail    []Page
	ending  Statement
	events  []Event
	samples []Sample
	// elsewhere holds the calls of a second machine.
	elsewhere []Call
}

const (
	dawn = int64(1_800_000_000 * time.Second)
	beat = int64(10 * time.Millisecond) // from one call to the next
)

func at(call int) int64 { return dawn + int64(call)*beat }

// A narrator plays the faultless cluster. Its balances come from code of its
// own, so that the model is tested too.
type narrator struct {
	*story
	script   *Script
	accounts map[ID]*account
	first    map[uint64]Record
}

type account struct{ Balance, Overdraft int64 }

// tell makes a story of some calls, each of which overlaps its neighbours.
func tell(calls int) *story {
	shape := Shape{Seed: 7, Accounts: 40, Zipf: 1.1, RandomIDs: 0.4, CounterIDs: 0.2, Sessions: 9, MemoBytes: 12}
	n := narrator{
		story:    &story{meta: Meta{Shape: shape, Replicas: 5, ResumeWithin: time.Second}},
		script:   NewScript(shape),
		accounts: map[ID]*account{},
		first:    map[uint64]Record{},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range calls {
		call := Call{Subject: uint64(i), Sent: at(i) - random.Int64N(2*beat), Done: at(i) + 1 + random.Int64N(2*beat)}
		switch roll := random.IntN(20); {
		case call.Subject < shape.Accounts || roll > 7:
		case roll <= 1:
			call.Subject, call.Retry, call.Body = shape.Accounts+random.Uint64N(uint64(i)-shape.Accounts+1), true, Body(roll)
		case roll <= 3:
			call.Kind, call.Subject = ReadBalance, random.Uint64N(shape.Accounts)
		case roll <= 5:
			call.Kind, call.Subject = Lookup, random.Uint64N(uint64(i))
		case roll == 6:
			call.Status = Refused
		case roll == 7:
			call.Status = Unknown
		}
		if call.Status == Answered {
			n.answer(&call, at(i))
		} else if call.Status == Unknown && i%2 == 0 {
			n.answer(new(call), at(i))
		}
		n.calls = append(n.calls, call)
	}
	n.end(at(calls + 10))
	return n.story
}

func (n narrator) answer(call *Call, now int64) {
	record, found := n.first[call.Subject]
	switch call.Kind {
	case Write:
		if !found {
			record = Record{uint64(len(n.log) + 1), now, call.Subject, call.Body, n.execute(call)}
			n.log, n.first[call.Subject] = append(n.log, record), record
		}
		call.Position, call.Time, call.Outcome, call.Duplicate = record.Position, record.Time, record.Outcome, found
		if record.Body != call.Body {
			call.Outcome, call.Duplicate = IDConflict, false
		}
	case Lookup:
		call.ReadAt, call.Found = uint64(len(n.log)), found
		call.Position, call.Time, call.Outcome, call.Body = record.Position, record.Time, record.Outcome, record.Body
	case ReadBalance:
		call.ReadAt, call.Found, call.Balance = uint64(len(n.log)), true, n.accounts[n.script.ID(call.Subject)].Balance
	}
}

func (n narrator) execute(call *Call) Outcome {
	var op Op
	n.script.Operation(call.Subject, call.Body, &op)
	debit, credit := n.accounts[op.Debit], n.accounts[op.Credit]
	switch {
	case op.Opens:
		n.accounts[op.ID] = &account{Overdraft: op.Overdraft}
		return Applied
	case op.Debit == op.Credit:
		return SameAccount
	case debit == nil:
		return UnknownDebitAccount
	case credit == nil:
		return UnknownCreditAccount
	case debit.Balance-op.Amount > debit.Balance || credit.Balance+op.Amount < credit.Balance:
		return Overflow
	case debit.Overdraft >= 0 && debit.Balance-op.Amount+debit.Overdraft < 0:
		return InsufficientFunds
	}
	debit.Balance -= op.Amount
	credit.Balance += op.Amount
	return Applied
}

func (n narrator) end(now int64) {
	n.ending = Statement{Sent: now, Done: now + beat, ReadAt: uint64(len(n.log))}
	for number := range n.meta.Shape.Accounts {
		n.ending.Holdings = append(n.ending.Holdings, Holding{Found: true, Balance: n.accounts[n.script.ID(number)].Balance})
	}
	for records := range slices.Chunk(n.log, 20) {
		n.tail = append(n.tail, Page{From: records[0].Position, Records: slices.Clone(records), Done: records[len(records)-1].Time + beat})
	}
	for slot := range n.meta.Replicas {
		n.finals = append(n.finals, []Page{{From: 1, Records: slices.Clone(n.log), Done: now + 2*beat}})
		for _, time := range []int64{dawn - 3*beat, dawn - 2*beat} {
			n.samples = append(n.samples, Sample{
				Sent: time, Done: time + 1, Slot: slot, Incarnation: fmt.Sprint("first-", slot),
				Voter: true, Primary: slot == 0, View: 1, Applied: 1, Hash: "h",
			})
		}
	}
}

// find returns the first call in the second half that matches.
func (s *story) find(match func(*Call) bool) *Call {
	half := s.calls[len(s.calls)/2:]
	return &half[slices.IndexFunc(half, func(c Call) bool { return match(&c) })]
}

func isNew(c *Call) bool { return c.Kind == Write && c.Status == Answered && !c.Retry }

// rewrite changes one position in every copy of the log.
func (s *story) rewrite(position uint64, change func(*Record)) {
	for _, page := range slices.Concat(append(s.finals, s.tail)...) {
		if i := position - page.From; i < uint64(len(page.Records)) {
			change(&page.Records[i])
		}
	}
}

// extend adds a record to the end of every final log.
func (s *story) extend(r Record) {
	r.Position = uint64(len(s.log) + 1)
	for _, pages := range s.finals {
		last := &pages[len(pages)-1]
		last.Records = append(last.Records, r)
	}
}

// expire drops the start of every final log.
func (s *story) expire(oldest uint64) {
	for slot, pages := range s.finals {
		done := pages[0].Done
		s.finals[slot] = []Page{{From: 1, Oldest: oldest, Done: done}, {From: oldest, Records: pages[0].Records[oldest-1:], Done: done}}
	}
}

// postpone moves the end of the story, and returns the time that this frees.
func (s *story) postpone(by time.Duration) (from, to int64) {
	from = s.ending.Sent
	s.ending.Sent += int64(by) + beat
	s.ending.Done += int64(by) + beat
	for _, pages := range s.finals {
		pages[0].Done += int64(by) + beat
	}
	return from, from + int64(by)
}

func (s *story) during(from, to int64, start, end EventKind, slots ...int) {
	for _, slot := range slots {
		s.events = append(s.events, Event{Time: from, Kind: start, Slot: slot}, Event{Time: to, Kind: end, Slot: slot})
	}
}

func (s *story) check(t *testing.T) *Report {
	t.Helper()
	report, err := Check(s.write(t))
	must(t, err)
	return report
}

func (s *story) write(t testing.TB) string {
	dir := t.TempDir()
	journal, err := Create(dir, s.meta)
	must(t, err)
	for _, e := range s.events {
		journal.Event(e)
	}
	for _, sample := range s.samples {
		journal.Sample(sample)
	}
	must(t, journal.Close())
	record := func(w Witness, calls []Call, pages []Page) {
		r, err := NewRecorder(dir, w)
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
	record(Witness{Name: "calls"}, s.calls, nil)
	record(Witness{Name: "tail"}, nil, s.tail)
	if s.elsewhere != nil {
		record(Witness{Name: "far-calls", Machine: "far"}, s.elsewhere, nil)
	}
	for slot, pages := range s.finals {
		if pages != nil {
			record(Witness{Name: fmt.Sprint("replica-", slot), Final: true, Slot: slot}, nil, pages)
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
