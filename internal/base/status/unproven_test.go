package status

import (
	"strings"
	"testing"
)

func TestWhatIsUnprovenIsNotCountedAndIsExplained(t *testing.T) {
	for reason, unproven := range map[string]Unproven{
		"link to replica 3 carries full packets":    {Links: []int{3}},
		"link to replica 3 would carry the backlog": {Backlogs: []int{3}},
		"executes fast enough":                      {Execution: true},
	} {
		reports := cluster("PFFFF")
		own := &reports[2].Peers[2]
		own.Unproven, own.BadLinks = unproven, append(unproven.Links, unproven.Backlogs...)
		reports[0].Peers[own.Slot] = *own // the witness has heard the same
		o := Assess(reports...)
		advice := strings.Join(o.Advice, " ")
		if o.Spare != 1 || o.UnprovenSpare != 1 || o.Members[1].SafeToStop || !o.Members[2].SafeToStop {
			t.Errorf("%s: %d spare and %d unproven, of %+v", reason, o.Spare, o.UnprovenSpare, o.Members)
		}
		for _, text := range []string{advice, o.Members[2].Remark, o.Members[1].WhyNotStop} {
			if !strings.Contains(text, "unproven") || !strings.Contains(text, reason) || strings.Contains(text, "is down") {
				t.Errorf("%s: status says %q", reason, text)
			}
		}
	}
}
