package replica

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// A backlog is known only as a time to catch up. At the wrong follower's pace it would have the wrong size,
// and status would rely on a link that cannot carry it.
func TestABacklogIsSizedAtThePaceOfTheFollowerThatIsBehind(t *testing.T) {
	const own, peer, backlog = 1, 2, 500 * ms
	c := newCluster(t, evenDistances)
	f := &c.machines[own].replica.flowControl
	for range 300 {
		c.primary().write(func(time.Duration) {})
		c.runFor(10 * ms)
	}
	peerPace := f.meter.Lag(f.now, peer).BytesPerSecond / 10 // so far, both have kept up with the log
	f.meter = flow.NewLagMeter(vsr.MaxSlots)
	for ago := 3 * time.Second; ago >= 0; ago -= 100 * ms {
		f.meter.Observe(f.now-ago, peer, flow.Report{Bytes: int64(peerPace * (3 - ago.Seconds()))}, 0)
	}
	// The link carries a backlog only towards the follower that is behind.
	for behind, span := range map[vsr.Slot]time.Duration{own: flow.FirstWindowSpan, peer: backlog} {
		lags := &f.health.Peer(f.state.Primary).Replication.Lags
		*lags = [vsr.MaxSlots]status.Lag{}
		lags[behind].CatchUp = backlog
		if got, want := f.linkNeed(peer).BacklogBytes, span.Seconds()*peerPace; math.Abs(got-want) >= want/4 {
			t.Errorf("with replica %d behind, the backlog is %.0f bytes, want about %.0f", behind, got, want)
		}
	}
}
