package status

import (
	"strings"
	"testing"
	"time"
)

func TestAdviceOnAColdStart(t *testing.T) {
	left := 41600 * time.Millisecond
	for _, c := range []struct {
		trusts []Trust
		left   *time.Duration
		want   string
	}{
		{[]Trust{Vouched, Vouched, Vouched}, &left, "The cluster will resume without replicas 3 and 4 in 42s."},
		{[]Trust{Vouched, Unvouched, Vouched}, nil, "To go on without replicas 3 and 4, see the plan that `ledgerlog resume --without 3,4` prints."},
		{[]Trust{Vouched, NoHistory, Vouched}, nil, ""},
		{[]Trust{Vouched, GoneBack, Vouched}, nil, "The data of replica 1 is older than its watermark"},
	} {
		o := Overview{Quorum: 3, Awaiting: []int{3, 4}}
		for slot, trust := range c.trusts {
			o.Members = append(o.Members, Member{Slot: slot, Trust: trust})
		}
		o.adviseOnColdStart(&Replica{ColdStart: ColdStart{WaitLeft: c.left}})
		if got := strings.Join(o.Advice, "\n"); !strings.HasPrefix(got, c.want) || len(o.Advice) != min(len(c.want), 1) {
			t.Errorf("%v: got %q, want %q", c.trusts, got, c.want)
		}
	}
}

func TestAStandbysDiskIsNoReasonToAdviseAResume(t *testing.T) {
	o := Overview{Quorum: 3, Awaiting: []int{2, 3, 4}}
	o.Members = []Member{{Slot: 0, Trust: Vouched}, {Slot: 1, Trust: Vouched}, {Slot: 5, Trust: Vouched, Standby: true}}
	o.adviseOnColdStart(&Replica{})
	if len(o.Advice) > 0 {
		t.Errorf("got %q", o.Advice)
	}
}
