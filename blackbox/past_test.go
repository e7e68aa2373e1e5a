package main

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// addPast goes on from addPayments, with a statement from the hold to the log's end, and the balance at the time of the cut.
func addPast(r *Record) (lines, then *Call) {
	reads := addPayments(r)
	hold, expiry := reads.ended.Entry, *reads.ended.Ending
	asked := Call{Op: Op{ID: "g.1"}, Answer: answered, Start: time.Minute, End: time.Minute + time.Millisecond}
	r.Calls = append(r.Calls, asked, asked)
	lines, then = &r.Calls[len(r.Calls)-2], &r.Calls[len(r.Calls)-1]
	lines.Kind, lines.Position, lines.Past = statement, 8, &Past{
		Start: Point{Time: hold.Time}, From: 6, AtEnd: true, Opening: Money{50, 0}, Closing: Money{50, 0},
		Lines: []Line{{hold, Money{0, 20}, Money{50, 20}}, {expiry, Money{0, -20}, Money{50, 0}}},
	}
	then.Kind, then.Position, then.Found, then.Past = pastBalance, 7, true, &Past{End: Point{Time: int64(31 * second)}, Closing: Money{50, 20}}
	return lines, then
}

func TestSoundAnswersAboutThePastPass(t *testing.T) {
	r := sound()
	addPast(r)
	if v := check(r); len(v.violations) > 0 || v.tested[statement] != 1 || v.tested[pastBalance] != 1 {
		t.Fatalf("%+v", v)
	}
}

func TestAnAssignmentMayLackItsLineOnlyWhileTheEarlierBuildRuns(t *testing.T) {
	for name, c := range map[string]struct {
		spells  []Spell
		allowed bool
	}{
		"no upgrade":            {nil, false},
		"after the upgrade":     {[]Spell{{0, 59 * second}}, false},
		"before the rollback":   {[]Spell{{0, second}, {61 * second, never}}, false},
		"after the rollback":    {[]Spell{{0, second}, {59 * second, never}}, true},
		"as the last one stops": {[]Spell{{0, time.Minute + time.Microsecond}}, true},
	} {
		r := sound()
		lines, _ := addPast(r)
		lines.Position = 9
		op := assignOp(&pb.Assign{Id: "a", Account: "g.1", Party: new(uint32(1))})
		e := Entry{Position: 9, Op: op, Outcome: pb.Outcome_OUTCOME_APPLIED, Time: int64(50 * second), Writer: adminName}
		everyLog(r, func(l []Entry) []Entry { return append(l, e) })
		for i := range r.Logs {
			r.Logs[i].Digests = make([]uint64, 10)
		}
		r.Calls = append(r.Calls, Call{Kind: write, Op: op, Caller: adminName, Answer: unknown, Start: 50 * second, End: 51 * second})
		r.EarlierBuild = c.spells
		if v := check(r); (len(v.violations[statement]) == 0) != c.allowed || c.allowed && len(v.violations) > 0 {
			t.Errorf("%s: %v", name, v.violations)
		}
	}
}

func pastPlants() (plants []plant) {
	refuse := func(c *Call, reason pb.Reason, oldest uint64) {
		c.Answer, c.Error, c.Oldest = refused, reason.String(), oldest
	}
	for _, c := range []struct {
		rule  string
		plant func(r *Record, lines, then *Call)
	}{
		{statement, func(_ *Record, c, _ *Call) { c.Past.Lines = c.Past.Lines[:1] }},
		{statement, func(_ *Record, c, _ *Call) { c.Past.From, c.Past.Opening.Held, c.Past.Lines = 7, 20, c.Past.Lines[1:] }},
		{statement, func(_ *Record, c, _ *Call) { c.Past.Lines[0].After.Balance++ }},
		{statement, func(_ *Record, c, _ *Call) { c.Past.Opening.Balance++ }},
		{statement, func(_ *Record, c, _ *Call) { refuse(c, pb.Reason_REASON_NOT_FOUND, 0) }},
		{"stale-read", func(_ *Record, c, _ *Call) { c.Position, c.Past.Closing.Held, c.Past.Lines = 7, 20, c.Past.Lines[:1] }},
		{"retention", func(_ *Record, c, _ *Call) { refuse(c, pb.Reason_REASON_EXPIRED, 7) }},
		{"archive", func(r *Record, c, _ *Call) { r.Archived = true; refuse(c, pb.Reason_REASON_EXPIRED, 7) }},
		{activity, func(_ *Record, c, _ *Call) { c.Kind = activity }},
		{activity, func(_ *Record, c, _ *Call) { c.Kind, c.Past.Lines = activity, c.Past.Lines[1:] }},
		{pastBalance, func(_ *Record, _, c *Call) { c.Position, c.Past.Closing.Held = 8, 0 }},
		{pastBalance, func(_ *Record, _, c *Call) { c.Position = 6 }},
		{pastBalance, func(_ *Record, _, c *Call) { refuse(c, pb.Reason_REASON_EXPIRED, 6) }},
	} {
		plants = append(plants, plant{c.rule, func(r *Record) {
			lines, then := addPast(r)
			c.plant(r, lines, then)
		}})
	}
	return plants
}
