package vsr

import (
	"math/rand/v2"
	"testing"
)

func TestOnlyTheSeatedProcessesMakeAQuorumOfIncumbents(t *testing.T) {
	committed := Roster{Members: FirstSlots(3), Version: generationsFrom, Seats: [MaxSlots]Incarnation{100, 200, 300}}
	answer := func(slot Slot, voter, now Incarnation, doubted SlotSet) peerReport {
		return peerReport{from: Sender{Slot: slot, Incarnation: now}, Report: Report{History: true, Tenure: Tenure{voter, doubted}}}
	}
	for name, c := range map[string]struct {
		second  peerReport
		pending []Incarnation // the seats of a roster that has not committed
		want    bool
	}{
		"it has answered one call":          {answer(1, 200, 201, 0), nil, true},
		"a failed call has seated it":       {answer(1, 200, 202, 0), []Incarnation{101, 201, 301}, true},
		"it doubts only the silent slot":    {answer(1, 200, 202, SetOf(2)), nil, true},
		"it has restarted":                  {answer(1, 0, 201, 0), nil, false},
		"another process has had its seat":  {answer(1, 150, 151, 0), nil, false},
		"a failed call has seated another":  {answer(1, 200, 202, 0), []Incarnation{101, 250, 301}, false},
		"its seat is being vacated":         {answer(1, 200, 201, 0), []Incarnation{100, 0, 300}, false},
		"a call has gone without the first": {answer(1, 200, 202, SetOf(0)), nil, false},
	} {
		r := New(Config{Rand: rand.New(rand.NewPCG(1, 2))}, Disk{Base: Base{Roster: committed}}, 0)
		if c.pending != nil {
			roster := committed
			copy(roster.Seats[:], c.pending)
			r.log.rosters = []*Entry{{Roster: &roster}}
		}
		if got := r.incumbentQuorums(&peerReports{answer(0, 100, 102, 0), c.second}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
