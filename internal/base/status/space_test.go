package status

import (
	"strings"
	"testing"
)

func TestAFullDiskIsNotBlamedOnReceiptsThatDoNotExistYet(t *testing.T) {
	reports := cluster("PFF")
	reports[2].Disk.State, reports[2].Outlook.Kept = DiskLow, KeptOutlook{LastingShare: 1}
	if advice := strings.Join(Assess(reports...).Advice, " "); !strings.Contains(advice, "would leave receipts") {
		t.Errorf("no receipt is kept, and the advice is %q", advice)
	}
}
