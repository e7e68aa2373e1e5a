package status

import (
	"strings"
	"testing"
	"time"
)

func TestStatusWarnsOfAShortageAWeekAhead(t *testing.T) {
	const day = 24 * time.Hour
	for want, outlook := range map[string]Outlook{
		"": {Memory: Shortage{true, 8 * day, 1 << 30}},
		"History will, within 5 days, outgrow the id index's memory on replicas 1 and 3, and writes slow down beyond that. Raise index_memory to 16GiB,": {
			Memory: Shortage{true, 5 * day, 15<<30 + 1},
		},
		"The store of kept receipts will, within 80 days, outgrow the disk of replicas 1 and 3,": {
			Kept: KeptOutlook{Disk: Shortage{Expected: true, In: 80 * day}},
		},
		"History has outgrown the id index's memory":                                     {Memory: Shortage{Expected: true}},
		"History will, within 30 h, outgrow the disk of replicas 1 and 3. Limit history": {Disk: Shortage{true, 30 * time.Hour, 0}},
	} {
		reports := cluster("PFFFF")
		reports[1].Outlook, reports[3].Outlook = outlook, outlook
		if got := strings.Join(Assess(reports...).Advice, "\n"); !strings.HasPrefix(got, want) || want == "" && got != "" {
			t.Errorf("%+v: the advice is %q", outlook, got)
		}
	}
}
