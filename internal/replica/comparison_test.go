package replica

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestComparison(t *testing.T) {
	right, wrong, later := Mark{32, 1}, Mark{32, 2}, Mark{64, 3}
	for _, test := range []struct {
		name      string
		own       []Mark
		peers     []Marks
		standing  standing
		confirmed Mark
	}{
		{"alone, nothing is confirmed", []Mark{right}, nil, unchallenged, Mark{}},
		{"one peer confirms", []Mark{right}, []Marks{{Latest: right}}, unchallenged, right},
		{"a slower peer confirms an earlier mark", []Mark{right, later}, []Marks{{Latest: right}}, unchallenged, right},
		{"one against one is a dispute", []Mark{right}, []Marks{{Latest: wrong}}, disputed, Mark{}},
		{"a third replica ends it", []Mark{right}, []Marks{{Latest: wrong}, {Latest: right}}, unchallenged, right},
		{"two that are differently wrong outvote nobody", []Mark{right}, []Marks{{Latest: wrong}, {Latest: Mark{32, 9}}}, disputed, Mark{}},
		{"a confirmed mark outvotes", []Mark{wrong}, []Marks{{Latest: later, Confirmed: right}}, outvoted, Mark{}},
		{
			"no number of peers outvotes a confirmed state",
			[]Mark{right},
			[]Marks{{Latest: right}, {wrong, wrong}, {wrong, wrong}, {wrong, wrong}},
			split, right,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			var c comparison
			c.add(test.own...)
			for slot, marks := range test.peers {
				c.peers[slot].waiting = marks
			}
			c.compare()
			if c.standing() != test.standing || c.confirmed != test.confirmed {
				t.Errorf("standing %d with %v confirmed, want %d with %v", c.standing(), c.confirmed, test.standing, test.confirmed)
			}
		})
	}
}

func TestReplicaThatIsAlwaysBehindStillCompares(t *testing.T) {
	var c comparison
	for i := range vsr.Index(10) {
		c.hear(1, Marks{Latest: Mark{i + 3, 7}})
		c.add(Mark{i + 1, 7})
		c.compare()
	}
	if c.confirmed.Index < 7 {
		t.Errorf("only %v is confirmed", c.confirmed)
	}
}
