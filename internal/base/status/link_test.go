package status

import (
	"slices"
	"testing"
)

func TestAdviceNamesWhatLimitsALink(t *testing.T) {
	for link, want := range map[Link]string{
		{Peer: 1, Loss: 0.02, CongestionControl: "bbr"}:                             "",
		{Peer: 1, Loss: 0.02, CongestionControl: "cubic", LimitedBy: LimitedByLoss}: "Packet loss of 2% limits what replica 0 can send to replica 1: repair the link, and see that BBR is available on that host.",
		{Peer: 1, LimitedBy: LimitedByBuffers}:                                      "Socket buffers limit what replica 0 can send to replica 1: raise net.ipv4.tcp_wmem on that host.",
	} {
		r := &Replica{Peers: make([]Peer, 3), Links: []Link{link}}
		advice := Assess(Report{Replica: r}).Advice
		if want == "" && len(advice) > 0 || want != "" && !slices.Contains(advice, want) {
			t.Errorf("for %+v the advice is %q", link, advice)
		}
	}
}
