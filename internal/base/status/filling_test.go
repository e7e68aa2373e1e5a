package status

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAdviceOnAFillingDiskIsAsUrgentAsTheForecast(t *testing.T) {
	for left, want := range map[time.Duration]string{30*time.Minute + time.Second: "31 min", 5 * time.Hour: "5 h", 50 * time.Hour: "3 days"} {
		o := Overview{Members: []Member{{Slot: 0, Disk: Disk{TimeUntilFull: 70 * time.Hour}}, {Slot: 1, Disk: Disk{TimeUntilFull: left}}}}
		o.adviseOnSpace()
		if advice := fmt.Sprint(o.Advice); !strings.Contains(advice, "as little as "+want+".") {
			t.Errorf("with %v left, the advice is %s", left, advice)
		}
	}
}
