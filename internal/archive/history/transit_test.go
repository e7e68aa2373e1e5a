package history

import (
	"errors"
	"testing"
)

func TestAFlippedBitInAStatementGivesNoPage(t *testing.T) {
	f := newFixture(t, 1, 0)
	for range 10 {
		f.grow()
	}
	// page makes a page, and calls flip before one of its steps, or after the last. It returns the number of steps.
	page := func(flipAt int, flip func(*Statement)) (steps int, err error) {
		anchor := f.anchor(f.machine.Past().Directory().ID(2))
		s := NewStatement(anchor, AtPosition(2), AtPosition(anchor.At-2), PageLimits{2, 1 << 20})
		for done := false; err == nil; steps++ {
			if steps == flipAt {
				flip(s)
			}
			if done {
				return steps, s.Verify()
			}
			done, err = s.Step(f.view())
		}
		return steps, err
	}
	steps, err := page(-1, nil)
	f.must(err)
	for name, flip := range map[string]func(*Statement){
		"start":           func(s *Statement) { s.from.position ^= 1 },
		"end":             func(s *Statement) { s.through.position ^= 1 },
		"anchor":          func(s *Statement) { s.anchor.Account.Balance ^= 1 },
		"first position":  func(s *Statement) { s.From ^= 1 },
		"last position":   func(s *Statement) { s.Through ^= 1 },
		"cursor":          func(s *Statement) { s.Next ^= 4 },
		"running balance": func(s *Statement) { s.Running.Balance ^= 1 },
		"later changes":   func(s *Statement) { s.after[balanceSum] ^= 1 },
	} {
		for at := range steps + 1 {
			if _, err := page(at, flip); !errors.Is(err, errCorrupt) {
				t.Fatalf("a flip in the %s after %d steps gave %v", name, at, err)
			}
		}
	}
	for _, flip := range []func(*Statement){
		func(s *Statement) { s.Lines[0].Change ^= 1 },
		func(s *Statement) { s.Lines[1].Op.ID[0] ^= 1 },
	} {
		if _, err := page(steps, flip); !errors.Is(err, errCorrupt) {
			t.Errorf("a flip in a line gave %v", err)
		}
	}
}

func TestAStepMayChangeNoResultOfAnEarlierPhase(t *testing.T) {
	for _, c := range []struct {
		changed Cursor
		setIn   phase
	}{{Cursor{From: 1}, locating}, {Cursor{Through: 1}, locating}, {Cursor{Closing: Balance{Held: 1}}, summing}, {Cursor{Next: 1}, listing}} {
		for p := range listing + 1 {
			if got := c.changed.keepsResultsBefore(p, &Cursor{}); got != (p <= c.setIn) {
				t.Errorf("in phase %d, the change to %+v is allowed: %t", p, c.changed, got)
			}
		}
	}
}
