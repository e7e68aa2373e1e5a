package health

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

func TestComparison(t *testing.T) {
	right, wrong, later := HashSample{Index: 32, Hash: 1}, HashSample{Index: 32, Hash: 2}, HashSample{Index: 64, Hash: 3}
	ofLaterEra := HashSample{Index: 32, Hash: 4, Branch: 7}
	for _, test := range []struct {
		name      string
		own       []HashSample
		peers     []HashSamples
		want      Agreement
		confirmed HashSample
	}{
		{"alone, nothing is confirmed", []HashSample{right}, nil, Unchallenged, HashSample{}},
		{"one peer confirms", []HashSample{right}, []HashSamples{{Latest: right}}, Unchallenged, right},
		{"a slower peer confirms an earlier sample", []HashSample{right, later}, []HashSamples{{Latest: right}}, Unchallenged, right},
		{"one against one is a dispute", []HashSample{right}, []HashSamples{{Latest: wrong}}, Disputed, HashSample{}},
		{"a third replica ends it", []HashSample{right}, []HashSamples{{Latest: wrong}, {Latest: right}}, Unchallenged, right},
		{"two that are differently wrong outvote nobody", []HashSample{right}, []HashSamples{{Latest: wrong}, {Latest: HashSample{Index: 32, Hash: 9}}}, Disputed, HashSample{}},
		{"a confirmed sample outvotes", []HashSample{wrong}, []HashSamples{{Latest: later, Confirmed: right}}, Outvoted, HashSample{}},
		{"another branch outvotes nobody", []HashSample{ofLaterEra}, []HashSamples{{right, right}}, Unchallenged, HashSample{}},
		{
			"no number of peers outvotes a confirmed state",
			[]HashSample{right},
			[]HashSamples{{Latest: right}, {wrong, wrong}, {wrong, wrong}, {wrong, wrong}},
			Split, right,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			var c Comparison
			c.Add(test.own...)
			for slot, samples := range test.peers {
				c.peers[slot].waiting = samples
			}
			c.Compare()
			if c.Agreement() != test.want || c.confirmed != test.confirmed {
				t.Errorf("agreement %d with %v confirmed, want %d with %v", c.Agreement(), c.confirmed, test.want, test.confirmed)
			}
		})
	}
}

func TestReplicaThatIsAlwaysBehindStillCompares(t *testing.T) {
	var c Comparison
	for i := range vsr.Index(10) {
		c.Receive(1, HashSamples{Latest: HashSample{Index: i + 3, Hash: 7}})
		c.Add(HashSample{Index: i + 1, Hash: 7})
		c.Compare()
	}
	if c.confirmed.Index < 7 {
		t.Errorf("only %v is confirmed", c.confirmed)
	}
}

func TestALaggingPeerHasItsSamplesConfirmed(t *testing.T) {
	old, wrong, latest := HashSample{Index: 32, Hash: 1}, HashSample{Index: 32, Hash: 2}, HashSample{Index: 64, Hash: 3}
	var ahead, behind, diverged Comparison
	ahead.Add(old)
	ahead.AddConfirmed(latest)
	behind.Add(old)
	diverged.Add(wrong)
	for _, c := range []*Comparison{&behind, &diverged} {
		c.ReceiveAnswer(ahead.Answer(c.Samples()))
	}
	if behind.Confirmed() != old || diverged.Confirmed() != (HashSample{}) {
		t.Errorf("the sound replica has confirmed %v, and the diverged replica %v", behind.Confirmed(), diverged.Confirmed())
	}
	if again := ahead.Answer(behind.Samples()); again != (HashSample{}) {
		t.Errorf("a confirmed sample is answered with %v", again)
	}
}
