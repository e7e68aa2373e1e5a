package main

import (
	"slices"
	"testing"
	"time"
)

// twoElections adds steady commits, and two statuses that each fall in an election that is too short to interrupt those.
func twoElections(r *Record) {
	for i := range 100 {
		at := 20*second + time.Duration(i)*second/10
		r.Calls = append(r.Calls, Call{Kind: write, Answer: answered, Op: Op{ID: newID()}, Start: at, End: at})
	}
	r.Statuses = append(r.Statuses, Status{Start: 23 * second, End: 23 * second, Available: true})
	for i, primary := range []string{"process 1 is primary", "process 2 is primary"} {
		at := time.Duration(24+i) * second
		r.Statuses = append(r.Statuses, Status{Start: at, End: at, Exit: 1, Members: []Member{{Role: "electing"}}})
		r.Notes = append(r.Notes, Note{at + second/5, role, primary})
	}
}

func TestOnlyAnElectionOfItsOwnExcusesEachOfTwoStatuses(t *testing.T) {
	last := func(r *Record) int { return len(r.Notes) - 1 }
	for name, change := range map[string]func(*Record){
		"":                       func(*Record) {},
		"no election between":    func(r *Record) { r.Notes = slices.Delete(r.Notes, last(r)-1, last(r)) },
		"no election after":      func(r *Record) { r.Notes[last(r)].At += second },
		"the same primary":       func(r *Record) { r.Notes[last(r)].Text = r.Notes[last(r)-1].Text },
		"status shows no reason": func(r *Record) { r.Statuses[len(r.Statuses)-1].Members = nil },
	} {
		r := sound()
		twoElections(r)
		change(r)
		if found := check(r).violations["status"]; (len(found) == 0) != (name == "") {
			t.Errorf("%q: %v", name, found)
		}
	}
}
