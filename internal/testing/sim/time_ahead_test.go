package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestReceiptsHaveTheRightTimeOnceAllClocksAreCorrected(t *testing.T) {
	knownbug.Open(t, "protocol-time-stands-still-after-clocks-were-ahead")
	s := &script{t: t}
	s.playLines("cluster 3", "skew all 864000", "wait 1", "write x at 0", "skew all -864000", "wait 100", "write y at 0", "expect committed y")
	if ahead := time.Unix(0, s.writes["y"].receipts[0].Time).Sub(epoch) - s.now; ahead > time.Second {
		t.Errorf("the receipt's time is %v ahead", ahead)
	}
}
