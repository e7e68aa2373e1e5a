package front

import (
	"testing"
	"time"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestTheRefusalOfAHurriedCallLimitsNoCallThatHasMuchLonger(t *testing.T) {
	var a admission
	a.init(maxWriteBytes, leastWriteBytes)
	const now = time.Hour
	admit := func(timeout time.Duration) (*ticket, *pb.Failure) {
		k := &ticket{items: 1, units: 1, began: now, timeout: timeout}
		return k, a.admit(k, now)
	}
	admit(time.Second) // stays under way
	refused, _ := admit(5 * time.Millisecond)
	a.settle(refused, &outcome{failure: overLimit, fromReplica: true}, now)
	if _, refusal := admit(5 * time.Millisecond); refusal == nil {
		t.Error("another call with 5 ms was admitted")
	}
	if _, refusal := admit(850 * time.Millisecond); refusal != nil {
		t.Errorf("a call with 850 ms got %v", refusal)
	}
}
