package main

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/blackbox/books"
	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// This file has the rules on statements, activity, past balances and reads of the archive.

// addLines adds a record that the books have just entered to the statements of the accounts that it names.
func (k *checker) addLines(b *books.Books, r *books.Record, e Entry) {
	for _, id := range r.Named() {
		before := k.lastLine(id, e.Position)
		if a, exists := b.Account(id); exists && r.Outcome == books.Applied && before.Position != e.Position {
			k.lines[id] = append(k.lines[id], Line{e, Money{a.Balance - before.After.Balance, a.Held - before.After.Held}, Money{a.Balance, a.Held}})
			unguarded := *r
			unguarded.Conditions = nil
			if r.Kind == books.Assign || !slices.Contains(unguarded.Named(), id) {
				k.newLines[id] = append(k.newLines[id], e.Position)
			}
		}
	}
}

// sameLines compares the lines of a statement or of activity. The earlier build leaves out assignments, and transactions that only
// test the account. So a call may lack those lines if a replica ran that build meanwhile, since any replica may have given a page.
func (k *checker) sameLines(c *Call, want []Line) bool {
	got := c.Past.Lines
	if slices.ContainsFunc(k.EarlierBuild, func(s Spell) bool { return s.From <= c.End && c.Start <= s.Until }) {
		want = slices.DeleteFunc(slices.Clone(want), func(l Line) bool {
			return slices.Contains(k.newLines[idOf(c.Op.ID)], l.Position) && !slices.Contains(got, l)
		})
	}
	return slices.Equal(got, want)
}

func (k *checker) linesThrough(account books.ID, position uint64) []Line {
	lines := k.lines[account]
	return lines[:sort.Search(len(lines), func(i int) bool { return lines[i].Position > position })]
}

// lastLine returns an account's last line through a position, or nothing.
func (k *checker) lastLine(account books.ID, position uint64) Line {
	if lines := k.linesThrough(account, position); len(lines) > 0 {
		return lines[len(lines)-1]
	}
	return Line{}
}

// endsAt reports whether a position can be the last through a point, in the log as a call saw it.
func (k *checker) endsAt(c *Call, position uint64, p Point) bool {
	if p.Position != 0 {
		return position == p.Position
	}
	time := cmp.Or(p.Time, math.MaxInt64)
	next := sort.Search(len(k.log), func(i int) bool { return k.log[i].Position > position })
	tooLate := next > 0 && k.log[next-1].Time > time
	tooEarly := next < len(k.log) && k.log[next].Time <= time && k.log[next].Position <= k.known(c.Start)
	return !tooLate && !tooEarly
}

// checkPast needs the lines that checkPayments has made.
func (k *checker) checkPast() {
	for i := range k.Calls {
		c := &k.Calls[i]
		if k.Archived && (c.Oldest > 0 || c.Kind == lookup && c.expired()) {
			k.failAt(c.End, "archive", "%+v was told that history is gone, although all of it is archived", *c)
		}
		switch {
		case c.Past == nil:
		case c.Answer == answered:
			k.checkAnswerAboutThePast(c)
		case c.Error == pb.Reason_REASON_EXPIRED.String():
			k.tested["questions about expired history"]++
			k.checkGone(c)
		case c.Error == pb.Reason_REASON_INVALID.String(),
			c.Error == pb.Reason_REASON_NOT_FOUND.String() && k.lastLine(idOf(c.Op.ID), k.known(c.Start)).Position != 0:
			k.failAt(c.End, c.Kind, "%+v was refused for good: %+v", *c, *c.Past)
		}
	}
}

func (k *checker) checkGone(c *Call) {
	expired := k.checkExpiry(c.Via, c.Oldest, c.End)
	start := c.Past.Start
	if c.Kind != statement {
		start = c.Past.End
	}
	if start.Position >= c.Oldest || expired < len(k.log) && start.Time >= k.log[expired].Time {
		k.failAt(c.End, c.Kind, "%+v was told that %+v has expired", *c, start)
	}
}

func (k *checker) checkAnswerAboutThePast(c *Call) {
	k.tested[c.Kind]++
	got, account := c.Past, idOf(c.Op.ID)
	last := k.lastLine(account, c.Position)
	right := k.endsAt(c, c.Position, got.End) && got.Closing == last.After
	lines := k.linesThrough(account, c.Position)
	lines = lines[min(len(k.linesThrough(account, got.From-1)), len(lines)):]
	switch c.Kind {
	case pastBalance:
		right = right && c.Found == (last.Position != 0)
	case activity:
		newestFirst := slices.Clone(lines)
		slices.Reverse(newestFirst)
		right = right && k.sameLines(c, newestFirst)
	default:
		starts := got.Start == Point{} || got.From == got.Start.Position || got.Start.Time != 0 && k.endsAt(c, got.From-1, Point{Time: got.Start.Time - 1})
		right = right && starts && got.Opening == k.lastLine(account, got.From-1).After && k.sameLines(c, lines)
		k.tested["lines of statements"] += len(lines)
		if len(lines) > 0 && k.Retention > 0 && c.Start-k.writtenAt(lines[0].Entry) > 2*k.Retention {
			k.tested["statements from twice retain_age ago"]++
		}
	}
	if !right {
		k.failAt(c.End, c.Kind, "%+v differs from the log: %+v", *c, *got)
	}
	if got.AtEnd && c.Position < k.known(c.Start) {
		k.failAt(c.Start, "stale-read", "%+v claims the end of the log, and began when position %d was known", *c, k.known(c.Start))
	}
}
