package status

import (
	"strings"
	"testing"
	"time"
)

func TestAdviceOnAColdStart(t *testing.T) {
	const resume = "To go on without replicas 3 and 4, see the plan that `ledgerlog resume --without 3,4` prints."
	for _, c := range []struct {
		second ColdStart // the other two disks are vouched, and their logs are not the best
		want   string
	}{
		{ColdStart{Trust: Vouched, WaitLeft: new(41600 * time.Millisecond)}, "The cluster will resume without replicas 3 and 4 in 42s."},
		{ColdStart{Trust: Unvouched, ResumeWithout: []int{3, 4}}, resume},
		{ColdStart{Trust: Vouched}, ""},
		{ColdStart{Trust: NoHistory}, ""},
		{ColdStart{Trust: GoneBack}, "The data of replica 1 is older than its watermark"},
	} {
		o := Overview{Quorum: 3, Awaiting: []int{3, 4}}
		for slot, state := range []ColdStart{{Trust: Vouched}, c.second, {Trust: Vouched}} {
			o.Members = append(o.Members, Member{Slot: slot, Trust: state.Trust})
			o.Replicas = append(o.Replicas, Report{Replica: &Replica{Slot: slot, ColdStart: state}})
		}
		o.adviseOnColdStart()
		if got := strings.Join(o.Advice, "\n"); !strings.HasPrefix(got, c.want) || len(o.Advice) != min(len(c.want), 1) {
			t.Errorf("%+v: got %q, want %q", c.second, got, c.want)
		}
	}
}
