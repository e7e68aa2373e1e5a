package rebuild

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
)

func TestOnlyAQuorumOfMembersReleasesSegments(t *testing.T) {
	old := vsr.Membership{Members: vsr.SetOf(0, 1, 2), Standbys: vsr.SetOf(3, 4)}
	joint := vsr.Membership{Members: vsr.FirstSlots(5), Outgoing: old.Members}
	grown := vsr.Membership{Members: vsr.FirstSlots(5)}
	for name, test := range map[string]struct {
		latest  vsr.Membership // as slot 4 reports it, whose log is the longest; the others report the old one
		holders vsr.SlotSet
		want    bool
	}{
		"two of three members":            {old, vsr.SetOf(1, 2), true},
		"one member and two standbys":     {old, vsr.SetOf(1, 3, 4), false},
		"the new members alone":           {joint, vsr.SetOf(1, 3, 4), false},
		"the old members alone":           {joint, vsr.SetOf(1, 2), false},
		"both":                            {joint, vsr.SetOf(1, 2, 3), true},
		"members that are out of date":    {grown, vsr.SetOf(1, 2), false},
		"three of five, after the change": {grown, vsr.SetOf(1, 3, 4), true},
	} {
		const now, checkpoint = time.Second, 100
		peers := newPeerSet(Config{Sites: make([]string, 5), Timeout: time.Second}, rate.NewScheduler(rate.Limits{}, time.Second))
		for _, p := range peers.all {
			m := inventory{Last: checkpoint + vsr.Index(p.slot), Membership: old, Report: rate.Report{Sent: now}}
			if p.slot == 4 {
				m.Membership = test.latest
			}
			if test.holders.Has(p.slot) {
				m.Checkpoint.Base.Index = checkpoint
			}
			peers.onInventory(now, p, m)
		}
		if got := peers.quorumHasCheckpoint(now, checkpoint); got != test.want {
			t.Errorf("%s: a quorum has the checkpoint is %t, want %t", name, got, test.want)
		}
	}
}
