package checker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

const fixtureCalls = 600

func failed(report *Report, r rule) bool { return report.Coverage[r].Failed > 0 }

func printed(report *Report) string {
	var text strings.Builder
	report.Print(&text)
	return text.String()
}

// pauseInTurn leaves at most two replicas running: replica 2, and first replica 0 and then replica 1.
// They change places in the middle of one call.
func pauseInTurn(s *fixture) (from, to int64) {
	i := slices.IndexFunc(s.calls, func(c recording.Call) bool {
		return c.Sent > at(100) && c.Status == recording.Answered && !c.Retry
	})
	call := s.calls[i]
	from, middle, to := call.Sent-1, (call.Sent+call.Done)/2, call.Done+1
	s.during(from, to, recording.Down, recording.Up, 3, 4)
	s.during(from, middle, recording.Down, recording.Up, 1)
	s.during(middle, to, recording.Down, recording.Up, 0)
	return from, to
}

// stall adds three seconds in which every write goes unanswered.
func stall(s *fixture) (from, to int64) {
	from, to = s.postpone(3 * time.Second)
	for now := from + callGap; now < to-callGap; now += callGap {
		s.calls = append(s.calls, recording.Call{Subject: uint64(len(s.calls)), Sent: now, Done: now + callGap, Status: recording.Refused})
	}
	return from, to
}

// stallAfterStatus is a stall that begins when two replicas fail, just after status has said how many may.
func stallAfterStatus(s *fixture, spare int) {
	from, to := stall(s)
	s.samples = append(s.samples, recording.Sample{Sent: from - 2, Done: from - 1, Slot: 4, Incarnation: "first", Voter: true, Primary: true, View: 99, Spare: spare})
	s.during(from, to, recording.Down, recording.Up, 0, 1)
}

// refuseForSpace is a stall in which every write is refused for want of space.
func refuseForSpace(s *fixture) (from, to int64) {
	before := len(s.calls)
	from, to = stall(s)
	for i := range s.calls[before:] {
		s.calls[before+i].NoSpace = true
	}
	return from, to
}

func TestAcceptsRefusalsForSpaceWhileMostDisksAreSmall(t *testing.T) {
	s := newFixture(fixtureCalls)
	from, to := refuseForSpace(s)
	s.during(from, to, recording.Limited, recording.Enlarged, 0, 1, 2)
	if report := s.check(t); len(report.Violations) > 0 || report.Coverage[spaceWasShort].Checked == 0 {
		t.Error(printed(report))
	}
}

// retryExpired runs the first account's opening again, at the end of the log.
func retryExpired(s *fixture) {
	s.calls = append(s.calls, recording.Call{Retry: true, Sent: at(fixtureCalls), Done: at(fixtureCalls + 1), Status: recording.Unknown})
	s.extend(recording.Record{Outcome: recording.AccountExists})
}

// rerun lets the first account's opening expire and run again at the end of the log,
// and adds calls for it that were sent just before.
func rerun(s *fixture, calls ...recording.Call) {
	s.meta.Retention.Bytes = 10_000
	for _, call := range calls {
		call.Retry, call.Sent, call.Done = true, at(fixtureCalls), at(fixtureCalls+1)
		s.calls = append(s.calls, call)
	}
	s.extend(recording.Record{Outcome: recording.AccountExists})
	s.ending.ReadAt++
	s.expire(100)
}

// late lets the first positions expire, and adds a call at the end.
func late(s *fixture, call recording.Call) {
	s.meta.Retention.Bytes = 10_000
	s.expire(100)
	call.Retry, call.Sent, call.Done = call.Kind == recording.Write, at(fixtureCalls+5), at(fixtureCalls+6)
	s.calls = append(s.calls, call)
}

func keptReceipt(s *fixture, index int) recording.Call {
	call := toldOf(s.log[index])
	call.Kind, call.Duplicate, call.Found, call.Kept, call.ReadAt = recording.Lookup, false, true, true, uint64(len(s.log))
	return call
}

func isDated(s *fixture, operation uint64) bool {
	id := recording.NewScript(s.meta.Shape).ID(operation)
	return id[6]>>4 == 7 && id[0] < 0x80 // a counter's id begins with a set bit
}

// toldExpired returns the answer "unknown, expired" for an early transfer, with a UUIDv7 or with another id.
func toldExpired(s *fixture, kind recording.CallKind, dated bool) recording.Call {
	i := slices.IndexFunc(s.log, func(r recording.Record) bool {
		return r.Operation >= s.meta.Shape.Accounts && isDated(s, r.Operation) == dated
	})
	return recording.Call{Kind: kind, Subject: s.log[i].Operation, Status: recording.Unknown, Expired: true}
}

// batch adds a batch to the end of the fixture. It runs the first account's opening
// again, if old, and new transfers to unknown accounts, in the order of ran.
func batch(s *fixture, old bool, ran ...int) []recording.Call {
	calls, script := make([]recording.Call, len(ran)), recording.NewScript(s.meta.Shape)
	n := uint64(fixtureCalls)
	for _, i := range ran {
		for n++; script.Terms(n, recording.Original).Debit < recording.Unsent; {
			n++
		}
		record := recording.Record{Position: uint64(len(s.log) + 1), Time: at(fixtureCalls), Operation: n, Outcome: recording.UnknownDebitAccount}
		if old && i == 0 {
			record.Operation, record.Outcome = 0, recording.AccountExists
		}
		s.extend(record)
		s.log, s.ending.ReadAt, calls[i] = append(s.log, record), record.Position, toldOf(record)
		calls[i].Sent, calls[i].Done, calls[i].Duplicate, calls[i].Follows = at(fixtureCalls), at(fixtureCalls+1), false, i > 0
	}
	s.calls = append(s.calls, calls...)
	if old {
		s.meta.Retention.Bytes = 10_000
		s.expire(100)
	}
	return s.calls[len(s.calls)-len(ran):]
}

// toldOf returns the answer to a retry that finds r.
func toldOf(r recording.Record) recording.Call {
	return recording.Call{Subject: r.Operation, Position: r.Position, Time: r.Time, Outcome: r.Outcome, Duplicate: true}
}

// rerunAt lets history expire at an age, and has the first account's opening run again
// at another, by the log's own time.
func rerunAt(s *fixture, limit, age time.Duration) {
	s.meta.Retention.Age = limit
	s.calls = append(s.calls, recording.Call{Retry: true, Sent: at(fixtureCalls), Done: at(fixtureCalls + 1), Status: recording.Unknown})
	s.extend(recording.Record{Time: s.log[0].Time + int64(age), Outcome: recording.AccountExists})
	s.expire(100)
}

func setClocks(s *fixture, from, to int64, offset time.Duration, slots ...int) {
	for _, slot := range slots {
		s.events = append(s.events, recording.Event{Time: from, Kind: recording.ClockSet, Slot: slot, Offset: offset}, recording.Event{Time: to, Kind: recording.ClockSet, Slot: slot})
	}
}

func stepMachineClock(s *fixture, at int64, offset time.Duration) {
	s.events = append(s.events, recording.Event{Time: at, Kind: recording.ClockStepped, Offset: offset})
}

// misdate moves one record's time, wherever it was seen.
func misdate(s *fixture, by time.Duration) {
	position := s.find(isNew).Position
	s.rewrite(position, func(r *recording.Record) { r.Time += int64(by) })
	for i := range s.calls {
		if s.calls[i].Position == position {
			s.calls[i].Time += int64(by)
		}
	}
}

// moveElsewhere gives the second half of the calls to a machine whose clock is ahead.
func moveElsewhere(s *fixture, ahead time.Duration) {
	s.calls, s.elsewhere = s.calls[:fixtureCalls/2], s.calls[fixtureCalls/2:]
	for i := range s.elsewhere {
		s.elsewhere[i].Sent += int64(ahead)
		s.elsewhere[i].Done += int64(ahead)
	}
}

func cut(s *fixture, from, to int64, senders, receivers []int) {
	for _, a := range senders {
		for _, b := range receivers {
			s.events = append(s.events, recording.Event{Time: from, Kind: recording.Cut, Slot: a, Peer: b}, recording.Event{Time: to, Kind: recording.Joined, Slot: a, Peer: b})
		}
	}
}

func sample(s *fixture, slot int, incarnation string, voter bool, times ...int64) {
	for _, time := range times {
		s.samples = append(s.samples, recording.Sample{Sent: time, Done: time + 1, Slot: slot, Incarnation: incarnation, Voter: voter})
	}
}

// voteBesideATwin replaces the process "old" while two others are down. A process then votes with a new incarnation.
func voteBesideATwin(s *fixture, voter string) {
	from, to := stall(s)
	s.during(from, to, recording.Down, recording.Up, 0, 1)
	s.during(from+callGap, from+2*callGap, recording.Wiped, recording.Up, 2)
	s.samples = append(s.samples,
		recording.Sample{Sent: from, Done: from + 1, Slot: 2, Incarnation: "first", Process: "old", Voter: true},
		recording.Sample{Sent: to - callGap, Done: to - callGap + 1, Slot: 2, Incarnation: "second", Process: voter, Voter: true})
}

// announceMembers has every replica report a membership, from just before one call to just after another.
func announceMembers(s *fixture, from, to int64, members, outgoing recording.Slots) {
	for slot := range s.meta.Replicas {
		for _, time := range []int64{from - callGap, to + callGap} {
			s.samples = append(s.samples, recording.Sample{
				Sent: time, Done: time + 1, Slot: slot, Incarnation: "first", Voter: true, Members: members, Outgoing: outgoing,
			})
		}
	}
}

func TestAcceptsSoundHistories(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"plain":                        func(*fixture) {},
		"a quorum runs in turn":        func(s *fixture) { pauseInTurn(s) },
		"two replicas die":             func(s *fixture) { s.during(at(100), at(300), recording.Down, recording.Up, 0, 1) },
		"more fail than status allows": func(s *fixture) { stallAfterStatus(s, 1) },
		"two of the three members that are left commit": func(s *fixture) {
			announceMembers(s, at(90), at(300), 0b00111, 0)
			s.during(at(100), at(300), recording.Down, recording.Up, 2, 3, 4)
		},
		"a quorum talks through a third": func(s *fixture) {
			s.during(at(100), at(300), recording.Down, recording.Up, 3, 4)
			cut(s, at(100), at(300), []int{0, 1}, []int{0, 1})
		},
		"a twin votes while its replacement recovers": func(s *fixture) {
			s.during(at(100), at(300), recording.Down, recording.Up, 0, 1)
			s.during(at(100), at(300), recording.Twinned, recording.Restored, 2)
			sample(s, 2, "second", false, at(150), at(250))
		},
		"a twin takes a new incarnation": func(s *fixture) { voteBesideATwin(s, "old") },
		"a stall without a quorum": func(s *fixture) {
			from, to := stall(s)
			s.during(from, to, recording.Down, recording.Up, 0, 1, 2)
		},
		"a late retry gets its receipt":               func(s *fixture) { late(s, toldOf(s.log[0])) },
		"a late look-up gets a kept receipt":          func(s *fixture) { late(s, keptReceipt(s, 0)) },
		"an old UUIDv7 is told that it has expired":   func(s *fixture) { late(s, toldExpired(s, recording.Write, true)) },
		"a look-up of an old UUIDv7 is told the same": func(s *fixture) { late(s, toldExpired(s, recording.Lookup, true)) },
		"a batch in order":                            func(s *fixture) { batch(s, false, 0, 1, 2) },
		"another call runs a batch's second operation first": func(s *fixture) {
			second := &batch(s, false, 1, 0)[1]
			rival := *second
			second.Duplicate, rival.Follows, rival.Status = true, false, recording.Unknown
			s.calls = append(s.calls, rival)
		},
		"the machine's time of day was stepped, and receipts follow it": func(s *fixture) {
			stepMachineClock(s, at(0), 20*time.Second)
			misdate(s, 20*time.Second)
		},
		"most clocks were ahead, and receipts stay so": func(s *fixture) {
			setClocks(s, at(10), at(20), time.Hour, 0, 1, 2)
			misdate(s, time.Hour-time.Minute)
		},
		"history expires at its full age, while the log's time stands still": func(s *fixture) {
			setClocks(s, at(10), at(fixtureCalls+20), -time.Hour, 0, 1, 2)
			s.meta.Retention.Age = 4 * time.Second
			s.expire(100)
		},
		"a preloaded log": func(s *fixture) {
			s.meta.Preloaded, s.calls = s.meta.Shape.Accounts, s.calls[s.meta.Shape.Accounts:]
		},
		"clocks within the skew": func(s *fixture) {
			s.meta.Skew = time.Second
			moveElsewhere(s, time.Second)
		},
		"another client on a shared cluster": func(s *fixture) {
			s.meta.Shared = true
			s.extend(recording.Record{Body: recording.Foreign, Outcome: recording.Applied})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixture(fixtureCalls)
			change(s)
			if report := s.check(t); len(report.Violations) > 0 || report.Lost > 0 || report.Acknowledged == 0 {
				t.Errorf("rejected:\n%s", printed(report))
			}
		})
	}
}

func TestExpiredRetriesAreCountedAmongTheUnknown(t *testing.T) {
	s := newFixture(fixtureCalls)
	late(s, toldExpired(s, recording.Write, true))
	before := newFixture(fixtureCalls).check(t)
	if after := s.check(t); before.ExpiredRetries != 0 || after.ExpiredRetries != 1 || after.Unknown != before.Unknown+1 {
		t.Errorf("without the retry:\n%swith it:\n%s", printed(before), printed(after))
	}
}

func TestModelAgreesOnEveryOutcome(t *testing.T) {
	s := newFixture(200_000)
	if report := s.check(t); len(report.Violations) > 0 {
		t.Errorf("rejected:\n%s", printed(report))
	}
	for _, outcome := range []recording.Outcome{recording.Applied, recording.InsufficientFunds, recording.UnknownDebitAccount, recording.UnknownCreditAccount, recording.Overflow, recording.SameAccount} {
		if !slices.ContainsFunc(s.log, func(r recording.Record) bool { return r.Outcome == outcome }) {
			t.Errorf("the script never leads to %v", outcome)
		}
	}
}

func TestPorcupineSeesSmallHistories(t *testing.T) {
	if report := newFixture(fixtureCalls).check(t); report.Coverage[linearizable].Checked == 0 {
		t.Errorf("Porcupine gave no verdict:\n%s", printed(report))
	}
}

// mutations each break one promise, and name the rules that must notice.
var mutations = map[string]struct {
	rules  []rule
	mutate func(*fixture)
}{
	"P1: all replicas lose the last writes": {[]rule{receiptsMatch, logsReachTheEnd}, func(s *fixture) {
		for _, pages := range s.finals {
			pages[0].Records = pages[0].Records[:len(s.log)-5]
		}
	}},
	"P1: one replica loses the last write": {[]rule{logsReachTheEnd}, func(s *fixture) {
		s.finals[3][0].Records = s.finals[3][0].Records[:len(s.log)-1]
	}},
	"P1: a replica withholds the middle of its log": {[]rule{logsReachTheEnd}, func(s *fixture) {
		done := s.finals[3][0].Done
		s.finals[3] = []recording.Page{{From: 1, Records: s.log[:10], Done: done}, {From: 12, Records: s.log[11:], Done: done}}
	}},
	"P1: another write takes an acknowledged position": {[]rule{receiptsMatch}, func(s *fixture) {
		s.rewrite(s.find(isNew).Position, func(r *recording.Record) { r.Operation = fixtureCalls + 1 })
	}},
	"P1: a retry gets another outcome": {[]rule{receiptsMatch, linearizable}, func(s *fixture) {
		s.find(func(c *recording.Call) bool { return c.Duplicate }).Outcome = recording.Overflow
	}},
	"P1: a receipt has another timestamp": {[]rule{receiptsMatch}, func(s *fixture) { s.find(isNew).Time++ }},
	"P1: a changed body is taken for a duplicate": {[]rule{receiptsMatch, linearizable}, func(s *fixture) {
		s.find(func(c *recording.Call) bool { return c.Duplicate }).Body ^= recording.Changed
	}},
	"P1: an honest retry is told of a conflict": {[]rule{receiptsMatch, linearizable}, func(s *fixture) {
		s.find(func(c *recording.Call) bool { return c.Duplicate }).Outcome = recording.IDConflict
	}},
	"P1: history goes without retention": {[]rule{expiryIsJustified}, func(s *fixture) { s.expire(2) }},
	"P1: history goes before its size is reached": {[]rule{expiryIsJustified}, func(s *fixture) {
		s.meta.Retention.Bytes = 1 << 20
		s.expire(100)
	}},
	"P1: history goes before its age is reached": {[]rule{expiryIsJustified}, func(s *fixture) {
		s.meta.Retention.Age = 5500 * time.Millisecond
		s.expire(100)
	}},

	"P2: one replica has two writes swapped": {[]rule{logsAgree}, func(s *fixture) {
		records := s.finals[2][0].Records
		records[50].Operation, records[51].Operation = records[51].Operation, records[50].Operation
	}},
	"P2: a memo is corrupted": {[]rule{logsAgree}, func(s *fixture) { s.tail[5].Records[0].Body = recording.Garbled }},
	"P2: a tail skips":        {[]rule{tailsHaveNoGaps}, func(s *fixture) { s.tail[5].Records = slices.Delete(s.tail[5].Records, 3, 4) }},
	"P2: a retained id runs again": {[]rule{exactlyOnce}, func(s *fixture) {
		s.meta.Retention.Bytes = 10_000
		retryExpired(s)
	}},
	"P2: an id runs again just short of its age": {[]rule{exactlyOnce}, func(s *fixture) { rerunAt(s, 4*time.Second, 4*time.Second-1) }},
	"P2: an expired id runs again":               {[]rule{exactlyOnce}, func(s *fixture) { rerun(s, recording.Call{Status: recording.Unknown}) }},
	"P2: an id runs again at its full age":       {[]rule{exactlyOnce}, func(s *fixture) { rerunAt(s, 4*time.Second, 4*time.Second) }},
	"P2: an expired id runs again, and its caller is told": {[]rule{exactlyOnce}, func(s *fixture) {
		rerun(s, toldOf(recording.Record{Position: uint64(len(s.log) + 1), Outcome: recording.AccountExists}))
	}},
	"P2: a look-up denies an expired payment": {[]rule{lookupsMatch}, func(s *fixture) {
		late(s, recording.Call{Kind: recording.Lookup, ReadAt: uint64(len(s.log))})
	}},
	"P2: a kept receipt has another time": {[]rule{lookupsMatch}, func(s *fixture) {
		call := keptReceipt(s, 0)
		call.Time++
		late(s, call)
	}},
	"P2: a retained record has no body":             {[]rule{lookupsMatch}, func(s *fixture) { late(s, keptReceipt(s, 150)) }},
	"P2: an undated id is told that it has expired": {[]rule{onlyOldIDsExpire}, func(s *fixture) { late(s, toldExpired(s, recording.Write, false)) }},
	"P2: an opening is told that it has expired": {[]rule{onlyOldIDsExpire}, func(s *fixture) {
		late(s, recording.Call{Status: recording.Unknown, Expired: true})
	}},
	"P2: an id is in doubt, and none is forgotten": {[]rule{onlyOldIDsExpire}, func(s *fixture) {
		call := toldExpired(s, recording.Write, true)
		call.Expired, call.InDoubt = false, true
		late(s, call)
	}},
	"P2: a UUIDv7 expires before its record": {[]rule{onlyOldIDsExpire}, func(s *fixture) {
		call := toldExpired(s, recording.Lookup, true)
		call.Sent, call.Done = at(fixtureCalls), at(fixtureCalls+1)
		s.calls = append(s.calls, call)
	}},
	"P2: a UUIDv7 of a later second is told that it has expired": {[]rule{onlyOldIDsExpire}, func(s *fixture) {
		call := toldExpired(s, recording.Write, true)
		for call.Subject += 1024; !isDated(s, call.Subject); {
			call.Subject++
		}
		late(s, call)
	}},
	"P2: a look-up misses what will expire only later": {[]rule{lookupsMatch}, func(s *fixture) {
		s.meta.Retention.Age = 5 * time.Second
		call := s.find(func(c *recording.Call) bool { return c.Kind == recording.Lookup })
		call.Subject, call.Found = 0, false
		s.expire(10)
	}},
	"P2: two callers are each told that they were first": {[]rule{exactlyOnce}, func(s *fixture) {
		s.calls = append(s.calls, *s.find(isNew))
	}},
	"P2: a retry is told that it ran as new, where the log has something else": {[]rule{exactlyOnce, receiptsMatch}, func(s *fixture) {
		again := *s.find(isNew)
		again.Position += 10
		s.calls = append(s.calls, again)
	}},
	"P2: a refused write commits":                                {[]rule{recordsWereSent, linearizable}, func(s *fixture) { s.find(isNew).Status = recording.Refused }},
	"P2: the log invents a write":                                {[]rule{recordsWereSent}, func(s *fixture) { s.extend(recording.Record{Body: recording.Foreign, Outcome: recording.Applied}) }},
	"P2: a copy of a first sending runs after its receipt":       {[]rule{noStrayCopyRuns}, func(s *fixture) { rerun(s) }},
	"P2: a copy of a retry runs after it was called a duplicate": {[]rule{noStrayCopyRuns}, func(s *fixture) { rerun(s, toldOf(s.log[0])) }},
	"P2: a copy of a retry runs after it was refused":            {[]rule{noStrayCopyRuns}, func(s *fixture) { rerun(s, recording.Call{Status: recording.Refused}) }},
	"P2: a copy of a retry runs after it was told of a conflict": {[]rule{noStrayCopyRuns}, func(s *fixture) {
		conflict := s.calls[slices.IndexFunc(s.calls, func(c recording.Call) bool { return c.Outcome == recording.IDConflict })]
		s.meta.Retention.Bytes = 10_000
		s.extend(recording.Record{Operation: conflict.Subject, Body: conflict.Body, Outcome: recording.Applied})
		s.expire(conflict.Position + 1)
	}},
	"P2: a retry that was sent within the window runs after it": {[]rule{exactlyOnce}, func(s *fixture) {
		rerunAt(s, 4*time.Second, 4*time.Second)
		s.calls[len(s.calls)-1].Sent = at(1)
	}},
	"P2: one call of unknown outcome runs twice": {[]rule{exactlyOnce}, func(s *fixture) {
		s.calls[0].Status = recording.Unknown
		rerun(s)
	}},
	"P2: a call runs twice, and is told only of the second time": {[]rule{noStrayCopyRuns}, func(s *fixture) {
		first := &s.calls[0]
		first.Position, first.Time, first.Outcome, first.Done = uint64(len(s.log)+1), 0, recording.AccountExists, at(fixtureCalls+1)
		rerun(s)
	}},
	"P2: a batch runs out of order":                      {[]rule{batchesKeepOrder}, func(s *fixture) { batch(s, false, 0, 2, 1) }},
	"P2: an expired id runs after the rest of its batch": {[]rule{batchesKeepOrder}, func(s *fixture) { batch(s, true, 1, 2, 0) }},
	"P2: a batch that was sent twice runs out of order":  {[]rule{batchesKeepOrder}, func(s *fixture) { batch(s, false, 1, 0)[1].Duplicate = true }},
	"P2: a batch of unknown outcome runs out of order": {[]rule{batchesKeepOrder}, func(s *fixture) {
		calls := batch(s, false, 1, 0)
		calls[0].Status, calls[1].Status = recording.Unknown, recording.Unknown
	}},
	"P2: a write jumps the queue": {[]rule{writesInRealTime, linearizable}, func(s *fixture) {
		call := s.find(isNew)
		call.Sent, call.Done = call.Sent+10*callGap, call.Done+10*callGap
	}},
	"P2: a write of unknown outcome commits before it is sent": {[]rule{writesInRealTime, linearizable}, func(s *fixture) {
		call := s.find(isNew)
		call.Sent, call.Done, call.Status = call.Sent+10*callGap, call.Done+10*callGap, recording.Unknown
	}},
	"P2: a read is stale": {[]rule{readsInRealTime, linearizable}, func(s *fixture) {
		call := s.find(func(c *recording.Call) bool { return c.Kind == recording.ReadBalance })
		call.Sent, call.Done = call.Sent+10*callGap, call.Done+10*callGap
	}},
	"P2: a read comes from the future": {[]rule{writesInRealTime, linearizable}, func(s *fixture) {
		call := s.find(func(c *recording.Call) bool { return c.Kind == recording.ReadBalance })
		call.Sent, call.Done = call.Sent-10*callGap, call.Done-10*callGap
	}},
	"P2: clocks are further apart than the skew": {[]rule{writesInRealTime}, func(s *fixture) {
		s.meta.Skew = time.Second / 2
		moveElsewhere(s, time.Second)
	}},
	"P2: a look-up misses": {[]rule{lookupsMatch, linearizable}, func(s *fixture) {
		s.find(func(c *recording.Call) bool { return c.Kind == recording.Lookup && c.Found }).Found = false
	}},
	"P2: a look-up finds another position": {[]rule{lookupsMatch, linearizable}, func(s *fixture) {
		s.find(func(c *recording.Call) bool { return c.Kind == recording.Lookup && c.Found }).Position--
	}},
	"P2: all agree on a wrong outcome": {[]rule{outcomesMatch, linearizable}, func(s *fixture) {
		call := s.find(isNew)
		call.Outcome = recording.Applied + recording.InsufficientFunds - call.Outcome
		s.rewrite(call.Position, func(r *recording.Record) { r.Outcome = call.Outcome })
	}},
	"P2: a balance is a cent out": {[]rule{balancesMatch, linearizable}, func(s *fixture) {
		s.find(func(c *recording.Call) bool { return c.Kind == recording.ReadBalance }).Balance++
	}},
	"P2: a final balance is a cent out": {[]rule{balancesMatch}, func(s *fixture) { s.ending.Holdings[17].Balance-- }},
	"P2: a replica's state diverges":    {[]rule{statesAgree}, func(s *fixture) { s.samples[3].Hash = "other" }},

	"P2: a receipt is dated further ahead than the machine's clock was stepped": {[]rule{receiptsAreDated}, func(s *fixture) {
		stepMachineClock(s, at(0), 20*time.Second)
		misdate(s, 25*time.Second)
	}},
	"P2: a receipt is dated ahead before the machine's clock was stepped": {[]rule{receiptsAreDated}, func(s *fixture) {
		stepMachineClock(s, at(fixtureCalls)+int64(time.Minute), 20*time.Second)
		misdate(s, 20*time.Second)
	}},
	"P2: two clocks date a receipt ahead": {[]rule{receiptsAreDated}, func(s *fixture) {
		setClocks(s, at(0), at(fixtureCalls), time.Hour, 0, 1)
		misdate(s, time.Hour)
	}},
	"P2: a receipt is dated behind, after the clocks were put right": {[]rule{receiptsAreDated}, func(s *fixture) {
		setClocks(s, at(-900), at(-800), -time.Hour, 0, 1, 2)
		misdate(s, -time.Minute)
	}},
	"P2: a jump of all clocks shortens the window": {[]rule{exactlyOnce, expiryIsJustified}, func(s *fixture) {
		setClocks(s, at(10), at(fixtureCalls+20), 2*time.Hour, 0, 1, 2, 3, 4)
		rerunAt(s, time.Hour, 2*time.Hour)
	}},
	"P2: an outage shortens the window": {[]rule{exactlyOnce, expiryIsJustified}, func(s *fixture) {
		from, to := s.postpone(time.Minute)
		s.during(from, to, recording.Down, recording.Up, 0, 1, 2)
		rerunAt(s, 30*time.Second, time.Minute)
	}},

	"P3: a non-voter leads":        {[]rule{onlyVotersLead}, func(s *fixture) { s.samples[0].Voter = false }},
	"P3: a view has two primaries": {[]rule{onlyVotersLead}, func(s *fixture) { s.samples[2].Primary = true }},
	"P3: a recovering replica is counted": {[]rule{recoveringNotCounted}, func(s *fixture) {
		s.during(at(100), at(300), recording.Down, recording.Up, 0, 1)
		s.during(at(100), at(300), recording.Impaired, recording.Restored, 2)
		sample(s, 2, "second", false, at(150), at(250))
	}},
	"P3: a blank replica votes beside its twin": {[]rule{recoveryNeedsQuorum}, func(s *fixture) { voteBesideATwin(s, "blank") }},
	"P3: a blank replica votes on the word of two": {[]rule{recoveryNeedsQuorum}, func(s *fixture) {
		from, to := stall(s)
		s.during(from, to, recording.Down, recording.Up, 0, 1)
		s.during(from+callGap, from+2*callGap, recording.Wiped, recording.Up, 2)
		sample(s, 2, "second", true, to-callGap)
	}},

	"P4: two replicas commit": {[]rule{noQuorumNoAnswer}, func(s *fixture) { s.during(at(100), at(110), recording.Down, recording.Up, 0, 1, 2) }},
	"P4: a recovering replica takes a turn": {[]rule{noQuorumNoAnswer}, func(s *fixture) {
		from, to := pauseInTurn(s)
		sample(s, 1, "second", false, from-callGap, to+callGap)
	}},
	"P4: a member commits with two standbys": {[]rule{noQuorumNoAnswer}, func(s *fixture) {
		s.meta.Members = 0b00111
		s.during(at(100), at(110), recording.Down, recording.Up, 0, 1)
	}},
	"P4: a majority of the former members commits": {[]rule{noQuorumNoAnswer}, func(s *fixture) {
		announceMembers(s, at(90), at(110), 0b00111, 0)
		s.during(at(100), at(110), recording.Down, recording.Up, 0, 1)
	}},
	"P4: replicas commit that cannot hear back": {[]rule{noQuorumNoAnswer}, func(s *fixture) {
		s.during(at(100), at(200), recording.Down, recording.Up, 4)
		cut(s, at(100), at(200), []int{0, 1}, []int{2, 3})
	}},

	"P5: a healed cluster stalls": {[]rule{writesResume}, func(s *fixture) {
		from, _ := stall(s)
		s.during(from, from+callGap, recording.Down, recording.Up, 0, 1, 2)
	}},
	"P5: three voters stall": {[]rule{writesResume}, func(s *fixture) {
		from, to := stall(s)
		s.during(from, to, recording.Down, recording.Up, 0, 1)
		for slot := 2; slot < 5; slot++ {
			sample(s, slot, "second", true, from, to)
		}
	}},
	"P5: one small disk stops the others": {[]rule{spaceWasShort}, func(s *fixture) {
		from, to := refuseForSpace(s)
		s.during(from, to, recording.Limited, recording.Enlarged, 4)
		for slot := range 4 {
			sample(s, slot, "second", true, at(0), to)
		}
	}},
	"P5: small disks are no excuse for silence": {[]rule{writesResume}, func(s *fixture) {
		from, to := stall(s)
		s.during(from, to, recording.Limited, recording.Enlarged, 0, 1, 2, 3, 4)
	}},
	"P5: two slow links stop the others":              {[]rule{quorumCarriesLoad}, func(s *fixture) { stallWhileSlowed(s, 0, 1) }},
	"P5: a stalled cluster is available":              {[]rule{availableMeansCommits}, func(s *fixture) { stallWithStatus(s, 6*time.Second, true) }},
	"P5: available, until the clients have given up":  {[]rule{availableMeansCommits}, func(s *fixture) { endsWithRefusals(s, 2*time.Second) }},
	"P5: available, while other replicas refuse":      {[]rule{availableMeansCommits}, func(s *fixture) { failsAtFirst(s, 50*time.Millisecond) }},
	"P5: status counts a replica that can't stand in": {[]rule{sparesAreReal}, func(s *fixture) { stallAfterStatus(s, 2) }},
	"P5: a rebuild never ends": {[]rule{replicasReturn}, func(s *fixture) {
		s.during(at(100), at(110), recording.Wiped, recording.Up, 4)
		s.finals[4] = nil
	}},

	// Package load plants more of these two, in a recording of real payments.
	"P2: a hold that was never made is read": {[]rule{holdsMatch}, func(s *fixture) { readMadeUp(s, recording.GetHold) }},
	"P2: a cut that was never made is read":  {[]rule{cutsMatch}, func(s *fixture) { readMadeUp(s, recording.ReadCut) }},

	"nobody saw a position": {[]rule{recordIsComplete}, func(s *fixture) {
		s.meta.Retention.Bytes, s.tail, s.calls = 10_000, nil, s.calls[fixtureCalls/2:]
		s.expire(100)
	}},
}

// readMadeUp lets payments begin after the last call, and adds a read that finds one.
func readMadeUp(s *fixture, kind recording.CallKind) {
	const first = 2 * fixtureCalls
	s.meta.Shape.Pace.First = first
	last, end := s.calls[len(s.calls)-1], uint64(len(s.log))
	s.calls = append(s.calls, recording.Call{Kind: kind, Subject: first, Sent: last.Sent, Done: last.Done, Found: true, Position: end, ReadAt: end, Sum: 1})
}

func TestRejectsMutatedHistories(t *testing.T) {
	var tested [ruleCount]bool
	for name, mutation := range mutations {
		for _, r := range mutation.rules {
			tested[r] = true
		}
		t.Run(name, func(t *testing.T) {
			s := newFixture(fixtureCalls)
			mutation.mutate(s)
			report := s.check(t)
			for _, r := range mutation.rules {
				if !failed(report, r) || report.Coverage[r].Checked == 0 {
					t.Errorf("%q did not notice:\n%s", rules[r].text, printed(report))
				}
			}
		})
	}
	for r, ok := range tested {
		if !ok {
			t.Errorf("no mutated recording shows that %q can fail", rules[r].text)
		}
	}
}

// Only a position that is known to have expired may have gone unseen through the
// record's own fault. Either way the history fails.
func TestAConflictAtAnUnseenPositionFailsUnderItsTrueName(t *testing.T) {
	for name, c := range map[string]struct {
		position   uint64
		want, kept rule
	}{
		"expired":        {50, recordIsComplete, receiptsMatch},
		"beyond the log": {fixtureCalls, receiptsMatch, logsAgree},
		"before the log": {0, receiptsMatch, logsAgree},
	} {
		s := newFixture(fixtureCalls)
		s.meta.Retention.Bytes, s.tail = 10_000, nil
		s.calls = slices.DeleteFunc(s.calls, func(c recording.Call) bool { return c.Position == 50 })
		s.expire(100)
		s.find(func(c *recording.Call) bool { return c.Outcome == recording.IDConflict }).Position = c.position
		if report := s.check(t); !failed(report, c.want) || failed(report, c.kept) {
			t.Errorf("%s:\n%s", name, printed(report))
		}
	}
}

func TestAConflictThatNoLogCoversIsNotALostWrite(t *testing.T) {
	s := newFixture(fixtureCalls)
	s.finals, s.tail = nil, nil
	s.calls = slices.DeleteFunc(s.calls, func(c recording.Call) bool { return c.Position == 50 })
	s.find(func(c *recording.Call) bool { return c.Outcome == recording.IDConflict }).Position = 50
	if report := s.check(t); !failed(report, recordIsComplete) || failed(report, receiptsMatch) {
		t.Error(printed(report))
	}
}

func TestCountsLostWrites(t *testing.T) {
	s := newFixture(fixtureCalls)
	last := s.find(isNew).Position
	var want int64
	for _, call := range s.calls {
		if call.Kind == recording.Write && call.Position > last && call.Outcome != recording.IDConflict {
			want++
		}
	}
	for _, pages := range s.finals {
		pages[0].Records = pages[0].Records[:last]
	}
	if report := s.check(t); report.Lost != want {
		t.Errorf("%d writes are called lost; want %d", report.Lost, want)
	}
}

func TestRefusesDamagedTraces(t *testing.T) {
	const endBlockBytes = 25
	for name, damage := range map[string]func([]byte) []byte{
		"cut short":   func(b []byte) []byte { return b[:len(b)-endBlockBytes] },
		"flipped bit": func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
	} {
		dir := newFixture(fixtureCalls).write(t)
		path := filepath.Join(dir, "calls.trace")
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, damage(data), 0o644))
		if _, err := Check(dir); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
