package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
)

// Such a build sends a request back whole, and as the primary answers a numbered load with its time of arrival.
func TestATrialPassesAmongBuildsForVersion4(t *testing.T) {
	for name, role := range map[string]status.Role{"all vote": status.Follower, "bare quorum": status.Recovering} {
		b := newBench(false)
		b.peers[1].Progress.Request = TrialRequest{Number: 1, BytesPerSecond: 1e6, LinksAreFull: true}
		b.peers[2].Role = role
		b.run(time.Second, func() {
			for _, send := range b.probes {
				if send.Kind == ProbeRequest {
					b.OnProbe(b.now, send.To, Probe{Trial: send.Trial, Kind: ProbeReply, Bytes: send.Bytes})
				} else if send.To == b.state.Primary {
					b.OnProbe(b.now, send.To, Probe{Trial: send.Trial, Kind: ProbeReply, Arrived: b.now - ms})
				}
			}
			b.probes = nil
		})
		if !b.Report(1).Result.Passed {
			t.Errorf("%s: the trial has not passed", name)
		}
	}
}

func TestTheTrialOfABuildForVersion4GetsItsAnswers(t *testing.T) {
	b := newBench(true)
	b.run(time.Second, func() {})
	if reply, send := b.OnProbe(b.now, 1, Probe{Trial: 7, Bytes: 2000}); !send || reply != (Probe{Trial: 7, Kind: ProbeReply, Bytes: 2000}) {
		t.Errorf("a request gets %+v", reply)
	}
	if reply, send := b.OnProbe(b.now, 1, Probe{Trial: 7, Kind: ProbeLoad, Bytes: 2000}); !send || reply.Trial != 7 || reply.Arrived == 0 {
		t.Errorf("a load gets %+v", reply)
	}
}
