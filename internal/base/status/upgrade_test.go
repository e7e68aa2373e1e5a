package status

import (
	"strings"
	"testing"
)

func TestSafeToStop(t *testing.T) {
	same := func(*Replica) {}
	for _, c := range []struct {
		letters string
		change  func(*Replica)
		safe    string // a y for each slot that may be stopped
	}{
		{"PFF", same, "yyy"},
		{"PFR", same, "--y"},
		{"PFFFF", same, "yyyyy"},
		{"PFFFR", same, "----y"},
		{"PFF--", same, "-----"},
		{"EEEEE", same, "-----"},
		{"PFFFF", func(r *Replica) { r.Peers[2].Lag.Lagging = true }, "--y--"},
		{"PFFFF", func(r *Replica) { r.ChangePending = true }, "-----"},
		{"PFFFRF", func(r *Replica) { r.Peers[5].Standby, r.Quorum = true, 3 }, "----yy"},
	} {
		reports := cluster(c.letters)
		c.change(reports[0].Replica)
		o := Assess(reports...)
		for slot, m := range o.Members {
			if m.SafeToStop != (c.safe[slot] == 'y') || m.SafeToStop == (m.WhyNotStop != "") {
				t.Errorf("%s: slot %d is safe to stop: %t (%s), want %s", c.letters, slot, m.SafeToStop, m.WhyNotStop, c.safe)
			}
			if m.SafeToStop && m.dependable && o.Spare < min(2, o.Slots/2) {
				t.Errorf("%s: slot %d is safe to stop, but only %d more may fail", c.letters, slot, o.Spare)
			}
		}
	}
}

func TestNoReplicaIsSafeToStopBesideABuildThatIsTooOld(t *testing.T) {
	for newest, safe := range map[uint32]bool{OldestPeerVersion - 1: false, OldestPeerVersion: true} {
		reports := cluster("PFFFF")
		reports[3].Build = Build{Oldest: 1, Newest: newest}
		if m := Assess(reports...).Members[1]; m.SafeToStop != safe || strings.Contains(m.WhyNotStop, "replica 3, which is older") == safe {
			t.Errorf("beside a build for version %d, replica 1 is safe to stop: %t (%s)", newest, m.SafeToStop, m.WhyNotStop)
		}
	}
}

// A build from before cluster versions reports no quorum.
func TestAReportWithNoQuorumMakesNothingSafeToStop(t *testing.T) {
	reports := cluster("PFFFF")
	for _, report := range reports {
		report.Quorum = 0
	}
	o := Assess(reports...)
	for _, m := range o.Members {
		if m.SafeToStop || o.Spare != 0 {
			t.Errorf("slot %d is safe to stop: %t, and %d more may fail", m.Slot, m.SafeToStop, o.Spare)
		}
	}
}

func TestOnlyTheEndsOfABadLinkAreSafeToStop(t *testing.T) {
	for _, letters := range []string{"PFF", "PFFFF"} {
		reports := cluster(letters)
		reports[0].Peers[1].BadLinks = []int{2}
		for slot, m := range Assess(reports...).Members {
			if m.SafeToStop != (slot == 1 || slot == 2) {
				t.Errorf("%s: slot %d is safe to stop: %t (%s)", letters, slot, m.SafeToStop, m.WhyNotStop)
			}
		}
	}
}

func TestAdviceOnBuilds(t *testing.T) {
	for _, c := range []struct {
		version uint32
		newest  [3]uint32
		advice  string
	}{
		{1, [3]uint32{1, 1, 1}, ""},
		{1, [3]uint32{2, 1, 2}, ""},
		{1, [3]uint32{2, 2, 2}, "Every replica supports cluster version 2"},
		{2, [3]uint32{2, 2, 2}, ""},
		{2, [3]uint32{2, 1, 2}, "supports cluster version 2 on replica 1"},
	} {
		reports := cluster("PFF")
		for slot, r := range reports {
			r.LogVersion, r.Build = c.version, Build{Oldest: 1, Newest: c.newest[slot]}
		}
		advice := strings.Join(Assess(reports...).Advice, " ")
		if strings.Contains(advice, "cluster version") != (c.advice != "") || !strings.Contains(advice, c.advice) {
			t.Errorf("version %d, builds %v: the advice is %q, want %q", c.version, c.newest, advice, c.advice)
		}
	}
}
