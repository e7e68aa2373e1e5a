package status

import (
	"strings"
	"testing"
	"time"
)

func TestWrongClocksAreNamed(t *testing.T) {
	skews := []time.Duration{3 * time.Millisecond, -time.Hour, MaxClockSkew}
	witness := &Replica{Role: Primary, Ready: true, LogID: "log", LogTime: LogTime{Lead: 24 * time.Hour}}
	for slot := range skews {
		witness.Peers = append(witness.Peers, Peer{Slot: slot, Reachable: true, Role: Follower, ClockSkew: &skews[slot]})
	}
	o := Assess(Report{Replica: witness})
	advice := strings.Join(o.Advice, "\n")
	if strings.Count(advice, "The clock of") != 1 || !strings.Contains(advice, "replica 1 is 1h0m0s behind") ||
		!strings.Contains(advice, "The log's time is 24h0m0s ahead of") || *o.Members[0].ClockSkew != skews[0] {
		t.Errorf("got %+v, and the advice:\n%s", o.Members, advice)
	}
}
