package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// cluster returns the reports of five replicas in sites of two, two and one, with
// a letter for each: Primary, Follower, Electing, Recovering, or - for none.
func cluster(letters string) []Report {
	roles := map[rune]Role{'P': Primary, 'F': Follower, 'E': Electing, 'R': Recovering}
	var peers []Peer
	for slot, letter := range letters {
		site := []string{"east", "west", "north"}[slot/2]
		peers = append(peers, Peer{Slot: slot, Site: site, Reachable: letter != '-', Role: roles[letter], Position: uint64(100 - slot)})
	}
	var reports []Report
	for _, p := range peers {
		report := Report{Address: fmt.Sprint("host", p.Slot)}
		if p.Reachable {
			report.Replica = &Replica{
				Cluster: "test", LogID: "log", Slot: p.Slot, Role: p.Role, Position: p.Position, History: true,
				Ready: p.Role == Primary || p.Role == Follower, Primary: strings.IndexByte(letters, 'P'), Peers: slices.Clone(peers), Quorum: len(peers)/2 + 1,
			}
		} else {
			report.Error = report.Address + ": refused"
		}
		reports = append(reports, report)
	}
	return reports
}

func TestAReplicaThatIsReadyWithoutAPrimaryDoesNotMakeTheClusterAvailable(t *testing.T) {
	reports := cluster("EEEEE")
	reports[2].Ready = true
	if o := Assess(reports...); o.Available {
		t.Errorf("got %+v", o)
	}
}

// Replicas 0 and 1 are held up, and still report that 0 leads view 1. Those in view 2 have no primary.
func TestADesertedViewDoesNotMakeTheClusterAvailable(t *testing.T) {
	for _, c := range []struct {
		name      string
		change    func(last *Replica, stale []Report)
		available bool
	}{
		{"three of five have left", func(*Replica, []Report) {}, false},
		{"only two have left", func(last *Replica, _ []Report) { last.View, last.Role, last.Primary = 1, Follower, 0 }, true},
		{"the third has lost the primary of the same view", func(last *Replica, _ []Report) { last.View = 1 }, false},
		{"the third is in an earlier view", func(last *Replica, _ []Report) { last.View = 0 }, true},
		{"the third has another log", func(last *Replica, _ []Report) { last.LogID = "other" }, true},
		{"the third has no vote", func(last *Replica, _ []Report) { last.Role = Recovering }, true},
		{"one replica has answered twice", func(last *Replica, _ []Report) { last.Slot = 3 }, true},
		{"the later view has a primary", func(last *Replica, _ []Report) { last.Role, last.Ready, last.Primary = Primary, true, 4 }, true},
		{"a standby makes no quorum", func(_ *Replica, stale []Report) {
			for _, r := range stale {
				r.Peers = append(r.Peers, Peer{Slot: 5, Standby: true})
			}
		}, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			reports := append(cluster("PFFFF")[:2], cluster("--EEE")[2:]...)
			for slot, view := range []uint64{1, 1, 2, 2, 2} {
				reports[slot].Replica.View = view
			}
			c.change(reports[4].Replica, reports[:2])
			if o := Assess(reports...); o.Available != c.available {
				t.Errorf("got %+v", o)
			}
		})
	}
}

// The followers are held up, and still report that 0 leads. No election has begun, so all are in one view.
func TestFollowersThatHaveNotNoticedTheLossOfTheirPrimaryDoNotMakeTheClusterAvailable(t *testing.T) {
	for letters, available := range map[string]bool{"EFEEE": false, "-FEEE": false, "EFFFF": false, "PFEEE": false, "PFFEE": true, "-FFEE": true} {
		for _, followersHead := range []uint64{0, 2} { // the longest log decides among reports that are otherwise equal
			reports, stale := cluster(letters), cluster("PFFFF")
			for slot, letter := range letters {
				switch letter {
				case 'P', 'F':
					reports[slot] = stale[slot]
					reports[slot].Head = followersHead
				case 'E':
					reports[slot].Head, reports[slot].Primary = 1, -1
				}
			}
			if o := Assess(reports...); o.Available != available {
				t.Errorf("%s, with the followers' head at %d: available is %v", letters, followersHead, o.Available)
			}
		}
	}
}

func TestAssess(t *testing.T) {
	same := func(r []Report) []Report { return r }
	for _, c := range []struct {
		name, letters string
		change        func([]Report) []Report
		voters, spare int
		advice        string
	}{
		{"healthy", "PFFFF", same, 5, 2, ""},
		{"one report is enough", "PFFFF", func(r []Report) []Report { return r[3:4] }, 5, 2, ""},
		{"a rebuilder is not counted", "PFRFF", same, 4, 1, "Losing site east would"},
		{"a rebuilder speaks for the rest", "PFRFF", func(r []Report) []Report { return r[2:3] }, 4, 1, "Losing site east would"},
		{"only one replica has a site", "PFFFF", func(r []Report) []Report {
			for slot := range 4 {
				r[0].Site, r[0].Peers[slot].Site = "", ""
			}
			return r[:1]
		}, 5, 2, "Only some replicas name their site"},
		{"two are down", "PF--F", same, 3, 0, "No word from replicas 2 and 3"},
		{"a voter hears no primary", "PFFFE", same, 4, 1, "out of touch with replica 4"},
		{"that may be a revocation", "PFFFE", same, 4, 1, "their logs for a revoked or expired certificate"},
		{"the primary hears no voter", "PFFFF", func(r []Report) []Report {
			r[0].Peers[1].Reachable = false
			return r
		}, 4, 1, "out of touch with replica 1"},
		{"only the operator is cut off", "PFFFF", func(r []Report) []Report {
			r[4] = Report{Address: "host4", Error: "timed out"}
			return r
		}, 5, 2, ""},
		{"a replica of another cluster is not counted", "PFFFF", func(r []Report) []Report {
			r[0].Peers[4].Reachable, r[4].LogID = false, "other"
			return r
		}, 4, 1, "host4 belongs to cluster test with log other"},
		{"a removed replica is not taken for another cluster's", "PFFFF", func(r []Report) []Report {
			removed := *r[4].Replica
			removed.Slot = 5
			return append(r, Report{Address: "host5", Replica: &removed})
		}, 5, 2, "host5 is replica 5, which has been removed"},
		{"a peer's copy falls behind", "PFRFF", func(r []Report) []Report {
			r[0].Peers[2].Rebuild = &Rebuild{Phase: Segments, FallingBehind: true}
			return r[:1]
		}, 4, 1, "Replica 2 copies more slowly"},
		{"a voter that lags is no spare", "PFFFF", func(r []Report) []Report {
			r[0].Peers[3].Lag = Lag{CatchUp: time.Minute, Lagging: true, Bottleneck: DiskBottleneck}
			return r
		}, 5, 1, "if a quorum needed replica 3"},
		{"a voter with a thin link is no spare", "PFFFF", func(r []Report) []Report {
			r[0].Peers[3].Lag.Thin = true
			return r
		}, 5, 1, "if a quorum needed replica 3"},
		{"one link between followers is bad", "PFFFF", func(r []Report) []Report {
			r[0].Peers[4].BadLinks = []int{2}
			return r[:1]
		}, 5, 1, "Replica 2 could not form a quorum with replica 4"},
		{"only a replica's own report shows its bad links", "PFFFF", func(r []Report) []Report {
			r[4].Peers[4].BadLinks = []int{2, 3}
			return r
		}, 5, 1, "Losing site east would"},
		{"only the primary reaches a quorum", "PFFFF", func(r []Report) []Report {
			r[0].Peers[1].BadLinks, r[0].Peers[4].BadLinks = []int{2, 3}, []int{2, 3}
			return r
		}, 5, 0, "Stop no other replica"},
		{"a bad link to a replica that is down is no news", "PFFF-", func(r []Report) []Report {
			r[0].Peers[1].BadLinks = []int{4}
			return r
		}, 4, 1, "No word from replica 4"},
		{"the spare slows writes", "PFFFF", func(r []Report) []Report {
			r[0].Credit = Credit{BytesPerSecond: 1 << 20, Slot: 2}
			return r
		}, 5, 2, "to the pace of replica 2"},
		{"stalled", "EE---", func(r []Report) []Report {
			r[0].Notice = "start them"
			return r
		}, 2, 0, "Start them."},
		{"nobody answers", "-----", same, 0, 0, "host3: refused"},
	} {
		o := Assess(c.change(cluster(c.letters))...)
		advice := strings.Join(o.Advice, "\n")
		if o.Voters != c.voters || o.Spare != c.spare || o.Available != strings.Contains(c.letters, "P") ||
			!strings.Contains(advice, c.advice) || c.advice == "" && advice != "" {
			t.Errorf("%s: available %v, %d voters, %d spare, advice %q", c.name, o.Available, o.Voters, o.Spare, advice)
		}
	}
}

func TestASilentAddressKeepsItsSlotAndSite(t *testing.T) {
	members := Assess(cluster("PF-FF")...).Members
	if want := (Member{Slot: 2, Site: "west", Address: "host2", Role: Unreachable, Remark: "refused", SafeToStop: true}); members[2] != want || members[4].Lag != 4 {
		t.Errorf("got %+v", members)
	}
}

func TestABucketIncludesItsBound(t *testing.T) {
	var h Histogram
	h.Observe(LatencyBounds[0], 1)
	h.Observe(LatencyBounds[0]+1, 2)
	h.Observe(time.Hour, 4)
	if h.Counts[0] != 1 || h.Counts[1] != 2 || h.Counts[len(LatencyBounds)] != 4 || int(h.Seconds) != 4*3600 {
		t.Errorf("got %+v", h)
	}
}

func BenchmarkObserve(b *testing.B) {
	var h Histogram
	for i := 0; b.Loop(); i++ {
		h.Observe(time.Duration(i%16384)*time.Microsecond, 50)
	}
}

// Replica 0 has been salvaged, and replica 1 was started on its old directory by mistake.
func TestASalvagedLogIsShownAndNotItsPredecessor(t *testing.T) {
	reports := cluster("RR---")
	salvaged := reports[0].Replica
	salvaged.LogID, salvaged.History, salvaged.Predecessor = "new", false, &Predecessor{LogID: "log"}
	if o := Assess(reports...); o.LogID != "new" || !strings.Contains(strings.Join(o.Advice, " "), "host1 belongs to cluster test with log log,") {
		t.Errorf("status shows log %q, with the advice %q", o.LogID, o.Advice)
	}

	// If the old log runs after all, the operator must learn of that.
	reports = cluster("RPFF-")
	reports[0].Replica = salvaged
	if o := Assess(reports...); o.LogID != "log" || !o.Available {
		t.Errorf("status shows log %q, with the advice %q", o.LogID, o.Advice)
	}
}

func TestAFollowerThatHasYetToLearnOfItsLostSeatIsNotCounted(t *testing.T) {
	reports := cluster("PFFFF")
	for _, report := range reports {
		report.Roster = []string{"a", "b", "c", "d", ""}
	}
	reports[4].Roster[4] = "e"
	if o := Assess(reports...); o.Voters != 4 || o.Spare != 1 || o.Members[4].Counts {
		t.Errorf("%d vote, and %d more may fail", o.Voters, o.Spare)
	}
}

func TestAFollowerWhoseExecutionIsUnprovenIsNoSpare(t *testing.T) {
	reports := cluster("PFFFF")
	for _, report := range reports {
		report.Peers[4].Unproven.Execution = true
	}
	if o := Assess(reports...); o.Spare != 1 || o.UnprovenSpare != 1 {
		t.Errorf("%d more may fail, and %d are unproven", o.Spare, o.UnprovenSpare)
	}
}
