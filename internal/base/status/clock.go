package status

import (
	"fmt"
	"strings"
	"time"
)

// MaxClockSkew is the largest clock error that is not reported to the operator.
const MaxClockSkew = time.Second

// LogTime describes the log's two measures of time: the dates of its entries, and its age.
type LogTime struct {
	// Lead is how far the last entry's date is ahead of the cluster time. It is large only after
	// a majority of the clocks were ahead at the same time, and were then corrected.
	Lead time.Duration `json:"lead_ns"`
	// Age is how long the log had been in service at the last executed entry. Retention is
	// measured by it.
	Age time.Duration `json:"age_ns"`
}

// ClocksUndecided reports whether the clocks disagree, and too few agree to show which are wrong.
//
// Beside a bare quorum, the cluster time may follow the slowest clock. So it shows a clock to be wrong only if a quorum of clocks agree with it.
func (r *Replica) ClocksUndecided() bool {
	skewed, agreeing := false, 0
	for _, peer := range r.Peers {
		switch {
		case peer.ClockSkew == nil:
		case peer.ClockSkew.Abs() > MaxClockSkew:
			skewed = true
		case !peer.Standby:
			agreeing++
		}
	}
	return skewed && agreeing < r.Quorum
}

// adviseOnClocks records each member's clock skew, and adds advice about any clock that is wrong.
func (o *Overview) adviseOnClocks(witness *Replica) {
	var skewed []string
	for slot, peer := range witness.Peers {
		o.Members[slot].ClockSkew = peer.ClockSkew
		if skew := peer.ClockSkew; skew != nil && skew.Abs() > MaxClockSkew {
			skewed = append(skewed, fmt.Sprintf("replica %d is %s the cluster's time", slot, describeSkew(*skew)))
		}
	}
	if witness.ClocksUndecided() {
		o.advise("The clocks disagree, and too few agree to show which are right: %s. Check the time service of every replica. "+
			"If the clocks were right to step ahead, restart the replicas in turn.", strings.Join(skewed, "; "))
	} else {
		for _, clock := range skewed {
			o.advise("The clock of %s: check its time service.", clock)
		}
	}
	if lead := witness.LogTime.Lead; lead > MaxClockSkew {
		o.advise("The log's time is %s the clocks. New receipts bear that time until the clocks reach it; retention is not affected.", describeSkew(lead))
	}
}

func describeSkew(skew time.Duration) string {
	amount := skew.Abs().Round(100 * time.Millisecond)
	if skew < 0 {
		return fmt.Sprint(amount, " behind")
	}
	return fmt.Sprint(amount, " ahead of")
}
